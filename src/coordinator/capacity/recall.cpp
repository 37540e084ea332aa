#include "coordinator/capacity/recall.hpp"

#include <algorithm>

namespace farheap::coordinator {
namespace {

/// Long enough for the servers' reports to show what the last round brought in.
constexpr Duration kRecallInterval = 2 * std::chrono::milliseconds(protocol::kHeartbeatIntervalMs);

}  // namespace

bool Recall::concerns(const Heap& heap) const {
  return every_heap_ || tenants_.contains(heap.record.tenant) ||
         std::ranges::any_of(heap.record.servers,
                             [&](const auto& named) { return servers_.contains(named.server); });
}

void Recall::tick() {
  if (pool_.now < due_at_ || (!every_heap_ && tenants_.empty() && servers_.empty())) return;
  due_at_ = pool_.now + kRecallInterval;
  for (const auto& [name, id] : pool_.catalog.names()) {
    const Heap& heap = *pool_.catalog.find(id);
    if (concerns(heap) && pool_.heap_credit(heap) > 0) {
      pool_.actions.send(heap.owner_link, protocol::RecallCredit{});
    }
  }
  every_heap_ = false;
  tenants_.clear();
  servers_.clear();
}

}  // namespace farheap::coordinator
