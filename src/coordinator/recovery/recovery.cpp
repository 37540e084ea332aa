#include "coordinator/recovery/recovery.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "coordinator/state/witnesses.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Lineage;

/// More than any heap goes through while no server hears of it.
constexpr Epoch kMostLostEpochs = Epoch{1} << 20;

std::ptrdiff_t holders_of(Roster& roster, const HeapRecord& record) {
  return std::ranges::count_if(roster.servers(), [&](const auto& entry) {
    const protocol::HeapReport* report = entry.second.report_on(record.heap);
    return entry.second.up() && report != nullptr && report->record == record.id;
  });
}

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

/// A record that holders of either history accept. The shards are those that more servers obey.
HeapRecord join_histories(Pool& pool, const HeapRecord& ours, const HeapRecord& theirs) {
  const bool ours_wins = ours.removed || (!theirs.removed && holders_of(pool.roster, ours) >
                                                                 holders_of(pool.roster, theirs));
  HeapRecord joined = ours_wins ? ours : theirs;
  start_history(pool, joined, std::max(ours.epoch, theirs.epoch) + 1);
  const HeapRecord& loser = ours_wins ? theirs : ours;
  const bool same_owner =
      loser.owner_epoch == joined.owner_epoch && loser.owner_token == joined.owner_token;
  if (loser.owner_epoch >= joined.owner_epoch && !same_owner) {
    // The other history's owner attached to copies that may not be these, so it is fenced too.
    joined.owner_epoch = loser.owner_epoch + 1;
    joined.owner_token = 0;
  }
  protocol::set_kept_since(joined,
                           std::max(protocol::kept_since(ours), protocol::kept_since(theirs)));
  return joined;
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

/// For a heap that the catalog lacked. Even a catalog that seems whole may have gone back, so one
/// of the heap's own servers must show that it has dropped it.
bool was_removed_long_ago(Pool& pool, const HeapRecord& record) {
  const auto has_dropped = [&](const protocol::ServerAddress& named) {
    const Server* server = pool.roster.find(named.server);
    return server != nullptr && server->audible && server->reported && !server->restarting &&
           server->report_on(record.heap) == nullptr;
  };
  const auto holders = std::ranges::count_if(pool.roster.servers(), [&](const auto& entry) {
    return entry.second.report_on(record.heap) != nullptr;
  });
  return pool.unknown.were_removed(pool.catalog) && holders <= 1 &&
         std::ranges::any_of(record.servers, has_dropped);
}

void remove_again(Pool& pool, Heap& heap) {
  pool.actions.events.push_back(
      fmt::format("heap {} had been removed before etcd or a disk went back, and is removed again",
                  hex_id(heap.id())));
  pool.catalog.remove(heap);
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
    pool.actions.send(server.link, protocol::RecordUpdate{record});
  }
}

Heap* recover_record(Pool& pool, const Server& server, HeapRecord offered) {
  if (!well_formed(offered)) return nullptr;
  const Heap* known = pool.catalog.find(offered.heap);
  if (known != nullptr) {
    const Lineage lineage = protocol::lineage_of(offered, known->record);
    if (lineage == Lineage::kSame || lineage == Lineage::kAncestor) return nullptr;
    if (lineage == Lineage::kFork || known->record.removed) {
      offered = join_histories(pool, known->record, offered);
    }
  }
  if (known == nullptr && !pool.unknown.can_be_judged) pool.unknown.unjudged.insert(offered.heap);
  if (!offered.removed && (pool.strays.was_removed(offered.heap) ||
                           (known == nullptr && was_removed_long_ago(pool, offered)))) {
    Heap& heap = pool.catalog.adopt(std::move(offered), pool.now);
    remove_again(pool, heap);
    return &heap;
  }
  pool.actions.events.push_back(
      fmt::format("etcd is behind server {}: rebuilt the record of heap {} at epoch {}",
                  server.about.address, hex_id(offered.heap), offered.epoch));
  Heap& heap = pool.catalog.adopt(std::move(offered), pool.now);
  if (heap.published) return &heap;
  pool.rebuilt.insert(heap.id());
  for (const protocol::ServerAddress& named : heap.record.servers) {
    const Server& holder = pool.roster.at(named.server);
    if (holder.reported && holder.report_on(heap.id()) == nullptr)
      reconcile(pool, holder, heap.id());
  }
  return &heap;
}

void judge_unknown_heaps(const CatalogCheck& check, bool has_rebuilt_all) {
  Pool& pool = check.pool;
  UnknownHeaps& unknown = pool.unknown;
  unknown.can_be_judged = true;
  unknown.may_have_been_lost = unknown.may_have_been_lost || !has_rebuilt_all ||
                               check.may_have_missed_a_rollback() ||
                               check.newest().note(protocol::Roll::Note::kMayLackHeaps) != 0;
  for (const HeapId id : std::exchange(unknown.unjudged, {})) {
    Heap* heap = pool.catalog.find(id);
    if (heap == nullptr || heap->record.removed || check.etcd_went_back()) continue;
    if (pool.strays.was_removed(id) || was_removed_long_ago(pool, heap->record))
      remove_again(pool, *heap);
  }
}

bool remove_disowned_heaps(Pool& pool, const protocol::Roll& newest) {
  std::vector<Heap*> unheld;
  std::uint64_t digest = pool.catalog.digest();
  for (const auto& [name, id] : pool.catalog.names()) {
    if (is_held(pool.roster, id) && !pool.strays.was_removed(id)) continue;
    unheld.push_back(pool.catalog.find(id));
    digest ^= unheld.back()->in_digest;
  }
  const bool matches =
      pool.catalog.all_taken() && digest == newest.note(protocol::Roll::Note::kDigest);
  // The roll lists every holder, so a heap that had still existed would be on a listed server.
  const bool all_heard = std::ranges::all_of(newest.servers, [&](const auto& named) {
    const Server* server = pool.roster.find(named.server);
    return server != nullptr && server->reported && !server->forgotten;
  });
  const auto is_listed = [&](const auto& named) { return lists(newest.servers, named.server); };
  for (Heap* heap : unheld) {
    if (matches || pool.strays.was_removed(heap->id()) ||
        (all_heard && std::ranges::none_of(heap->record.servers, is_listed))) {
      remove_again(pool, *heap);
    }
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
    if (!pool.outdated.heaps().contains(id)) skip_epochs(pool, heap);
  }
}

void resume_outdated_heap(Pool& pool, HeapId heap) {
  const Heap* known = pool.catalog.find(heap);
  if (pool.outdated.erase(heap) && known != nullptr && !known->record.removed)
    skip_epochs(pool, *known);
}

}  // namespace farheap::coordinator
