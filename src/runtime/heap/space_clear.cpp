// How a space is emptied, which is by a drop. Where it is cheaper and nobody could tell, a few
// resident objects are locked and erased together.
//
// A drop empties the container on the servers with one record for each shard. Here, it gives the
// space a new index, which makes every resident entry *stale* at once. The outbox discards copies
// of stale entries, and they leave in the background.
//
// A key has one slot at most, so a writer must first lock a stale entry and remove it. Guards thus
// go on excluding each other across a drop. Only a guard on a stale entry still sees it, and so do
// the reads of one who is writing it.
#include <algorithm>
#include <bit>
#include <string>
#include <vector>

#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/resident_keys.hpp"
#include "runtime/heap/scan.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/traces.hpp"
#include "runtime/memory/snapshots.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

/// Erasing one key costs about as much as looking at this many of the index's slots.
constexpr std::uint64_t kSlotsPerErasure = 32;
/// Erasing so few resident keys is as quick as a drop, and frees their memory at once.
constexpr std::int64_t kFewEntries = 4096;

}  // namespace

// It waits neither for the pool nor for a guard.
void CoreSpace::clear() {
  check_open();
  Scheduler::pins().check_outside_group();
  count_access(Scheduler::pins());
  const OpenWrite change(*this);
  if (!try_erase_few()) drop();
}

bool CoreSpace::try_erase_few() {
  if (!is_wholly_resident() || !roster_.is_recording() ||
      resident_objects().value_or(kFewEntries) >= kFewEntries) {
    return false;
  }
  PinTable& pins = Scheduler::pins();
  const std::uint64_t stamp = drop_gate_.stamp();
  std::vector<WritePin> locked;
  for (ResidentKeys keys(*this); const std::string* key = keys.current(); keys.advance()) {
    const Pinned pinned = try_pin_once(pins, {*key, hash(*key), false, true});
    if (pinned.pin >= kMissing) return false;
    locked.push_back(make_write_pin(pins, pinned));
    if (!locked.back().exists() || pins.is_read_under_lock(*pinned.entry)) return false;
  }
  const ChangeGate::Closed closed(change_gate_);
  if (resident_objects() != locked.size() || !is_wholly_resident() ||
      !drop_gate_.is_undropped_since(stamp)) {
    return false;
  }
  for (WritePin& pin : locked) erase(pin);
  return true;
}

// A scan starts by saving what is dirty, which is wasted on objects that are about to go.
void CoreSpace::clear_abandoned() {
  check_open();
  if (!is_wholly_resident() && is_worth_a_sweep()) return drop();
  erase_unsaved();
  erase_each();
}

void CoreSpace::clear_for_good() {
  const bool is_small = is_wholly_resident() && counters_.sum(&Counters::references) <= kFewEntries;
  if (is_small) return clear_abandoned();
  close();
  drop();
}

bool CoreSpace::is_worth_a_sweep() {
  const auto entries = static_cast<std::uint64_t>(counters_.sum(&Counters::references));
  const std::uint64_t enough = store_.index.slots() / kSlotsPerErasure;
  if (entries >= enough) return true;
  const TracedWait traced(*this, 1);
  const Pending<std::uint64_t> saved_objects;
  heap_.session().count(id_, saved_objects.callback());
  return entries + saved_objects.take() >= enough;
}

void CoreSpace::note_shard_of(const Entry& entry) const {
  const std::uint64_t used = used_shards_.load(std::memory_order_relaxed);
  if (static_cast<std::uint32_t>(std::countr_one(used)) >= std::min(heap_.shard_count(), 64U))
    return;
  used_shards_ |= std::uint64_t{1} << (heap_.shard_of(hash(entry.key())) % 64);
}

void CoreSpace::erase_each() {
  for (Scan scan(*this, true); scan.next();) {
    WritePin pin = overwrite(scan.key(), std::nullopt, Access::kOnce);
    pin.erase();
  }
}

void CoreSpace::erase_unsaved() {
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
void CoreSpace::drop(FunctionRef<void()> first) {
  const OpenChange change(gate());
  if (has_frozen_keys()) check_writable();
  const ChangeGate::Closed closed(change_gate_);
  first();
  const SpaceIndex fresh = store_.add_space(*this, &heap_, seed_);
  if (is_open()) store_.evicted.start(store_.record_of(fresh));
  counters_.forget_objects_of(fresh);
  const auto entries = static_cast<std::uint64_t>(counters_.sum(&Counters::references));
  heap_.expect_credit_back();

  SpaceIndex former = 0;
  const auto take_effect = [&](bool is_sent) {
    mark_unsaved();
    heap_.barrier().note_plain_write();
    heap_.change_watches().note_clear(*this);
    drop_gate_.pass(is_sent, [&] { roster_.restart([&] { former = index_.exchange(fresh); }); });
    heap_.change_watches().note_clear(*this);
  };
  const auto send = [this](client::Done saved) {
    const auto done = [this, saved = std::move(saved)](const std::exception_ptr& error) {
      if (!error) drop_gate_.on_drop_saved();
      saved(error);
      count_references(-1);
    };
    heap_.session().drop(id_, done, /*counts_losses=*/!temporary_ && !is_bookkeeping(id_));
  };
  // Each drop that is sent takes a round trip, in which the heap saves nothing else.
  if (!heap_.outbox().try_share_last_drop(source_, [&] { take_effect(false); })) {
    count_references(1);
    heap_.outbox().drop(source_, [&] { take_effect(true); }, send);
  }
  paid_tables_.clear();
  store_.evicted.stop(store_.record_of(former));
  const bool are_many = entries >= store_.index.slots() / kSlotsPerErasure ||
                        dirty_bytes() >= store_.arena.limit_bytes() / kSlotsPerErasure;
  engine_.sweep_away(former, are_many ? Sweeper::Haste::kSoon : Sweeper::Haste::kAtLeisure);
}

// A stale entry proves that its key is absent, since no other can have taken the slot.
CoreSpace::Pinned CoreSpace::pin_stale(PinTable& pins, const Lookup& lookup, Entry& entry,
                                       bool insist) {
  if (!lookup.for_write) return {nullptr, kCleared};
  const PinTable::Pin pin = pins.try_write(entry, false, insist);
  if (!PinTable::is_pin(pin)) {
    if (insist) entry.ask_for();
    return {&entry, pin};
  }
  if (!is_stale(entry)) return {&entry, pin};
  if (pins.is_read_under_lock(entry)) {
    if (try_renew(pins, {&entry, lookup.hash})) return {&entry, pin};
    entry.change_locked(0, State::kWriter);
    pins.end_write(pin);
    return {&entry, PinTable::kBusy};
  }
  store_.log.note_waste(entry, entry.bytes());
  store_.drop(entry, lookup.hash);
  pins.end_write(pin);
  return {nullptr, kMissing};
}

// The caller's read guard keeps the entry in its place. So it becomes the key's absent entry, with
// its bytes left for the guard. The gate keeps the index from changing meanwhile.
bool CoreSpace::try_renew(PinTable& pins, const Resident& stale) {
  Counters& lane = counters(pins);
  if (!change_gate_.try_enter(lane)) return false;
  save(*stale.entry, stale.hash, Saver::kCaller, false);  // Settles its credit, and copies nothing.
  stale.entry->change_locked(State::kAbsent, 0);
  stale.entry->set_space(index());
  Snapshots::follow(*stale.entry, *stale.entry);
  ChangeGate::leave(lane);
  return true;
}

}  // namespace farheap::runtime
