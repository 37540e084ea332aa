#include "coordinator/recovery/freezing.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "coordinator/heaps/ownership.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/owner_label.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

using ServerSet = std::set<ServerId>;

/// It has ended with no disk, so it never brings a record back.
bool is_dead(Pool& pool, ServerId id) {
  const Server* server = pool.roster.find(id);
  return server != nullptr && server->dead();
}

bool are_all_dead(Pool& pool, const ServerList& servers) {
  return std::ranges::all_of(servers,
                             [&](const auto& named) { return is_dead(pool, named.server); });
}

ServerSet servers_heard_out(const CatalogCheck& check) {
  ServerList all;
  for (const auto& [id, server] : check.pool.roster.servers()) all.push_back({id, {}});
  ServerSet heard;
  for (const protocol::ServerAddress& named : all) heard.insert(named.server);
  for (const protocol::ServerAddress& named : check.unaccounted(all)) heard.erase(named.server);
  return heard;
}

/// Such a server has dropped the heap by a later record, and may no longer remember that one.
ServerSet empty_members(Pool& pool, const HeapRecord& record) {
  ServerSet empty;
  for (const protocol::Shard& shard : record.shards) {
    for (const protocol::Member& member : shard.members) {
      const Server& server = pool.roster.at(member.server);
      if (member.complete() && server.audible && server.reported &&
          server.report_on(record.heap) == nullptr) {
        empty.insert(member.server);
      }
    }
  }
  return empty;
}

bool is_proven(Pool& pool, const HeapRecord& record, const Gap& gap, const ServerSet& heard) {
  ServerSet unheard;
  const auto add_unheard = [&](const ServerList& servers) {
    for (const protocol::ServerAddress& named : servers) {
      if (!heard.contains(named.server)) unheard.insert(named.server);
    }
  };
  add_unheard(record.servers);
  const bool hears_its_own = unheard.empty();
  add_unheard(gap.missed);
  const bool are_dead =
      std::ranges::all_of(unheard, [&](ServerId id) { return is_dead(pool, id); });
  // Nothing is saved under a record until two servers hold it.
  return (hears_its_own || are_dead) && !(gap.has_sleepers && unheard.size() >= 2);
}

bool has_seen_owner_end(Pool& pool, const HeapRecord& record) {
  return std::ranges::any_of(record.servers, [&](const protocol::ServerAddress& named) {
    const protocol::HeapReport* report = pool.roster.at(named.server).report_on(record.heap);
    return report != nullptr && report->ended_owner == record.owner_token;
  });
}

bool has_unheard_owner(Pool& pool, const HeapRecord& record) {
  const auto shown = pool.owners_records.find(record.heap);
  return record.owner_token != 0 && !has_seen_owner_end(pool, record) &&
         (shown == pool.owners_records.end() || shown->second.token != record.owner_token);
}

/// It may have writes to save, and silence takes no heap (heaps/owner_watch.hpp). One whose
/// successor has shown a record was replaced before etcd went back.
bool has_silent_owner(Pool& pool, const HeapRecord& record) {
  const auto shown = pool.owners_records.find(record.heap);
  return has_unheard_owner(pool, record) && protocol::has_lifeline(record) &&
         !protocol::is_sealed(record) &&
         (shown == pool.owners_records.end() || shown->second.owner_epoch < record.owner_epoch);
}

/// An owner can hold a record that no server has, whose epoch the heap is about to use again. The
/// next record follows that one too if it is known to have had no effect, and else fences the
/// owner.
void go_on(Pool& pool, Heap& heap, bool is_unanimous) {
  const HeapRecord& record = heap.record;
  FARHEAP_CHECK(!has_silent_owner(pool, record));
  const bool is_unheard = has_unheard_owner(pool, record);
  const auto node = pool.owners_records.extract(heap.id());
  const protocol::Ownership shown = node.empty() ? protocol::Ownership{} : node.mapped();
  const bool has_forked =
      record.owner_token != 0 && shown.token == record.owner_token &&
      protocol::lineage_of(shown.record_epoch, shown.record, record) == protocol::Lineage::kFork;
  const bool may_follow = has_forked && is_unanimous && !heap.draft &&
                          shown.owner_epoch == record.owner_epoch &&
                          shown.record_epoch > record.epoch &&
                          shown.record_epoch - record.epoch < protocol::kMaxAncestors;
  const bool was_frozen = pool.frozen.contains(heap.id());
  pool.frozen.erase(heap.id());
  if (may_follow) pool.catalog.follow_lost_record(heap, shown.record_epoch, shown.record);
  if (was_frozen || may_follow) thaw_heap(pool, heap);
  if (is_unheard || (has_forked && !may_follow)) release_heap(pool, heap);
}

/// An owner that was cut off with the heap's servers may redial later than they do.
bool awaits_owner(Pool& pool, Heap& heap) {
  return has_unheard_owner(pool, heap.record) &&
         heap.unheard_owner.extend(pool.now) < pool.policy.owner_timeout;
}

void freeze_for_owner(Pool& pool, const Proof& proof) {
  pool.frozen.add(proof);
  pool.catalog.when_still_leading([] {});  // The write brings a new roll, which says so.
  pool.actions.events.push_back(fmt::format(
      "heap {} is frozen until its owner is heard, or is released", hex_id(proof.heap)));
}

void freeze(Pool& pool, const Heap& heap, const Gap& gap) {
  pool.frozen.add(heap.id(), gap);
  pool.actions.events.push_back(
      fmt::format("heap {} does not open: {}", hex_id(heap.id()), pool.frozen.reason(heap.record)));
}

}  // namespace

bool was_up(const protocol::Roll& roll, ServerId id) {
  const auto listed = std::ranges::find(roll.servers, id, &protocol::ServerAddress::server);
  return std::cmp_greater(roll.servers.end() - listed, roll.note(protocol::Roll::Note::kDown));
}

bool rests_on_sleepers(const CatalogCheck& check, const HeapRecord& record) {
  if (are_all_dead(check.pool, record.servers)) return false;
  if (check.is_behind_note()) return true;
  // The heap would go on from those that are left, or else from any that return.
  ServerList holders = record.servers;
  std::erase_if(holders,
                [&](const auto& named) { return check.pool.roster.at(named.server).given_up(); });
  if (holders.empty()) holders = record.servers;
  return std::ranges::none_of(
      holders, [&](const auto& named) { return was_up(check.newest(), named.server); });
}

void freeze_unproven_heaps(const CatalogCheck& check, bool matches) {
  Pool& pool = check.pool;
  const bool has_lost_records = !matches || check.is_behind_note();
  if (!has_lost_records && !check.may_have_missed_a_rollback()) return;
  const ServerSet heard = servers_heard_out(check);
  Gap gap{.missed = check.missed()};
  const bool may_have_lost_any = has_lost_records || !are_all_dead(pool, gap.missed);
  // Discarding a record changes the list.
  for (const auto& [name, id] : std::multimap(pool.catalog.names())) {
    Heap& heap = *pool.catalog.find(id);
    gap.has_sleepers = may_have_lost_any && rests_on_sleepers(check, heap.record);
    const bool is_held = std::ranges::any_of(heard, [&](ServerId holder) {
      return pool.roster.at(holder).report_on(heap.id()) != nullptr;
    });
    if (!is_held && !heap.queued && pool.catalog.named(name.first, name.second).size() > 1) {
      // It has since been renamed or removed, if anyone ever saw it.
      pool.actions.events.push_back(fmt::format(
          "heap {} is left out, since another has its name; it is an orphan if its servers return",
          hex_id(id)));
      pool.frozen.erase(id);
      pool.catalog.discard(heap);
    } else if (!is_proven(pool, heap.record, gap, heard) ||
               (!matches && !empty_members(pool, heap.record).empty())) {
      freeze(pool, heap, gap);
    } else if (has_lost_records && !pool.frozen.contains(id) && !pool.disputed.contains(id)) {
      const Proof proof{id, heap.record.id,
                        check.has_heard_last_published_roll() && gap.missed.empty() &&
                            check.unaccounted(heap.record.servers).empty()};
      has_silent_owner(pool, heap.record) ? freeze_for_owner(pool, proof)
                                          : go_on(pool, heap, proof.is_unanimous);
    }
  }
}

void thaw_proven_heaps(const CatalogCheck& check) {
  Pool& pool = check.pool;
  if (pool.frozen.heaps().empty() || !pool.standstill.empty()) return;
  keep_watching(pool, pool.frozen.gap().missed);
  const ServerSet heard = servers_heard_out(check);
  for (const HeapId id : std::set(pool.frozen.heaps())) {
    Heap* heap = pool.catalog.find(id);
    if (heap == nullptr || heap->record.removed) {
      pool.frozen.erase(id);
      continue;
    }
    const HeapRecord& record = heap->record;
    const Proof* proof = pool.frozen.proof_of(record);
    if (pool.disputed.contains(id) ||
        !(proof != nullptr || (is_proven(pool, record, pool.frozen.gap(), heard) &&
                               empty_members(pool, record).empty()))) {
      continue;
    }
    if (has_silent_owner(pool, record)) {
      if (proof == nullptr) freeze_for_owner(pool, {id, record.id});
    } else if (!awaits_owner(pool, *heap)) {
      pool.actions.events.push_back(fmt::format("heap {} thaws, and goes on", hex_id(id)));
      go_on(pool, *heap, proof != nullptr && proof->is_unanimous);
    }
  }
}

void admit_orphan(Pool& pool, Heap& heap) {
  ServerSet heard;
  for (const protocol::ServerAddress& named : heap.record.servers) {
    if (pool.roster.at(named.server).audible) heard.insert(named.server);
  }
  if (!is_proven(pool, heap.record, {}, heard)) return freeze(pool, heap, {});
  if (has_silent_owner(pool, heap.record))
    return freeze_for_owner(pool, {heap.id(), heap.record.id});
  go_on(pool, heap, false);
  thaw_heap(pool, heap);
}

void seal_frozen_heap(Pool& pool, Heap& heap) {
  pool.actions.events.push_back(fmt::format(
      "heap {} is sealed, since an operator has given up its newer records", hex_id(heap.id())));
  thaw_heap(pool, heap);
  protocol::seal(pool.catalog.edit(heap));
  const ServerSet empty = empty_members(pool, heap.record);
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    protocol::Shard shard = heap.record.shards[index];
    for (const ServerId id : empty) disown_copies(shard, id, heap.record.epoch);
    // A shard gives up its earliest writes only once it is lost.
    if (!shard.has_earliest_writes()) {
      protocol::Shard lost = heap.record.shards[index];
      lost.lost = true;
      pool.catalog.set_shard(heap, index, std::move(lost), "its servers have dropped it",
                             Authority::kOperator);
    }
    pool.catalog.set_shard(heap, index, std::move(shard), "a server has dropped it",
                           Authority::kOperator);
  }
}

void disown_copies(protocol::Shard& shard, ServerId server, Epoch epoch) {
  if (!shard.holds(server)) return;
  empty_copy(shard, server, epoch);
  if (covered(shard, [](ServerId) { return true; }, epoch)) return;
  shard.lost = true;
  if (!shard.has_earliest_writes()) give_up_old_copies(shard);
}

}  // namespace farheap::coordinator
