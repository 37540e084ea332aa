// Where any thread copies one shard's objects, and the outbox collects them from.
//
// Each shard has its own lock, so copiers seldom meet, and its records are already end to end when
// they are sent. All of one key's copies pass through one lane, which keeps them in order.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "client/record_run.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/write_back_room.hpp"
#include "runtime/write_back/grouped_copies.hpp"

namespace farheap::runtime {

enum class Order : std::uint8_t {
  kOrdinary,
  /// No ordinary copy that is made later is sent until this one is saved.
  kFirst,
  /// Saved together with all other such copies of its ticket, or not at all.
  kGrouped,
};

/// A run of copies that have one ticket and one order.
struct QueuedRun {
  Ticket ticket = 0;
  Order order = Order::kOrdinary;
  /// For a first run: it, too, waits until all earlier first runs are saved.
  bool waits = false;
  WriteBackRoom::Bytes bytes{};
  client::RecordRun records;
};

class ShardLane {
 public:
  /// The run that is being written, for one order.
  struct alignas(kCacheLineBytes) Part {
    /// Adds the bytes that the room has not been told of to `counted`.
    void count(WriteBackRoom::Bytes& counted) {
      const auto saver = static_cast<std::size_t>(last_saver);
      bytes[saver] += uncounted_bytes;
      counted[saver] += std::exchange(uncounted_bytes, 0);
    }

    /// The ordinary part's lock guards the whole lane. It is here to share the part's first line.
    SpinLock lock;
    bool waits = false;
    bool has_programs_write = false;
    Saver last_saver{};
    Ticket ticket = 0;
    /// What the room has been told of, by saver, and what it has not.
    std::array<std::uint32_t, kSavers> bytes{};
    std::uint32_t uncounted_bytes = 0;
    /// A thread has given up waiting for the lock's present holder.
    std::atomic<bool> is_stuck{false};
    /// A copy of the writer's cursor that needs no lock.
    std::atomic<const char*> end{nullptr};
    client::RunWriter writer;
  };

  SpinLock& lock() { return ordinary_.lock; }
  bool try_lock() {
    if (!lock().try_lock()) return false;
    ordinary_.is_stuck.store(false, std::memory_order_relaxed);
    return true;
  }
  /// It waits, but not for a holder that has lost its core.
  [[gnu::noinline]] bool try_lock_soon() {
    constexpr Duration kLongestHold = std::chrono::microseconds(20);
    constexpr int kPausesBetweenLooks = 8;
    for (const Instant end = Clock::now() + kLongestHold; !try_lock();) {
      if (ordinary_.is_stuck.load(std::memory_order_relaxed)) return false;
      if (Clock::now() >= end) ordinary_.is_stuck.store(true, std::memory_order_relaxed);
      for (int i = 0; i < kPausesBetweenLooks; ++i) cpu_relax();
    }
    return true;
  }
  Part& part(Order order) { return order == Order::kFirst ? first_ : ordinary_; }

  /// These need no lock. Each starts the cache misses that the next step needs.
  void prefetch(Order order) {
    prefetch_for_write(&ordinary_);
    if (order == Order::kFirst) prefetch_for_write(&first_);
  }
  void prefetch_room(Order order, std::size_t bytes) {
    const char* end = part(order).end.load(std::memory_order_relaxed);
    if (end != nullptr) prefetch_bytes(end, std::min<std::size_t>(bytes, 1024), true);
  }
  void prefetch_to_take() {
    prefetch_bytes(reinterpret_cast<const char*>(&ordinary_), sizeof ordinary_, true);
    prefetch_for_read(&first_);
    prefetch_for_read(&finished_);
  }

  /// Needs the lock. It is for `prefetch_room`.
  void publish_cursor(Order order) {
    part(order).end.store(part(order).writer.cursor(), std::memory_order_relaxed);
  }
  /// Needs the lock. Ends the run that is being written.
  [[gnu::noinline]] void finish(Order order, protocol::ShardIndex shard,
                                WriteBackRoom::Bytes& counted) {
    finished_.push_back(end_run(order, shard, counted));
  }

  /// Needs the lock. Moves the runs of closed tickets to `runs`. Those of one order keep their
  /// sequence.
  void take(FunctionRef<bool(Ticket)> is_closed, protocol::ShardIndex shard,
            std::vector<QueuedRun>& runs, WriteBackRoom::Bytes& counted) {
    for (QueuedRun& run : finished_) {
      if (is_closed(run.ticket)) runs.push_back(std::move(run));
    }
    std::erase_if(finished_, [&](const QueuedRun& run) { return is_closed(run.ticket); });
    for (const Order order : {Order::kFirst, Order::kOrdinary}) {
      const Part& open = part(order);
      if (!open.writer.is_empty() && is_closed(open.ticket)) {
        runs.push_back(end_run(order, shard, counted));
      }
    }
  }

  /// These two, and `take_grouped`, need the lock.
  GroupedCopies* find_grouped(Ticket ticket) {
    if (grouped_ && grouped_->ticket() == ticket) return &*grouped_;
    const auto found = std::ranges::find(other_grouped_, ticket, &GroupedCopies::ticket);
    return found == other_grouped_.end() ? nullptr : &*found;
  }
  GroupedCopies& add_grouped(Ticket ticket) {
    if (grouped_) other_grouped_.push_back(std::move(*grouped_));
    return grouped_.emplace(ticket, std::exchange(last_grouped_size_, {}));
  }
  GroupedCopies::Hint& grouped_hint() { return grouped_hint_; }
  void prefetch_grouped() {
    prefetch_for_write(&ordinary_);
    prefetch_bytes(reinterpret_cast<const char*>(&grouped_hint_),
                   sizeof grouped_hint_ + sizeof grouped_, true);
  }
  std::vector<GroupedCopies> take_grouped(FunctionRef<bool(Ticket)> is_closed) {
    std::vector<GroupedCopies> taken;
    for (GroupedCopies& table : std::exchange(other_grouped_, {})) {
      (is_closed(table.ticket()) ? taken : other_grouped_).push_back(std::move(table));
    }
    if (grouped_ && is_closed(grouped_->ticket())) {
      taken.push_back(std::move(*grouped_));
      grouped_.reset();
    }
    if (!taken.empty()) last_grouped_size_ = taken.back().size();
    return taken;
  }

  /// Unless it is in use.
  void release_pages() {
    const std::unique_lock locked(lock(), std::try_to_lock);
    if (!locked) return;
    for (Part* each : {&ordinary_, &first_}) {
      each->writer.release_page();
      each->end.store(each->writer.cursor(), std::memory_order_relaxed);
    }
  }

 private:
  QueuedRun end_run(Order order, protocol::ShardIndex shard, WriteBackRoom::Bytes& counted) {
    Part& open = part(order);
    open.uncounted_bytes += sizeof(QueuedRun);
    open.count(counted);
    QueuedRun run{
        open.ticket, order, std::exchange(open.waits, false), {}, open.writer.finish(shard)};
    run.records.is_redundant = !std::exchange(open.has_programs_write, false);
    std::ranges::copy(std::exchange(open.bytes, {}), run.bytes.begin());
    return run;
  }

  Part ordinary_;
  Part first_;
  std::vector<QueuedRun> finished_;
  std::vector<GroupedCopies> other_grouped_;
  GroupedCopies::Size last_grouped_size_;
  alignas(kCacheLineBytes) GroupedCopies::Hint grouped_hint_;
  /// The table that was added last. It is here so that finding it takes no further cache miss.
  std::optional<GroupedCopies> grouped_;
};

}  // namespace farheap::runtime
