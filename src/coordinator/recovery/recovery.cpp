#include "coordinator/recovery/recovery.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "coordinator/recovery/freezing.hpp"
#include "coordinator/state/witnesses.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Lineage;

bool is_held(Roster& roster, HeapId heap) {
  return std::ranges::any_of(roster.servers(), [&](const auto& entry) {
    return !entry.second.dead() && entry.second.report_on(heap) != nullptr;
  });
}

/// Gives the record no ancestors, so that every node with a lower epoch accepts it.
void start_history(Pool& pool, HeapRecord& record, Epoch epoch) {
  record.epoch = epoch;
  record.id = pool.random();
  record.ancestors.clear();
  for (protocol::Shard& shard : record.shards) shard.epoch = epoch;
}

/// Makes `winner` a record that holders of the other history accept too.
void supersede(Pool& pool, HeapRecord& winner, const HeapRecord& loser) {
  start_history(pool, winner, std::max(winner.epoch, loser.epoch) + 1);
  const bool same_owner =
      loser.owner_epoch == winner.owner_epoch && loser.owner_token == winner.owner_token;
  if (loser.owner_epoch >= winner.owner_epoch && !same_owner) {
    // The other history's owner attached to copies that may not be these, so it is fenced too.
    winner.owner_epoch = loser.owner_epoch + 1;
    winner.owner_token = 0;
  }
  protocol::set_kept_since(winner,
                           std::max(protocol::kept_since(winner), protocol::kept_since(loser)));
}

/// The same for every history that is known, which ends the dispute.
HeapRecord supersede_all(Pool& pool, HeapRecord chosen) {
  const HeapId id = chosen.heap;
  for (const auto& [version, other] : pool.disputed.heaps().at(id)) supersede(pool, chosen, other);
  if (const Heap* known = pool.catalog.find(id)) supersede(pool, chosen, known->record);
  pool.disputed.erase(id);
  pool.frozen.erase(id);
  pool.adopted.push_back(id);
  return chosen;
}

/// Those that have, or may come back with, another history in the copies that the record gives
/// them.
std::vector<ServerId> doubtful_holders(Pool& pool, const HeapRecord& record) {
  std::vector<ServerId> holders;
  for (const protocol::ServerAddress& named : record.servers) {
    const Server& server = pool.roster.at(named.server);
    const bool is_unknown = !server.audible && server.report_on(record.heap) == nullptr;
    if (!server.dead() && (is_unknown || contradicts(server, record)))
      holders.push_back(named.server);
  }
  return holders;
}

/// Whether the servers that hold the heap may have slept through its removal.
bool may_have_been_removed(const CatalogCheck& check, const HeapRecord& record) {
  const auto is_awake_holder = [&](const auto& entry) {
    return was_up(check.newest(), entry.first) && entry.second.report_on(record.heap) != nullptr;
  };
  return find_empty_member(check.pool, record) != nullptr ||
         std::ranges::none_of(check.pool.roster.servers(), is_awake_holder);
}

void dispute(Pool& pool, HeapRecord record) {
  const HeapId id = record.heap;
  if (!pool.disputed.add(std::move(record)) || !pool.catalog_checked) return;
  pool.actions.events.push_back(fmt::format("heap {} does not open: {}", hex_id(id),
                                            pool.catalog.find(id) != nullptr
                                                ? DisputedHeaps::reason_for_fork(id)
                                                : DisputedHeaps::reason_for_orphan(id)));
}

void make_orphan(Pool& pool, Heap& heap) {
  pool.actions.events.push_back(fmt::format("heap {} does not open: {}", hex_id(heap.id()),
                                            DisputedHeaps::reason_for_orphan(heap.id())));
  pool.disputed.add(heap.record);
  pool.leftovers.add(heap.id(), pool.now);
  pool.frozen.erase(heap.id());
  pool.catalog.discard(heap);
}

void remove_again(Pool& pool, Heap& heap) {
  pool.actions.events.push_back(fmt::format(
      "heap {} had been removed before etcd went back, and is removed again", hex_id(heap.id())));
  pool.frozen.erase(heap.id());
  pool.catalog.remove(heap);
}

void rebuild(Pool& pool, HeapRecord record) {
  Heap& heap = pool.catalog.adopt(std::move(record), pool.now);
  pool.adopted.push_back(heap.id());
  if (heap.record.removed) return pool.disputed.erase(heap.id());
  if (heap.published && !pool.frozen.contains(heap.id())) return;
  pool.rebuilt.insert(heap.id());
  for (const protocol::ServerAddress& named : heap.record.servers) {
    const Server& holder = pool.roster.at(named.server);
    if (holder.reported && holder.report_on(heap.id()) == nullptr)
      reconcile(pool, holder, heap.id());
  }
}

/// Whether a frozen heap turns out to have had a name that the pool has given away since.
bool has_lost_its_name(Pool& pool, const Heap& heap, const HeapRecord& later) {
  return pool.catalog_checked && pool.frozen.contains(heap.id()) && !heap.queued &&
         !later.removed && later.name != heap.record.name &&
         std::ranges::any_of(pool.catalog.named(later.tenant, later.name),
                             [&](const Heap* other) { return !pool.frozen.contains(other->id()); });
}

bool descends_from(const HeapRecord& record, protocol::RecordId id) {
  return std::ranges::count(record.ancestors, id) > 0;
}

/// Whether every server that the record names has been heard, and none holds it.
bool is_unseen(const CatalogCheck& check, const HeapRecord& record) {
  return check.unaccounted(record.servers).empty() &&
         std::ranges::none_of(record.servers, [&](const protocol::ServerAddress& named) {
           const auto* report = check.pool.roster.at(named.server).report_on(record.heap);
           return report != nullptr && report->record == record.id;
         });
}

}  // namespace

void reconcile(Pool& pool, const Server& server, HeapId heap) {
  const protocol::HeapReport* report = server.report_on(heap);
  Heap* known = pool.catalog.find(heap);
  if (report != nullptr && (known == nullptr || known->record.removed))
    pool.leftovers.add(heap, pool.now);
  if (report != nullptr && (known == nullptr || contradicts(server, known->record))) {
    if (pool.disputed.held_by(server, heap) != nullptr) return;
    if (known == nullptr) pool.unrecovered.emplace(heap, server.id());
    pool.actions.send(server.link, protocol::WantRecord{heap});
    return;
  }
  if (known == nullptr) return;
  if (!known->published || pool.frozen.contains(heap)) {
    // It reports nothing of a heap that has left it, but it remembers the record that said so.
    if (report != nullptr) return;
    pool.actions.send(server.link, protocol::WantRecord{heap});
    // That has no answer if it remembers none. This one always has, which comes after.
    if (pool.rebuilt.contains(heap)) {
      pool.asked_for_records.emplace(server.id(), heap);
      pool.actions.send(server.link, protocol::WantDigest{heap, 0});
    }
    return;
  }
  const HeapRecord& record = *known->published;
  if (report != nullptr ? report->epoch < record.epoch
                        : record.address_of(server.id()) != nullptr) {
    pool.catalog.send_record(*known, server);
  }
}

void recover_record(Pool& pool, const Server& server, HeapRecord offered) {
  if (!well_formed(offered)) return;
  Heap* known = pool.catalog.find(offered.heap);
  const Lineage lineage =
      known != nullptr ? protocol::lineage_of(offered, known->record) : Lineage::kFork;
  if (lineage == Lineage::kSame || lineage == Lineage::kAncestor) return;
  // A record that is in use makes way only for one that is proven to follow it.
  const bool is_in_use =
      known != nullptr && known->published && !pool.frozen.contains(offered.heap);
  const bool is_fork =
      lineage == Lineage::kFork ||
      (is_in_use && !offered.removed && !protocol::lists_ancestor(offered, known->record));
  if (known != nullptr && known->record.removed) {
    pool.frozen.erase(offered.heap);
    HeapRecord removal = known->record;
    supersede(pool, removal, offered);
    offered = std::move(removal);
  } else if (known == nullptr ? !pool.recovery.rebuilds : is_fork) {
    // A removal in another history leaves no copy to choose.
    if (!offered.removed) dispute(pool, std::move(offered));
    return;
  } else if (known != nullptr && has_lost_its_name(pool, *known, offered)) {
    make_orphan(pool, *known);
    return dispute(pool, std::move(offered));
  }
  pool.actions.events.push_back(
      fmt::format("etcd is behind server {}: rebuilt the record of heap {} at epoch {}",
                  server.about.address, hex_id(offered.heap), offered.epoch));
  rebuild(pool, std::move(offered));
}

void replace_unseen_records(const CatalogCheck& check) {
  Pool& pool = check.pool;
  std::vector<HeapRecord> held;
  for (const auto& [id, versions] : pool.disputed.heaps()) {
    const Heap* known = pool.catalog.find(id);
    if (known == nullptr) continue;
    const HeapRecord& newest = pool.disputed.newest(id);
    const auto leads_to_newest = [&](const auto& version) {
      return version.first == newest.id || descends_from(newest, version.first);
    };
    const auto& ancestors = known->record.ancestors;
    if (!ancestors.empty() && descends_from(newest, ancestors.front()) &&
        std::ranges::all_of(versions, leads_to_newest) && is_unseen(check, known->record)) {
      held.push_back(newest);
    }
  }
  for (HeapRecord& record : held) {
    pool.actions.events.push_back(
        fmt::format("no server has seen etcd's record of heap {}: rebuilt it at epoch {}",
                    hex_id(record.heap), record.epoch));
    pool.disputed.erase(record.heap);
    pool.frozen.erase(record.heap);  // The end of the check judges it again.
    rebuild(pool, std::move(record));
  }
}

const Server* find_empty_member(Pool& pool, const HeapRecord& record) {
  for (const protocol::Shard& shard : record.shards) {
    for (const protocol::Member& member : shard.members) {
      // One that is restarting will be told what it lacks, and say so.
      const Server* server = member.complete() ? pool.roster.find(member.server) : nullptr;
      if (server != nullptr && server->audible && server->reported && !server->restarting &&
          server->report_on(record.heap) == nullptr) {
        return server;
      }
    }
  }
  return nullptr;
}

bool weed_catalog(const CatalogCheck& check) {
  Pool& pool = check.pool;
  const protocol::Roll& newest = check.newest();
  std::vector<Heap*> unheld;
  std::vector<Heap*> held;
  for (const auto& [name, id] : pool.catalog.names())
    (is_held(pool.roster, id) ? held : unheld).push_back(pool.catalog.find(id));
  const auto digest_of = [](const std::vector<Heap*>& heaps) {
    std::uint64_t digest = 0;
    for (const Heap* heap : heaps) digest ^= heap->in_digest;
    return digest;
  };
  // The roll's digest can prove that it had the held heaps alone, or all but some of them.
  const std::uint64_t surplus = digest_of(held) ^ newest.note(protocol::Roll::Note::kDigest);
  const std::vector<HeapId> leftovers = Leftovers::listed_in(newest);
  const auto is_leftover = [&](const Heap* heap) {
    return std::ranges::binary_search(leftovers, heap->id());
  };
  std::vector<Heap*> suspects;
  std::ranges::copy_if(held, std::back_inserter(suspects), [&](const Heap* heap) {
    return surplus != 0 && (is_leftover(heap) || may_have_been_removed(check, heap->record));
  });
  if (const auto only = std::ranges::find(held, surplus, &Heap::in_digest); only != held.end())
    suspects = {*only};
  const bool matches = digest_of(suspects) == surplus;
  // One that may only be behind waits for the missed servers instead.
  const bool has_missed_servers = check.missed().size() >= 2;
  for (Heap* heap : suspects) {
    if (matches || is_leftover(heap) || !has_missed_servers ||
        !rests_on_sleepers(check, heap->record))
      make_orphan(pool, *heap);
  }
  // The roll lists every holder, so a heap that had still existed would be on a listed server.
  const bool all_heard = std::ranges::all_of(newest.servers, [&](const auto& named) {
    const Server* server = pool.roster.find(named.server);
    return server != nullptr && server->reported && !server->forgotten;
  });
  const auto is_listed = [&](const auto& named) { return lists(newest.servers, named.server); };
  for (Heap* heap : unheld) {
    if (matches || (all_heard && std::ranges::none_of(heap->record.servers, is_listed)))
      remove_again(pool, *heap);
  }
  return matches;
}

bool has_two_histories(Pool& pool, HeapId heap) {
  const HeapRecord& newest = pool.disputed.newest(heap);
  return pool.catalog.find(heap) != nullptr ||
         std::ranges::any_of(pool.disputed.heaps().at(heap), [&](const auto& version) {
           return protocol::lineage_of(version.second, newest) == Lineage::kFork;
         });
}

void adopt_disputed_heap(Pool& pool, HeapRecord chosen, const std::string& name) {
  const HeapId id = chosen.heap;
  pool.actions.events.push_back("an operator has adopted heap " + hex_id(id));
  if (!has_two_histories(pool, id)) {
    Heap& heap = pool.catalog.adopt(pool.disputed.newest(id), pool.now);
    pool.disputed.erase(id);
    pool.frozen.erase(id);
    if (name != heap.record.name) pool.catalog.rename(heap, name);
    return admit_orphan(pool, heap);
  }
  const std::vector<ServerId> doubtful = doubtful_holders(pool, chosen);
  HeapRecord record = supersede_all(pool, std::move(chosen));
  record.name = name;
  for (protocol::Shard& shard : record.shards) {
    for (const ServerId holder : doubtful) disown_copies(shard, holder, record.epoch);
  }
  pool.catalog.adopt(std::move(record), pool.now);
}

void remove_disputed_heap(Pool& pool, HeapId heap) {
  pool.catalog.remove(
      pool.catalog.adopt(supersede_all(pool, pool.disputed.newest(heap)), pool.now));
}

}  // namespace farheap::coordinator
