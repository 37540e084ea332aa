#include "runtime/api/heap_builder.hpp"

#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "protocol/checksum.hpp"
#include "protocol/container_drop.hpp"
#include "protocol/unfinished_name.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

/// Only the catalog's records and the roots' headers take any of it.
constexpr std::size_t kBuilderBudgetBytes = 60 * kMiB;
constexpr std::size_t kBuilderUnsavedBytes = 4 * kMiB;
constexpr Duration kLongestRepair = std::chrono::hours(1);
constexpr Duration kRepairPollInterval = std::chrono::milliseconds(200);

// With a runtime of its own, it holds up no other heap's saving.
Heap open_unfinished(std::string_view name, HeapOptions options) {
  options.create = true;
  options.runtime = Runtime({.budget_bytes = kBuilderBudgetBytes});
  return Heap::open(name, options);
}

// A repair's length follows the heap's size, so the timeout is only for each answer of the leader.
void outwait_repair(FunctionRef<void()> give_name, const std::function<void()>& on_repair) {
  const Uncancellable uncancellable;
  const Instant deadline = Clock::now() + kLongestRepair;
  for (bool is_first = true;; is_first = false) {
    try {
      return give_name();
    } catch (const Unavailable& cause) {
      if (cause.what() != protocol::kUnderRepair || Clock::now() >= deadline) throw;
    }
    if (is_first && on_repair) on_repair();
    std::this_thread::sleep_for(kRepairPollInterval);
  }
}

}  // namespace

HeapBuilder::HeapBuilder(std::string_view unfinished_name, const HeapOptions& options)
    : handle_(open_unfinished(unfinished_name, options)),
      heap_(unwrap(handle_.objects()).heap()),
      batch_(heap_.id(), heap_.shard_count()) {}

HeapBuilder::~HeapBuilder() {
  if (is_open_) try_destroy();
}

// If this fails, the pool removes an unfinished heap by itself.
bool HeapBuilder::try_destroy() noexcept try {
  is_open_ = false;
  handle_.destroy();
  return true;
} catch (const std::exception&) {
  return false;
}

void HeapBuilder::add(protocol::ContainerId container, HeapImage::Objects objects) {
  if (Catalog::is_read_on_adoption(container)) {
    const ObjectSpace records = heap_.open_space(container, "");
    for (const auto& [key, value] : objects) records.put(key, value, Access::kOnce);
    return;
  }
  const std::uint64_t seed = protocol::container_seed(heap_.id(), container);
  const std::uint32_t shard_count = heap_.shard_count();
  for (const auto& [key, value] : objects) {
    // No server would ever take it.
    if (key.size() > protocol::kMaxKeyBytes || value.size() > protocol::kMaxValueBytes ||
        container >= protocol::kDropsContainer) {
      throw InvalidArgument("an object to be copied is one that no heap can hold");
    }
    const std::uint64_t hash = protocol::key_hash(seed, key);
    const protocol::ShardIndex shard = protocol::shard_of(hash, shard_count);
    const std::uint64_t bytes = protocol::footprint(key.size(), value.size());
    pay(shard, bytes);
    batch_.add(shard,
               {.container = container,
                .checksum = protocol::object_checksum(hash, value),
                .key = key,
                .value = value},
               bytes);
    if (batch_.bytes() >= client::WriteBatch::kUsualBytes) send(kBuilderUnsavedBytes);
  }
}

void HeapBuilder::pay(protocol::ShardIndex shard, std::uint64_t bytes) {
  if (heap_.session().try_charge(shard, bytes)) return;
  send(kBuilderUnsavedBytes);
  const Pending<> paid;
  heap_.session().charge(shard, bytes, paid.callback());
  paid.take();
}

void HeapBuilder::send(std::size_t most_unsaved_bytes) {
  if (const std::size_t bytes = batch_.bytes()) {
    unsaved_bytes_ += bytes;
    heap_.session().write(client::WriteBatch(batch_.take_runs()),
                          unsaved_.emplace_back(bytes, Pending<>()).second.callback());
  }
  for (; unsaved_bytes_ > most_unsaved_bytes; unsaved_.pop_front()) {
    const Pending<>& saved = unsaved_.front().second;
    heap_.wait_for_pool([&] { return saved.ready(); });
    saved.take();
    unsaved_bytes_ -= unsaved_.front().first;
  }
}

void HeapBuilder::finish(std::uint64_t pointer_id, FunctionRef<void(protocol::Ownership)> give_name,
                         const std::function<void()>& on_repair) {
  send(0);
  heap_.catalog().adopt_pointers(pointer_id);
  heap_.flush();
  pause_point("clone.saved");
  try {
    outwait_repair([&] { give_name({heap_.id(), heap_.session().succession().own_epoch}); },
                   on_repair);
  } catch (const Unavailable& cause) {
    if (try_destroy()) throw;
    throw OutcomeUnknown(std::string(cause.what()) +
                         "; the new heap either exists and is whole, or will be removed");
  }
  is_open_ = false;
  pause_point("clone.named");
  try {
    handle_.close();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // The heap is whole and has its name, so a program may have taken it over already.
  }
}

void clone_once(const protocol::FindHeap& heap, const HeapOptions& options,
                HeapImage::VisitPage on_page, const std::function<void()>& on_repair) {
  HeapImage image(heap, options);
  HeapBuilder clone(protocol::unfinished_name(random_id()), options);
  image.for_each_page([&](protocol::ContainerId container, HeapImage::Objects objects) {
    pause_point("clone.page");
    clone.add(container, objects);
    on_page(container, objects);
  });
  clone.finish(
      image.pointer_id(),
      [&](protocol::Ownership owner) {
        image.name_heap({.owner = owner, .name = heap.clone_name.value_or("")});
      },
      on_repair);
}

}  // namespace farheap::runtime
