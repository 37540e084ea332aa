#include "coordinator/state/outdated_heaps.hpp"

#include <vector>

namespace farheap::coordinator {
namespace {

struct ListedOutdatedHeaps {
  std::vector<HeapId> heaps;
  ServerList missed;
  FARHEAP_FIELDS(heaps, missed)
};

}  // namespace

void OutdatedHeaps::add(HeapId heap, const ServerList& missed) {
  heaps_.insert(heap);
  for (const protocol::ServerAddress& named : missed) {
    if (!lists(missed_, named.server)) missed_.push_back(named);
  }
}

bool OutdatedHeaps::erase(HeapId heap) {
  const bool was_listed = heaps_.erase(heap) > 0;
  if (heaps_.empty()) missed_.clear();
  return was_listed;
}

void OutdatedHeaps::learn_from(const protocol::Roll& roll) {
  const auto listed =
      protocol::decode<ListedOutdatedHeaps>(roll.attached(protocol::Roll::kOutdatedHeaps));
  if (!listed) return;
  for (const HeapId heap : listed->heaps) add(heap, listed->missed);
}

void OutdatedHeaps::attach_to(protocol::Roll& roll) const {
  if (heaps_.empty()) return;
  roll.attach(protocol::Roll::kOutdatedHeaps,
              protocol::encode(ListedOutdatedHeaps{{heaps_.begin(), heaps_.end()}, missed_}));
}

}  // namespace farheap::coordinator
