#include "runtime/memory/hazards.hpp"

#include <algorithm>
#include <bit>
#include <memory>

namespace farheap::runtime {
namespace {

// Records come in groups, with a bit for each that is in use. So a search skips those of threads
// that have ended, and reads the others' slots without following a chain.
struct Group {
  static constexpr std::uint32_t kRecords = 64;

  std::atomic<std::uint64_t> in_use{0};
  /// Those of them whose threads have ended.
  std::atomic<std::uint64_t> left{0};
  std::atomic<Group*> next{nullptr};
  std::array<ThreadHazards, kRecords> records;
};

constinit Group first_group;

Group& group_after(Group& group) {
  Group* next = group.next;
  if (next != nullptr) return *next;
  auto made = std::make_unique<Group>();
  return group.next.compare_exchange_strong(next, made.get()) ? *made.release() : *next;
}

void free_left_records(Group& group) {
  for (std::uint64_t bits = group.left; bits != 0; bits &= bits - 1) {
    const auto place = static_cast<std::size_t>(std::countr_zero(bits));
    const std::uint64_t bit = std::uint64_t{1} << place;
    if ((group.left.fetch_and(~bit) & bit) == 0) continue;
    const bool has_pins = std::ranges::any_of(
        group.records[place].slots, [](const HazardSlot& slot) { return slot != nullptr; });
    has_pins ? group.left |= bit : group.in_use &= ~bit;
  }
}

}  // namespace

constinit std::atomic<std::uint32_t> ThreadHazards::count_{0};

ThreadHazards& ThreadHazards::acquire() {
  ++count_;
  std::uint32_t first_number = 0;
  for (Group* group = &first_group;;
       group = &group_after(*group), first_number += Group::kRecords) {
    free_left_records(*group);
    for (std::uint64_t bits = group->in_use; ~bits != 0;) {
      const auto place = static_cast<std::uint32_t>(std::countr_one(bits));
      if (!group->in_use.compare_exchange_weak(bits, bits | std::uint64_t{1} << place)) continue;
      group->records[place].number_ = first_number + place;
      return group->records[place];
    }
  }
}

void ThreadHazards::release() {
  Group* group = &first_group;
  for (std::uint32_t skipped = number_ / Group::kRecords; skipped != 0; --skipped)
    group = group->next;
  group->left |= std::uint64_t{1} << (number_ % Group::kRecords);
  free_left_records(*group);
  --count_;
}

bool ThreadHazards::any(FunctionRef<bool(const ThreadHazards&, std::uint32_t, Entry*)> matches) {
  for (const Group* group = &first_group; group != nullptr; group = group->next) {
    for (std::uint64_t bits = group->in_use; bits != 0; bits &= bits - 1) {
      const ThreadHazards& record =
          group->records[static_cast<std::size_t>(std::countr_zero(bits))];
      for (std::uint32_t slot = kSlots; slot-- != 0;) {
        Entry* entry = record.slots[slot].load();
        if (entry != nullptr && matches(record, slot, entry)) return true;
      }
    }
  }
  return false;
}

bool ThreadHazards::any_pins(const Entry& entry) {
  return any([&](const ThreadHazards&, std::uint32_t slot, Entry* held) {
    return held == &entry && slot != kLookupSlot;
  });
}

}  // namespace farheap::runtime
