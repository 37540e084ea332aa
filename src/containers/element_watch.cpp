#include "farheap/detail/element_watch.hpp"

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <exception>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/per_thread.hpp"
#include "base/spin_lock.hpp"
#include "farheap/detail/line_cache.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::detail {

thread_local constinit std::uint64_t element_writes = 0;

namespace {

struct ElementWrite {
  std::uint64_t container = 0;
  ItemRange positions;
  /// The thread's `element_writes` just after it.
  std::uint64_t at = 0;

  bool covers(ElementName element) const {
    return element.container == container && positions.contains(element.position);
  }
};

/// The last few writes of one task, or of a thread outside its tasks.
class LatestWrites {
 public:
  static LatestWrites& of_caller() {
    struct OfThread {
      absl::node_hash_map<const runtime::Caller*, LatestWrites> by_task;
      const runtime::Caller* last_task = nullptr;
      LatestWrites* last = nullptr;
    };
    OfThread& all = per_thread<OfThread>();
    const runtime::Caller* const task = &runtime::Caller::current();
    if (task != all.last_task) {
      all.last = &all.by_task[task];
      all.last_task = task;
    }
    return *all.last;
  }

  void add(const ElementWrite& write) { writes_[count_++ % writes_.size()] = write; }
  bool may_cover(ElementName element, std::uint64_t since) const {
    for (std::size_t age = 1; age <= writes_.size(); ++age) {
      const ElementWrite& write = writes_[(count_ - age) % writes_.size()];
      if (write.at <= since) return false;
      if (write.covers(element)) return true;
    }
    return true;
  }

 private:
  std::array<ElementWrite, 16> writes_;
  std::uint64_t count_ = 0;
};

constexpr unsigned kWatchShardBits = 8;
constexpr std::uint64_t kWatchShards = std::uint64_t{1} << kWatchShardBits;
// Neighbours share a shard, so that a thread which walks a sequence keeps to one cache line.
constexpr unsigned kWatchRunBits = 6;

using WatchHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;

struct alignas(kCacheLineBytes) WatchShard {
  SpinLock lock;
  /// The size of `waiting`, for writers to read without the lock.
  std::atomic<int> count{0};
  boost::intrusive::list<WatchHook> waiting;
};

WatchShard& shard_of_run(std::uint64_t container, std::uint64_t run) {
  const auto first = LineCache::scatter(container, kWatchShardBits);
  return per_process<std::array<WatchShard, kWatchShards>>()[(first + run) % kWatchShards];
}

}  // namespace

class ElementWatch : public WatchHook {
 public:
  explicit ElementWatch(ElementName element)
      : element_(element),
        shard_(shard_of_run(element.container, element.position >> kWatchRunBits)) {}

  ElementName element() const { return element_; }
  bool is_shared() const { return owners_.load(std::memory_order_acquire) > 1; }
  bool is_kept() const { return is_kept_.load(std::memory_order_acquire); }
  void add_owner() { owners_.fetch_add(1, std::memory_order_relaxed); }
  /// Returns whether it was the last. While it waits, a writer may become one under the lock.
  bool drop_owner() {
    if (is_waiting_.load(std::memory_order_acquire) && !process_.is_inherited()) {
      const std::lock_guard lock(shard_.lock);
      if (!is_shared()) {
        unlink();
        return true;
      }
      return owners_.fetch_sub(1, std::memory_order_acq_rel) == 1;
    }
    return !is_shared() || owners_.fetch_sub(1, std::memory_order_acq_rel) == 1;
  }
  void start() {
    const std::lock_guard lock(shard_.lock);
    shard_.waiting.push_front(*this);
    add_unshared(shard_.count, 1);
    is_waiting_.store(true, std::memory_order_relaxed);
  }
  void stop() {
    // In a child, the shard is the parent's, and may be locked for good.
    if (!is_waiting_.load(std::memory_order_acquire) || process_.is_inherited()) return;
    const std::lock_guard lock(shard_.lock);
    unlink();
  }
  void keep(ReadElement read) {
    if (is_kept()) return;
    std::string bytes;
    read(element_.position, [&](std::string_view element) { bytes = element; });
    finish(std::move(bytes), nullptr);
  }
  /// Only the first call counts. A later caller may have read after a write.
  void finish(std::string bytes, std::exception_ptr error) {
    const std::lock_guard lock(shard_.lock);
    if (is_kept_.load(std::memory_order_relaxed)) return;
    bytes_ = std::move(bytes);
    error_ = std::move(error);
    is_kept_.store(true, std::memory_order_release);
    unlink();
  }
  std::string_view bytes() const {
    if (error_) std::rethrow_exception(error_);
    return bytes_;
  }

 private:
  void unlink() {
    if (!is_waiting_.load(std::memory_order_relaxed)) return;
    shard_.waiting.erase(shard_.waiting.iterator_to(*this));
    add_unshared(shard_.count, -1);
    is_waiting_.store(false, std::memory_order_release);
  }

  const ElementName element_;
  WatchShard& shard_;
  const ProcessMark process_;
  std::atomic<int> owners_{1};
  std::atomic<bool> is_waiting_{false};
  std::atomic<bool> is_kept_{false};
  std::string bytes_;
  std::exception_ptr error_;
};

ElementWatch* start_watch(ElementName element) {
  auto watch = std::make_unique<ElementWatch>(element);
  watch->start();
  return watch.release();
}

void add_owner(ElementWatch& watch) noexcept { watch.add_owner(); }

void drop_owner(ElementWatch& watch) noexcept {
  if (watch.drop_owner()) delete &watch;
}

std::string_view first_bytes(ElementWatch& watch, ReadElement read) {
  watch.keep(read);
  return watch.bytes();
}

bool has_first_bytes(const ElementWatch& watch) { return watch.is_kept(); }

void stop_unless_shared(ElementWatch& watch) {
  if (!watch.is_shared()) watch.stop();
}

void before_writing(std::uint64_t container, ItemRange positions, ReadElement read) {
  if (positions.empty()) return;
  const ElementWrite write{container, positions, ++element_writes};
  LatestWrites::of_caller().add(write);

  // A watch that starts after this list is made could be given bytes from before its start.
  std::vector<ElementWatch*> watches;
  const std::uint64_t first_run = positions.begin >> kWatchRunBits;
  const std::uint64_t runs = ((positions.end - 1) >> kWatchRunBits) - first_run + 1;
  for (std::uint64_t i = 0; i < std::min(runs, kWatchShards); ++i) {
    WatchShard& shard = shard_of_run(container, first_run + i);
    if (shard.count.load(std::memory_order_acquire) == 0) continue;
    const std::lock_guard lock(shard.lock);
    for (WatchHook& hook : shard.waiting) {
      auto& watch = static_cast<ElementWatch&>(hook);
      if (!write.covers(watch.element())) continue;
      watches.push_back(&watch);
      watch.add_owner();
    }
  }
  const std::vector<WatchHandle> owners(watches.begin(), watches.end());
  std::exception_ptr outage;  // The caller waits for one timeout, and not for one each.
  for (ElementWatch* watch : watches) {
    try {
      outage ? watch->finish({}, outage) : watch->keep(read);
    } catch (const Unavailable&) {
      outage = std::current_exception();
      watch->finish({}, outage);
    } catch (const std::exception&) {
      watch->finish({}, std::current_exception());
    }
  }
}

void before_removing(ElementName element, std::string_view bytes) {
  before_writing(element.container, {element.position, element.position + 1},
                 [&](std::uint64_t /*position*/, TakeBytes take) { take(bytes); });
}

bool may_have_written(WriteMark since, ElementName element) {
  return since.thread != &element_writes ||
         LatestWrites::of_caller().may_cover(element, since.writes);
}

void throw_changed_element() {
  throw UsageError(
      "this element has changed since it was named as `const auto x`, `const auto& x` or "
      "`auto&& x`, and x cannot tell a copy from a reference. For the old value write "
      "`T x = v[i]`, and for the new one use v[i] again. Beside a writer, use at(), scan() or "
      "std::as_const(container)");
}

}  // namespace farheap::detail
