// How a space gathers the credit and the entry of a `Headroom`.
#include "runtime/interface/headroom.hpp"

#include "base/pause_point.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {
namespace {

Allocation allocation_for(Headroom& headroom, SpaceIndex space) {
  const std::size_t key_bytes = headroom.key().size();
  const std::size_t bytes = headroom.room().is_roomy
                                ? Entry::roomy_bytes_for(key_bytes, headroom.value_bytes()) -
                                      Entry::value_offset(key_bytes)
                                : headroom.value_bytes();
  return {headroom.access() == Access::kOnce ? Queue::kOnce : Queue::kProbation, Urgency::kNormal,
          space, headroom.key(), bytes};
}

}  // namespace

bool CoreSpace::try_gather(Headroom& headroom, std::uint64_t credit_bytes, bool needs_entry) {
  Headroom::Room& room = headroom.room();
  room.needed_credit_bytes = credit_bytes;
  room.is_needed = needs_entry;
  if (credit_bytes > headroom.credit_bytes()) {
    pause_point("credit.needed");
    const std::uint64_t lacking = credit_bytes - headroom.credit_bytes();
    if (!try_charge(hash(headroom.key()), lacking)) return false;
    headroom.add_credit(lacking);
  }
  if (!needs_entry || room.entry != nullptr) return true;
  check_sizes(headroom.key(), headroom.value_bytes());
  room.entry = engine_.try_allocate(allocation_for(headroom, index()));
  return room.entry != nullptr;
}

void CoreSpace::gather(Headroom& headroom) {
  Headroom::Room& room = headroom.room();
  if (room.needed_credit_bytes > headroom.credit_bytes()) {
    const std::uint64_t lacking = room.needed_credit_bytes - headroom.credit_bytes();
    charge(hash(headroom.key()), lacking);
    headroom.add_credit(lacking);
  }
  if (room.is_needed && room.entry == nullptr) {
    room.entry = allocate(allocation_for(headroom, index()));
  }
}

Entry& CoreSpace::take_entry(Headroom& headroom) {
  Headroom::Room& room = headroom.room();
  if (room.is_roomy) room.entry->make_roomy(headroom.value_bytes());
  return *std::exchange(room.entry, nullptr);
}

void CoreSpace::give_back(Headroom& headroom) {
  if (headroom.credit_bytes() != 0) refund(hash(headroom.key()), headroom.take_credit());
  if (headroom.room().entry != nullptr) Store::discard(take_entry(headroom));
}

bool CoreSpace::try_charge(std::uint64_t hash, std::uint64_t bytes) {
  return heap_.try_charge(*this, hash, bytes);
}

void CoreSpace::charge(std::uint64_t hash, std::uint64_t bytes) {
  heap_.charge(*this, hash, bytes);
}

void CoreSpace::refund(std::uint64_t hash, std::uint64_t bytes) { heap_.refund(hash, bytes); }

}  // namespace farheap::runtime
