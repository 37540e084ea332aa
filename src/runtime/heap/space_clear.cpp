// How a space is emptied: key by key if it is small, and otherwise by a drop.
//
// A drop empties the container on the servers with one record for each shard. From then on, the
// outbox discards the container's copies, since they are older than the drop. A container that will
// be used again must also lose its resident entries. Its gate keeps new ones out meanwhile.
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/scan.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/tasks/pending.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

/// Erasing one key costs about as much as looking at this many of the index's slots.
constexpr std::uint64_t kSlotsPerErasure = 32;
/// Erasing so few resident keys is as quick as a drop, and frees their memory at once.
constexpr std::int64_t kFewEntries = 4096;
constexpr std::size_t kEntriesAhead = 16;
/// Longer than eviction or a call holds an entry. After it, the holder is taken to be a guard.
constexpr Duration kEntryPatience = std::chrono::milliseconds(1);

}  // namespace

void Space::clear() {
  check_open();
  is_worth_dropping() ? drop_and_reopen() : erase_each();
}

// A scan starts by saving what is dirty, which is wasted on objects that are about to go.
void Space::clear_abandoned() {
  check_open();
  if (is_worth_dropping()) return drop_and_reopen();
  erase_unsaved();
  erase_each();
}

void Space::clear_for_good() {
  const bool is_small = is_wholly_resident() && counters_.sum(&Counters::references) <= kFewEntries;
  if (is_small || !heap_.session().can_drop()) return clear_abandoned();
  close();
  while (!drop_gate_.try_close()) wait_for_drop();
  queue_drop();
}

// What is wholly resident must be cleared without waiting for the pool.
bool Space::is_worth_dropping() {
  if (is_wholly_resident() || !heap_.session().can_drop() || heap_.is_guarded_by_caller(this)) {
    return false;
  }
  const auto entries = static_cast<std::uint64_t>(counters_.sum(&Counters::references));
  const std::uint64_t enough = store_.index.slots() / kSlotsPerErasure;
  if (entries >= enough) return true;
  const Pending<std::uint64_t> saved_objects;
  heap_.session().count(id_, saved_objects.callback());
  return entries + saved_objects.take() >= enough;
}

void Space::erase_each() {
  for (Scan scan(*this, true); scan.next();) {
    WritePin pin = overwrite(scan.key(), std::nullopt, Access::kOnce);
    pin.erase();
  }
}

void Space::erase_unsaved() {
  constexpr std::size_t kDirtyBytesPerSlotWorthSearching = 2;
  if (stats().dirty_bytes < store_.index.slots() * kDirtyBytesPerSlotWorthSearching) return;
  std::vector<std::string> keys;
  for (std::size_t partition = 0; partition < store_.index.partitions(); ++partition) {
    store_.index.for_each(partition, [&](const Entry& entry) {
      if (entry.space() == index_ && entry.has(State::kDirty)) keys.emplace_back(entry.key());
    });
    for (const std::string& key : keys) overwrite(key, std::nullopt, Access::kOnce).erase();
    keys.clear();
    yield();
  }
}

// A guard's holder may be waiting at the gate, so guarded entries are erased only once it is open.
void Space::drop_and_reopen() {
  while (!drop_gate_.try_close()) wait_for_drop();
  queue_drop();
  pause_point("clear.dropped");
  std::vector<std::string> guarded;
  for (std::size_t partition = 0; partition < store_.index.partitions(); ++partition) {
    remove_entries_in(partition, guarded);
    yield();
  }
  finish_drop_step();
  pause_point("clear.removed");
  wait_for_drop();
  for (const std::string& key : guarded) overwrite(key, std::nullopt, Access::kOnce).erase();
}

void Space::queue_drop() {
  count_references(1);
  heap_.expect_credit_back();
  heap_.outbox().drop(source_, [this](client::Done saved) {
    heap_.session().drop(id_, [this, saved = std::move(saved)](const std::exception_ptr& error) {
      saved(error);
      if (!error) finish_drop_step();
      count_references(-1);
    });
  });
}

void Space::finish_drop_step() {
  if (!drop_gate_.finish_step()) return;
  source_.is_discarding = false;
  paid_tables_.clear();
  drop_gate_.open();
}

void Space::wait_for_drop() {
  if (drop_gate_.is_closed()) [[unlikely]] {
    heap_.wait_for_pool([this] { return !drop_gate_.is_closed() || !is_open(); });
    check_open();
  }
}

void Space::remove_entries_in(std::size_t partition, std::vector<std::string>& guarded) {
  std::vector<Entry*> locked;
  std::vector<std::string> held;
  const auto remove_all = [&] {
    locked.clear();
    held.clear();
    store_.index.for_each(partition, [&](Entry& entry) {
      if (entry.space() != index_) return;
      try_lock_unused(entry) ? locked.push_back(&entry) : held.push_back(std::string(entry.key()));
    });
    for (std::size_t i = 0; i < locked.size(); ++i) {
      if (i + kEntriesAhead < locked.size()) {
        prefetch_bytes(locked[i + kEntriesAhead]->start(), sizeof(Entry) + kCacheLineBytes / 2,
                       true);
      }
      remove_unsaved(*locked[i]);
    }
    return held.empty();
  };
  if (remove_all()) return;
  wait({.ready = remove_all, .deadline = Clock::now() + kEntryPatience});
  guarded.insert(guarded.end(), held.begin(), held.end());
}

void Space::remove_unsaved(Entry& entry) {
  const std::uint64_t hash = this->hash(entry.key());
  heap_.refund(hash, charged_bytes(entry));
  if (entry.has(State::kDirty)) {
    count_dirty(Scheduler::pins(),
                -static_cast<std::int64_t>(entry.key().size() + entry.value_bytes()));
  }
  store_.log.note_waste(entry, entry.bytes());
  store_.drop(entry, hash);
}

}  // namespace farheap::runtime
