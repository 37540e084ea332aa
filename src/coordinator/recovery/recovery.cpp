#include "coordinator/recovery/recovery.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "coordinator/state/witnesses.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Lineage;

/// More than any heap goes through while no server hears of it.
constexpr Epoch kMostLostEpochs = Epoch{1} << 20;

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
Heap& settle_dispute(Pool& pool, HeapRecord chosen) {
  const HeapId id = chosen.heap;
  for (const auto& [version, other] : pool.disputed.heaps().at(id)) supersede(pool, chosen, other);
  if (const Heap* known = pool.catalog.find(id)) supersede(pool, chosen, known->record);
  start_history(pool, chosen, chosen.epoch + kMostLostEpochs);
  pool.disputed.erase(id);
  pool.outdated.erase(id);
  pool.adopted.push_back(id);
  return pool.catalog.adopt(std::move(chosen), pool.now);
}

void skip_epochs(Pool& pool, const Heap& heap) {
  HeapRecord record = heap.record;
  start_history(pool, record, record.epoch + kMostLostEpochs);
  pool.catalog.adopt(std::move(record), pool.now);
}

/// Such a server was being sent every record.
bool was_up(const protocol::Roll& roll, ServerId id) {
  const auto listed = std::ranges::find(roll.servers, id, &protocol::ServerAddress::server);
  return std::cmp_greater(roll.servers.end() - listed, roll.note(protocol::Roll::Note::kDown));
}

/// Whether the heap has copies to go on from, and all their servers may have missed its records.
bool rests_on_sleepers(const CatalogCheck& check, const Heap& heap) {
  bool has_copies = false;
  for (const protocol::ServerAddress& named : heap.record.servers) {
    const Server* server = check.pool.roster.find(named.server);
    if (server == nullptr || server->given_up()) continue;
    if (!check.is_behind_note() && was_up(check.newest(), named.server)) return false;
    has_copies = true;
  }
  return has_copies;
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
  pool.outdated.erase(heap.id());
  pool.catalog.discard(heap);
}

void remove_again(Pool& pool, Heap& heap) {
  pool.actions.events.push_back(fmt::format(
      "heap {} had been removed before etcd went back, and is removed again", hex_id(heap.id())));
  pool.catalog.remove(heap);
}

void rebuild(Pool& pool, HeapRecord record) {
  Heap& heap = pool.catalog.adopt(std::move(record), pool.now);
  pool.adopted.push_back(heap.id());
  if (heap.record.removed) pool.disputed.erase(heap.id());
  if (heap.published) return;
  pool.rebuilt.insert(heap.id());
  for (const protocol::ServerAddress& named : heap.record.servers) {
    const Server& holder = pool.roster.at(named.server);
    if (holder.reported && holder.report_on(heap.id()) == nullptr)
      reconcile(pool, holder, heap.id());
  }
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
  if (!known->published) {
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
  const Heap* known = pool.catalog.find(offered.heap);
  const Lineage lineage =
      known != nullptr ? protocol::lineage_of(offered, known->record) : Lineage::kFork;
  if (lineage == Lineage::kSame || lineage == Lineage::kAncestor) return;
  if (known != nullptr && known->record.removed) {
    HeapRecord removal = known->record;
    supersede(pool, removal, offered);
    offered = std::move(removal);
  } else if (known == nullptr ? !pool.recovery.rebuilds : lineage == Lineage::kFork) {
    // A removal in another history leaves no copy to choose.
    if (!offered.removed) dispute(pool, std::move(offered));
    return;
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
  // One that may only be outdated waits for the missed servers instead.
  const bool has_missed_servers = check.missed().size() >= 2;
  for (Heap* heap : suspects) {
    if (matches || is_leftover(heap) || !has_missed_servers || !rests_on_sleepers(check, *heap))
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

void skip_lost_epochs(const CatalogCheck& check) {
  Pool& pool = check.pool;
  const ServerList missed = check.missed();
  // Adopting a record changes the list.
  for (const auto& [name, id] : std::multimap(pool.catalog.names())) {
    Heap& heap = *pool.catalog.find(id);
    // A deposed leader can make a heap that nobody ever sees, under a name that is taken.
    if (pool.catalog.named(name.first, name.second).size() > 1 && !is_held(pool.roster, id)) {
      pool.catalog.remove(heap);
      continue;
    }
    // Nothing is saved under a record until two servers hold it.
    if (missed.size() >= 2 && rests_on_sleepers(check, heap)) {
      pool.outdated.add(id, missed);
      pool.actions.events.push_back(
          fmt::format("heap {} does not open: {}", hex_id(id), OutdatedHeaps::kReason));
    }
    if (!pool.outdated.heaps().contains(id) && !pool.disputed.contains(id)) skip_epochs(pool, heap);
  }
}

void resume_outdated_heap(Pool& pool, HeapId heap) {
  const Heap* known = pool.catalog.find(heap);
  if (pool.outdated.erase(heap) && known != nullptr && !known->record.removed)
    skip_epochs(pool, *known);
}

void adopt_disputed_heap(Pool& pool, HeapRecord chosen) {
  pool.actions.events.push_back("an operator has adopted heap " + hex_id(chosen.heap));
  settle_dispute(pool, std::move(chosen));
}

void remove_disputed_heap(Pool& pool, HeapId heap) {
  pool.catalog.remove(settle_dispute(pool, pool.disputed.newest(heap)));
}

}  // namespace farheap::coordinator
