#include "coordinator/repair/restarts.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "coordinator/recovery/recovery.hpp"
#include "coordinator/repair/kept_copies.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

constexpr Duration kBriefingRepeatedAfter = std::chrono::seconds(1);
/// A server that was heard for longer than this after another fell silent did not fail with it.
constexpr Duration kPowerFailsWithin = std::chrono::seconds(10);
/// By then an old disk's copy has heard from every sound one that a waiver has passed.
constexpr Duration kSealedAfter = std::chrono::seconds(2);

bool is_at_hand(const Server& server, const Heap& heap, ShardIndex index) {
  return server.audible && !lacks_copy(server, heap, index);
}

/// For a shard that awaits a check: whether each copy that is yet to pass is old, or seems behind.
bool rests_on_old_disks(Pool& pool, const Heap& heap, ShardIndex index) {
  return std::ranges::all_of(servers_in(heap.record.shards[index]), [&](ServerId id) {
    const Server& holder = pool.roster.at(id);
    return !is_at_hand(holder, heap, index) || !doubts_copy(holder, heap, index) ||
           holder.latest.heaps_from_old_disk.contains(heap.id()) ||
           holder.copy_report(heap.id(), index).is_behind;
  });
}

void seal_if_old(Pool& pool, Heap& heap, ShardIndex index) {
  if (protocol::is_sealed(heap.record) || !rests_on_old_disks(pool, heap, index)) {
    heap.waivers_for_old_disks.erase(index);
  } else if (heap.waivers_for_old_disks[index].extend(pool.now) >= kSealedAfter) {
    protocol::seal(pool.catalog.edit(heap));
    pool.actions.events.push_back(fmt::format(
        "heap {} is sealed, since only an old disk has its shard {}", hex_id(heap.id()), index));
  }
}

}  // namespace

void Restarts::tick() {
  std::erase_if(briefed_, [this](const auto& entry) {
    const Server* server = pool_.roster.find(entry.first);
    return server == nullptr || server->link != entry.second.link;
  });
  pool_.sync_counts.update(pool_.roster);
  if (!pool_.standstill.empty()) return;
  pool_.sync_counts.forget_departed(pool_.roster);
  for (auto& [id, server] : pool_.roster.servers()) {
    if (!server.restarting || !server.audible || !server.reported) continue;
    if (const auto briefed = briefed_.find(id); briefed == briefed_.end()) {
      brief(server);
    } else if (pool_.now >= briefed->second.repeat_at) {
      send_briefing(server);
    }
  }
}

void Restarts::brief(Server& server) {
  std::map<HeapId, std::uint32_t> heaps = server.assigned.copies_by_heap;
  // The copies of a frozen heap are checked when it thaws.
  std::erase_if(heaps, [&](const auto& entry) { return pool_.frozen.contains(entry.first); });
  for (const auto& [id, copies] : heaps) {
    if (!pool_.confirmed(*pool_.catalog.find(id))) return;
  }
  for (const auto& [id, copies] : heaps) {
    Heap& heap = *pool_.catalog.find(id);
    for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
      if (heap.record.shards[index].holds(server.id())) pool_.catalog.end_epoch(heap, index);
    }
  }
  // A restart ends a drain, as it does without a disk. That this is stored shows that the leader
  // has not been deposed, even if the server holds nothing.
  pool_.catalog.store_draining(server, false);
  server.assigned.let_go = false;
  briefed_[server.id()] = {server.link};
  pool_.briefed_runs.note_briefing(server);
  pool_.catalog.when_stored([this, id = server.id(), link = server.link] {
    const Server* same = pool_.roster.find(id);
    if (same != nullptr && same->link == link) send_briefing(*same);
  });
}

void Restarts::send_briefing(const Server& server) {
  protocol::Briefing briefing{.sync_count = pool_.sync_counts.of(server.id())};
  for (const auto& [id, copies] : server.assigned.copies_by_heap) {
    const Heap& heap = *pool_.catalog.find(id);
    const std::optional<HeapRecord>& record = heap.published;
    if (!record || record->address_of(server.id()) == nullptr || pool_.frozen.contains(id) ||
        record->epoch < heap.servers_resume_at) {
      continue;
    }
    reconcile(pool_, server, id);
    briefing.heaps[id] = record->epoch;
  }
  pool_.actions.send(server.link, std::move(briefing));
  briefed_.at(server.id()).repeat_at = pool_.now + kBriefingRepeatedAfter;
}

bool is_probably_loading(const Pool& pool, const Server& absent) {
  if (!absent.has_disk() || absent.up() || absent.forgotten || absent.superseded) return false;
  std::size_t restarted = 0;
  Instant until;
  for (const auto& [id, server] : pool.roster.servers()) {
    if (!server.audible || server.returned_at <= absent.last_heartbeat_at() ||
        absent.last_heartbeat_at() > server.left_at + kPowerFailsWithin) {
      continue;
    }
    ++restarted;
    until = std::max(until, server.others_expected_until);
  }
  return pool.now < until && 2 * restarted >= pool.roster.audible_count();
}

bool awaits_load(const Server& server, const Heap& heap, ShardIndex index) {
  return may_load_copy(server, heap, index) && !server.given_up() &&
         heap.record.shards[index].has_earliest_writes() &&
         !heap.abandoned_copies.contains({index, server.id()});
}

void abandon_unloaded_copies(Pool& pool, Heap& heap) {
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const ShardFacts facts(pool, heap, index);
    ShardPlan unchanged(facts);
    if (!KeptCopies(facts, unchanged).is_lost_without_unloaded()) continue;
    for (const ServerId id : servers_in(facts.shard())) {
      if (awaits_load(pool.roster.at(id), heap, index)) heap.abandoned_copies.emplace(index, id);
    }
  }
}

bool awaits_check(Pool& pool, const Heap& heap, ShardIndex index) {
  const protocol::Shard& shard = heap.record.shards[index];
  const auto is_held = [&](ServerId id) { return is_at_hand(pool.roster.at(id), heap, index); };
  const auto has_passed = [&](ServerId id) {
    return is_held(id) && !doubts_copy(pool.roster.at(id), heap, index);
  };
  const Epoch unused = heap.next_epoch();
  return !covered(shard, has_passed, unused) && covered(shard, is_held, unused);
}

void waive_check(Pool& pool, Heap& heap, ShardIndex index) {
  seal_if_old(pool, heap, index);
  protocol::Shard shard = heap.record.shards[index];
  // Should one return with writes that the others lack, the copies would differ for good.
  for (const ServerId id : servers_in(shard)) {
    const Server& holder = pool.roster.at(id);
    if (is_at_hand(holder, heap, index) || earliest_held(shard, id) >= shard.epoch) continue;
    empty_copy(shard, id, heap.next_epoch());
    pool.actions.events.push_back(
        fmt::format("an operator has given up the copy of shard {} of heap {} on server {}", index,
                    hex_id(heap.id()), hex_id(id)));
  }
  pool.catalog.set_shard(heap, index, shard, "its check is waived", Authority::kOperator);
  pool.catalog.when_stored([&pool, holders = servers_in(shard),
                            waiver = protocol::WaiveCheck{heap.id(), index, shard.epoch}] {
    for (const ServerId id : holders) {
      const Server* holder = pool.roster.find(id);
      if (holder != nullptr && holder->copy_report(waiver.heap, waiver.shard).is_unchecked) {
        pool.actions.send(holder->link, waiver);
      }
    }
  });
}

}  // namespace farheap::coordinator
