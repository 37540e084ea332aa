#include "coordinator/recovery.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace farheap::coordinator {
namespace {

using protocol::Lineage;

std::ptrdiff_t holders_of(Roster& roster, const HeapRecord& record) {
  return std::ranges::count_if(roster.servers(), [&](const auto& entry) {
    const protocol::HeapReport* report = entry.second.report_on(record.heap);
    return entry.second.up() && report != nullptr && report->record == record.id;
  });
}

/// A record that holders of either history accept. The shards are those that more servers obey.
HeapRecord join_histories(Pool& pool, const HeapRecord& ours, const HeapRecord& theirs) {
  const bool ours_wins = ours.removed || (!theirs.removed && holders_of(pool.roster, ours) >
                                                                 holders_of(pool.roster, theirs));
  HeapRecord joined = ours_wins ? ours : theirs;
  // With no ancestors it contradicts neither.
  joined.epoch = std::max(ours.epoch, theirs.epoch) + 1;
  joined.id = pool.random();
  joined.ancestors.clear();
  for (protocol::Shard& shard : joined.shards) shard.epoch = joined.epoch;
  const HeapRecord& loser = ours_wins ? theirs : ours;
  const bool same_owner =
      loser.owner_epoch == joined.owner_epoch && loser.owner_token == joined.owner_token;
  if (loser.owner_epoch >= joined.owner_epoch && !same_owner) {
    // The other history's owner attached to copies that may not be these, so it is fenced too.
    joined.owner_epoch = loser.owner_epoch + 1;
    joined.owner_token = 0;
  }
  return joined;
}

}  // namespace

void reconcile(Pool& pool, const Server& server, HeapId heap) {
  const protocol::HeapReport* report = server.report_on(heap);
  const Heap* known = pool.catalog.find(heap);
  if (report != nullptr && (known == nullptr || contradicts(server, known->record))) {
    if (known == nullptr) pool.unrecovered.emplace(heap, server.id());
    pool.actions.send(server.link, protocol::WantRecord{heap});
    return;
  }
  if (known == nullptr || !known->published) return;
  const HeapRecord& record = *known->published;
  if (report != nullptr ? report->epoch < record.epoch
                        : record.address_of(server.id()) != nullptr) {
    pool.actions.send(server.link, protocol::RecordUpdate{record});
  }
}

Heap* recover_record(Pool& pool, const Server& server, HeapRecord offered) {
  if (!well_formed(offered)) return nullptr;
  if (const Heap* known = pool.catalog.find(offered.heap)) {
    const Lineage lineage = protocol::lineage_of(offered, known->record);
    if (lineage == Lineage::kSame || lineage == Lineage::kAncestor) return nullptr;
    if (lineage == Lineage::kFork || known->record.removed) {
      offered = join_histories(pool, known->record, offered);
    }
  }
  pool.actions.events.push_back(
      fmt::format("etcd is behind server {}: rebuilt the record of heap {} at epoch {}",
                  server.about.address, hex_id(offered.heap), offered.epoch));
  return &pool.catalog.adopt(std::move(offered), pool.now);
}

}  // namespace farheap::coordinator
