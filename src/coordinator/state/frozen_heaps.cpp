#include "coordinator/state/frozen_heaps.hpp"

#include <fmt/core.h>

#include <vector>

#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Roll;

struct ListedFrozenHeaps {
  std::vector<HeapId> heaps;
  ServerList missed;
  std::vector<Proof> proofs;
  FARHEAP_FIELDS(heaps, missed, proofs)
};

}  // namespace

void FrozenHeaps::add(HeapId heap, const Gap& gap) {
  heaps_.insert(heap);
  proofs_.erase(heap);
  for (const protocol::ServerAddress& named : gap.missed) {
    if (!lists(gap_.missed, named.server)) gap_.missed.push_back(named);
  }
  gap_.has_sleepers = gap_.has_sleepers || gap.has_sleepers;
}

void FrozenHeaps::add(const Proof& proof) {
  heaps_.insert(proof.heap);
  proofs_[proof.heap] = proof;
}

const Proof* FrozenHeaps::proof_of(const protocol::HeapRecord& record) const {
  const auto found = proofs_.find(record.heap);
  return found != proofs_.end() && found->second.record == record.id ? &found->second : nullptr;
}

void FrozenHeaps::erase(HeapId heap) {
  heaps_.erase(heap);
  proofs_.erase(heap);
  if (heaps_.empty()) gap_ = {};
}

void FrozenHeaps::learn_from(const Roll& roll) {
  const auto listed = protocol::decode<ListedFrozenHeaps>(roll.attached(Roll::kFrozenHeaps));
  if (!listed) return;
  const Gap gap{listed->missed, roll.note(Roll::Note::kNoSleepers) == 0};
  for (const HeapId heap : listed->heaps) add(heap, gap);
  for (const Proof& proof : listed->proofs) add(proof);
}

void FrozenHeaps::attach_to(Roll& roll) const {
  if (heaps_.empty()) return;
  ListedFrozenHeaps listed{{heaps_.begin(), heaps_.end()}, gap_.missed, {}};
  for (const auto& [heap, proof] : proofs_) listed.proofs.push_back(proof);
  roll.attach(Roll::kFrozenHeaps, protocol::encode(listed));
  if (!gap_.has_sleepers) roll.notes[Roll::Note::kNoSleepers] = 1;
}

std::string FrozenHeaps::reason(const protocol::HeapRecord& record) const {
  if (proof_of(record) != nullptr) {
    return fmt::format(
        "the heap is frozen, since etcd has gone back and its owner, {}, is silent; resume that "
        "process, or if it has ended, run `farheap heap release {}`",
        protocol::owner_name(record), hex_id(record.heap));
  }
  return fmt::format(
      "the heap is frozen, since etcd has gone back and servers that are missing may have newer "
      "data; bring them back, or run `farheap heap accept-loss {0}` and then `farheap heap clone "
      "{0} NEW_NAME` to go on from what is left",
      hex_id(record.heap));
}

}  // namespace farheap::coordinator
