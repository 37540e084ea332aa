#include "coordinator/state/frozen_heaps.hpp"

#include <fmt/core.h>

#include <vector>

namespace farheap::coordinator {
namespace {

using protocol::Roll;

struct ListedFrozenHeaps {
  std::vector<HeapId> heaps;
  ServerList missed;
  FARHEAP_FIELDS(heaps, missed)
};

}  // namespace

void FrozenHeaps::add(HeapId heap, const Gap& gap) {
  heaps_.insert(heap);
  for (const protocol::ServerAddress& named : gap.missed) {
    if (!lists(gap_.missed, named.server)) gap_.missed.push_back(named);
  }
  gap_.has_sleepers = gap_.has_sleepers || gap.has_sleepers;
}

void FrozenHeaps::erase(HeapId heap) {
  heaps_.erase(heap);
  if (heaps_.empty()) gap_ = {};
}

void FrozenHeaps::learn_from(const Roll& roll) {
  const auto listed = protocol::decode<ListedFrozenHeaps>(roll.attached(Roll::kFrozenHeaps));
  if (!listed) return;
  const Gap gap{listed->missed, roll.note(Roll::Note::kNoSleepers) == 0};
  for (const HeapId heap : listed->heaps) add(heap, gap);
}

void FrozenHeaps::attach_to(Roll& roll) const {
  if (heaps_.empty()) return;
  roll.attach(Roll::kFrozenHeaps,
              protocol::encode(ListedFrozenHeaps{{heaps_.begin(), heaps_.end()}, gap_.missed}));
  if (!gap_.has_sleepers) roll.notes[Roll::Note::kNoSleepers] = 1;
}

std::string FrozenHeaps::reason(HeapId heap) {
  return fmt::format(
      "the heap is frozen, since etcd has gone back and servers that are missing may have newer "
      "data; bring them back, or run `farheap heap accept-loss {0}` and then `farheap heap clone "
      "{0} NEW_NAME` to go on from what is left",
      hex_id(heap));
}

}  // namespace farheap::coordinator
