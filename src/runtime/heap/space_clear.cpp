// How a space is emptied: key by key if it is small, and otherwise by a drop.
//
// A drop empties the container on the servers with one record for each shard. Here, it gives the
// space a new index, which makes every resident entry *stale* at once. The outbox discards copies
// of stale entries, and they leave in the background.
//
// A key has one slot at most, so a writer must first lock a stale entry and remove it. Guards thus
// go on excluding each other across a drop. Only those who already hold a stale entry still see it.
#include <string>
#include <vector>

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
/// Each takes a round trip, in which the heap saves nothing else.
constexpr int kMostUnsavedDrops = 8;

}  // namespace

// What is wholly resident must be cleared without waiting for the pool.
void Space::clear() {
  check_open();
  const auto may_queue = [this] { return drop_gate_.unsaved_drops() < kMostUnsavedDrops; };
  const bool is_small =
      roster_.is_recording() && resident_objects().value_or(kFewEntries) < kFewEntries;
  if (!can_drop() || (is_wholly_resident() && (is_small || !may_queue()))) return erase_each();
  heap_.wait_for_pool(may_queue);
  drop();
}

// A scan starts by saving what is dirty, which is wasted on objects that are about to go.
void Space::clear_abandoned() {
  check_open();
  if (can_drop() && !is_wholly_resident() && is_worth_a_sweep()) return drop();
  erase_unsaved();
  erase_each();
}

void Space::clear_for_good() {
  const bool is_small = is_wholly_resident() && counters_.sum(&Counters::references) <= kFewEntries;
  if (is_small || !heap_.session().can_drop()) return clear_abandoned();
  close();
  drop();
}

bool Space::can_drop() const {
  return heap_.session().can_drop() && !heap_.is_guarded_by_caller(this);
}

bool Space::is_worth_a_sweep() {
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
      if (entry.space() == index() && entry.has(State::kDirty)) keys.emplace_back(entry.key());
    });
    for (const std::string& key : keys) overwrite(key, std::nullopt, Access::kOnce).erase();
    keys.clear();
    yield();
  }
}

// The space is wholly resident afterwards, so no read goes to the pool until an object has left.
// That takes a saved copy, and the outbox sends none until the drop is saved.
void Space::drop() {
  const SpaceIndex fresh = store_.add_space(*this, &heap_, seed_);
  if (is_open()) store_.evicted.start(store_.record_of(fresh));
  counters_.forget_objects_of(fresh);
  const auto entries = static_cast<std::uint64_t>(counters_.sum(&Counters::references));
  count_references(1);
  heap_.expect_credit_back();

  SpaceIndex former = 0;
  const auto take_effect = [&] {
    mark_unsaved();
    heap_.barrier().note_plain_write();
    drop_gate_.pass([&] { roster_.restart([&] { former = index_.exchange(fresh); }); });
  };
  heap_.outbox().drop(source_, take_effect, [this](client::Done saved) {
    heap_.session().drop(id_, [this, saved = std::move(saved)](const std::exception_ptr& error) {
      if (!error) drop_gate_.on_drop_saved();
      saved(error);
      count_references(-1);
    });
  });
  paid_tables_.clear();
  store_.evicted.stop(store_.record_of(former));
  const bool are_many = entries >= store_.index.slots() / kSlotsPerErasure ||
                        dirty_bytes() >= store_.arena.limit_bytes() / kSlotsPerErasure;
  engine_.sweep_away(former, are_many ? Sweeper::Haste::kSoon : Sweeper::Haste::kAtLeisure);
}

// A stale entry proves that its key is absent, since no other can have taken the slot.
Space::Pinned Space::pin_stale(PinTable& pins, const Lookup& lookup, Entry& entry, bool insist) {
  if (!lookup.for_write) return {nullptr, kCleared};
  const PinTable::Pin pin = pins.try_write(entry, false, insist);
  if (!PinTable::is_pin(pin)) {
    if (insist) entry.ask_for();
    return {&entry, pin};
  }
  store_.log.note_waste(entry, entry.bytes());
  store_.drop(entry, lookup.hash);
  pins.end_write(pin);
  return {nullptr, kMissing};
}

}  // namespace farheap::runtime
