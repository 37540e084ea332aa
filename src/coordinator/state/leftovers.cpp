#include "coordinator/state/leftovers.hpp"

#include <algorithm>

namespace farheap::coordinator {
namespace {

struct ListedLeftovers {
  std::vector<HeapId> heaps;
  FARHEAP_FIELDS(heaps)
};

}  // namespace

void Leftovers::update(Catalog& catalog, Roster& roster, Instant now) {
  for (const HeapId heap : catalog.take_removals()) add(heap, now);
  std::erase_if(since_, [&](const auto& leftover) {
    const Heap* known = catalog.find(leftover.first);
    if (known != nullptr && !known->record.removed) return true;
    // A heap that was made just before its removal is in no heartbeat yet.
    return std::ranges::none_of(roster.servers(), [&](const auto& entry) {
      const Server& server = entry.second;
      return server.up() &&
             (server.heard_at <= leftover.second || server.report_on(leftover.first) != nullptr);
    });
  });
}

void Leftovers::attach_to(protocol::Roll& roll) const {
  if (since_.empty()) return;
  ListedLeftovers listed;
  for (const auto& [heap, since] : since_) listed.heaps.push_back(heap);
  roll.attach(protocol::Roll::kLeftovers, protocol::encode(listed));
}

std::vector<HeapId> Leftovers::listed_in(const protocol::Roll& roll) {
  return protocol::decode<ListedLeftovers>(roll.attached(protocol::Roll::kLeftovers))
      .value_or(ListedLeftovers{})
      .heaps;
}

}  // namespace farheap::coordinator
