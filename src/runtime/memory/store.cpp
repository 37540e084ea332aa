#include "runtime/memory/store.hpp"

#include <utility>

#include "base/check.hpp"
#include "farheap/errors.hpp"
#include "runtime/memory/snapshots.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMaxSpaces = std::size_t{1} << kSpaceIndexBits;

}  // namespace

Store::Store(std::size_t budget_bytes, std::function<void()> on_pressure, std::size_t partitions)
    : arena(budget_bytes),
      log(arena, partitions, std::move(on_pressure)),
      index({arena.whole().begin, arena.whole().bytes}, budget_bytes),
      dirty(arena.whole().begin, arena.whole().bytes, arena.pages()),
      space_rows_(kMaxSpaces * sizeof(SpaceRow), Mapping::Pages::kSmall, Mapping::Use::kAddresses) {
  admission.probation.follow_limit(budget_bytes);
}

Store::~Store() { Snapshots::forget_all_in(arena.whole()); }

SpaceIndex Store::add_space(EntryOwner& owner, const void* group, std::uint64_t seed) {
  const std::lock_guard lock(spaces_mutex_);
  if (free_spaces_.empty()) {
    if (next_space_ == kMaxSpaces) {
      throw BudgetExceeded("this runtime has 4 million containers open; use fewer, larger ones");
    }
    free_spaces_.push_back(next_space_++);
    open_rows_.extend_to(next_space_ * sizeof(SpaceRow));
  }
  const SpaceIndex space = free_spaces_.back();
  free_spaces_.pop_back();
  evicted.stop(record_of(space));
  spaces()[space].seed = seed;
  spaces()[space].owner = &owner;
  spaces()[space].group = group;
  return space;
}

void Store::remove_space(SpaceIndex space) {
  const std::lock_guard lock(spaces_mutex_);
  spaces()[space].group = nullptr;
  free_spaces_.push_back(space);
}

Entry* Store::protect_surely(std::uint64_t hash, SpaceIndex space, std::string_view key,
                             HazardSlot& hazard) {
  const Index::Locked home(index, hash);
  return index.protect(hash, space, key, hazard);
}

void Store::supersede(Entry& old, Entry& fresh, std::uint64_t hash, bool has_readers) {
  constexpr std::uint32_t kLeftBehind =
      State::kWanted | State::kUpgrading | State::kBorrowed | State::kReaders;
  const std::uint32_t state = old.state.load(std::memory_order_relaxed);
  FARHEAP_CHECK((state & (State::kWriter | State::kDead)) == State::kWriter);
  fresh.ticket.store(old.ticket.load(std::memory_order_relaxed), std::memory_order_relaxed);
  fresh.state.store(state & ~kLeftBehind, std::memory_order_relaxed);
  index.replace(hash, old, fresh);
  // In this order, a barrier sees the old bit, sees the new one, or is told.
  if ((state & State::kDirty) != 0) {
    dirty.set(fresh);
    if (owner_of(old).is_awaited(old)) owner_of(old).on_awaited_moved(old.key());
    dirty.clear(old);
  }
  if ((state & State::kBiased) != 0) Snapshots::follow(old, fresh);
  if (!has_readers) return discard(old);
  old.state = State::kSnapshot | (state & (State::kReaders | State::kBiased));
  Snapshots::add(old, fresh);
}

void Store::drop(std::span<const Leaver> leavers) {
  while (!leavers.empty()) {
    const SpaceIndex space = leavers.front().entry->space();
    EntryOwner& owner = owner_of(*leavers.front().entry);
    std::size_t count = 0;
    for (; count < leavers.size() && leavers[count].entry->space() == space; ++count) {
      const Entry& entry = *leavers[count].entry;
      const std::uint32_t state = entry.state.load(std::memory_order_relaxed);
      FARHEAP_CHECK((state & (State::kWriter | State::kDead)) == State::kWriter);
      if ((state & State::kDirty) != 0) dirty.clear(entry);
      if ((state & State::kAbsent) == 0)
        evicted.note_leaving(record_of(space), leavers[count].hash);
    }
    owner.on_leaving(leavers.first(count));
    for (const Leaver& leaver : leavers.first(count)) {
      {
        Index::Locked home(index, leaver.hash);
        home.erase(home.slot_of(*leaver.entry));
        if (leaver.is_remembered) home.ghosts().note_leaving(leaver.hash);
      }
      if (leaver.is_remembered) admission.probation.note_leaving(leaver.hash);
      discard(*leaver.entry);
    }
    owner.on_dropped(count);
    leavers = leavers.subspan(count);
  }
}

}  // namespace farheap::runtime
