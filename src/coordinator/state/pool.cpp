#include "coordinator/state/pool.hpp"
#include "coordinator/state/spans.hpp"

#include <algorithm>
#include <functional>

namespace farheap::coordinator {
namespace {

template <class Field>
std::uint64_t sum_reports(Roster& roster, const Heap& heap, Field field) {
  std::uint64_t bytes = 0;
  for (const auto& named : heap.record.servers) {
    const Server* server = roster.find(named.server);
    const auto* report = server != nullptr && server->up() ? server->report_on(heap.id()) : nullptr;
    if (report != nullptr) bytes += std::invoke(field, *report);
  }
  return bytes;
}

}  // namespace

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

std::uint64_t Pool::shard_bytes_with_credit(const Heap& heap, ShardIndex index) const {
  std::uint64_t credit = 0;
  for (const protocol::Member& member : heap.record.shards[index].members) {
    credit = std::max(credit, roster.at(member.server).credit_per_shard(heap.id()));
  }
  return shard_bytes(heap, index) + credit;
}

std::uint64_t Pool::heap_bytes(const Heap& heap) const {
  return sum_reports(roster, heap, &protocol::HeapReport::used_bytes);
}

std::uint64_t Pool::heap_credit(const Heap& heap) const {
  return sum_reports(roster, heap, &protocol::HeapReport::credit_bytes);
}

std::uint64_t Pool::two_copies_bytes() {
  auto& [bytes, summed_at] = two_copies;
  if (now - summed_at < std::chrono::milliseconds(protocol::kHeartbeatIntervalMs)) return bytes;
  bytes = 0;
  summed_at = now;
  for (const auto& [name, id] : catalog.names()) {
    const Heap& heap = *catalog.find(id);
    for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
      bytes += 2 * shard_bytes(heap, index);
    }
  }
  return bytes;
}

bool Pool::confirmed(const Heap& heap) const {
  if (!standstill.empty() || frozen.contains(heap.id()) || disputed.contains(heap.id()))
    return false;
  return std::ranges::all_of(heap.record.servers, [&](const protocol::ServerAddress& named) {
    const Server* server = roster.find(named.server);
    return server == nullptr || !server->up() ||
           (server->reported && !contradicts(*server, heap.record));
  });
}

bool lacks_copy(const Server& server, const Heap& heap, ShardIndex index) {
  const auto& missing = server.copy_report(heap.id(), index).missing;
  return missing && earliest_held(heap.record.shards[index], server.id()) <= missing->since;
}

bool may_load_copy(const Server& server, const Heap& heap, ShardIndex index) {
  const auto& missing = server.copy_report(heap.id(), index).missing;
  return missing && missing->may_load && lacks_copy(server, heap, index);
}

bool doubts_copy(const Server& server, const Heap& heap, ShardIndex index) {
  return server.has_disk() && (server.restarting || lacks_copy(server, heap, index) ||
                               server.copy_report(heap.id(), index).is_unchecked);
}

bool contradicts(const Server& server, const HeapRecord& record) {
  const protocol::HeapReport* report = server.report_on(record.heap);
  return report != nullptr &&
         protocol::lineage_of(report->epoch, report->record, record) == protocol::Lineage::kFork;
}

}  // namespace farheap::coordinator
