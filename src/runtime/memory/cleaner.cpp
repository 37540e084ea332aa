#include "runtime/memory/cleaner.hpp"

#include <algorithm>
#include <iterator>

#include "base/units.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

// What a busy process fetches in about 15 ms.
constexpr std::size_t kLeadBytes = 8 * kMiB;
constexpr int kFewsPerStep = 32;

}  // namespace

bool Cleaner::step(HazardSlot& slot) {
  int done = 0;
  while (done < kFewsPerStep && room_.admits(Saver::kEviction) && save_few(slot)) ++done;
  return done != 0;
}

bool Cleaner::save_few(HazardSlot& slot) {
  if (walk_.position() == nullptr) {
    const std::optional<Block> segment = store_.log.next_to_clean(kLeadBytes);
    if (!segment) return false;
    walk_.start(*segment);
  }
  using Choice = DirtyWalk::Choice;
  const auto choose = [&](const Entry& entry, const DirtyWalk::Shared& taken) {
    if (entry.has(State::kUses)) return Choice::kSkip;
    const bool fits =
        taken.empty() || store_.group_of(*taken.front().entry) == store_.group_of(entry);
    return fits ? Choice::kTake : Choice::kStopBefore;
  };
  const DirtyWalk::Shared shared = walk_.share_few(store_, slot, true, choose, [](const Entry&) {});
  if (shared.empty()) return true;
  // A stalled shard's copies would fill the outbox.
  EntryOwner& owner = store_.owner_of(*shared.front().entry);
  DirtyWalk::Shared due;
  std::ranges::copy_if(shared, std::back_inserter(due),
                       [&](const Resident& each) { return !owner.is_stalled(each.hash); });
  owner.try_save(due, true);
  for (const Resident& each : shared) unshare(*each.entry);
  return true;
}

}  // namespace farheap::runtime
