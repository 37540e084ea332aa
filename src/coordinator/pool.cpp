#include "coordinator/pool.hpp"

#include <algorithm>

namespace farheap::coordinator {

bool Pool::has_heard_every_server() const {
  return now - elected_at > std::chrono::milliseconds(protocol::kHeartbeatIntervalMs + 100);
}

std::uint64_t Pool::shard_bytes(const Heap& heap, ShardIndex index) const {
  const protocol::Shard& shard = heap.record.shards[index];
  std::uint64_t bytes = 0;
  const auto include = [&](const auto& copy) {
    bytes = std::max(bytes, roster.at(copy.server).bytes_in(heap.id(), index));
  };
  std::ranges::for_each(shard.members, include);
  std::ranges::for_each(shard.ousted, include);
  return bytes;
}

std::uint64_t Pool::heap_bytes(const Heap& heap, bool with_credit) const {
  std::uint64_t bytes = 0;
  for (const auto& named : heap.record.servers) {
    const Server* server = roster.find(named.server);
    const auto* report = server != nullptr && server->up() ? server->report_on(heap.id()) : nullptr;
    if (report == nullptr) continue;
    for (const protocol::ShardUsage& usage : report->shards) bytes += usage.bytes;
    if (with_credit) bytes += report->credit_bytes;
  }
  return bytes;
}

bool Pool::confirmed(const Heap& heap) const {
  if (!standstill.empty()) return false;
  return std::ranges::all_of(heap.record.servers, [&](const protocol::ServerAddress& named) {
    const Server* server = roster.find(named.server);
    return server == nullptr || !server->up() ||
           (server->reported && !contradicts(*server, heap.record));
  });
}

bool contradicts(const Server& server, const HeapRecord& record) {
  const protocol::HeapReport* report = server.report_on(record.heap);
  return report != nullptr &&
         protocol::lineage_of(report->epoch, report->record, record) == protocol::Lineage::kFork;
}

}  // namespace farheap::coordinator
