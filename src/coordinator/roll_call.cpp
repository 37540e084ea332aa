#include "coordinator/roll_call.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace farheap::coordinator {
namespace {

constexpr Duration kRollInterval = std::chrono::milliseconds(250);
/// A roll grows with the pool, so giving it to every server would cost the square of its size.
constexpr std::size_t kRollKeepers = 16;
/// After a rollback the number leaps past any that a silent server may still keep.
constexpr std::uint64_t kRollLeap = std::uint64_t{1} << 20;
constexpr std::size_t kMostServersNamed = 8;

std::vector<ServerId> possible_holders(Roster& roster) {
  std::vector<ServerId> holders;
  for (const auto& [id, server] : roster.servers()) {
    if (server.up() || server.assigned.copies > 0) holders.push_back(id);
  }
  return holders;
}

/// Whether the server has spoken in this term, and holds no record that the catalog lacks.
bool accounted_for(Pool& pool, const Server& server) {
  return server.reported && server.heard_at > pool.elected_at &&
         std::ranges::all_of(server.heaps, [&](const auto& entry) {
           const Heap* heap = pool.catalog.find(entry.first);
           return heap != nullptr && !contradicts(server, heap->record);
         });
}

bool has_every_record(Catalog& catalog, const protocol::Roll& roll) {
  return std::ranges::all_of(roll.heaps, [&](const auto& entry) {
    const Heap* heap = catalog.find(entry.first);
    return heap != nullptr && heap->record.epoch >= entry.second;
  });
}

/// Strikes off the servers that have answered. Returns whether the rest could hide a record.
bool call_roll(Pool& pool, const protocol::Roll& roll) {
  std::erase_if(pool.awaited, [&](const auto& entry) {
    // This keeps it in the status, and lets an operator forget it.
    pool.roster.mention({entry.first, entry.second}, pool.now);
    Server& server = pool.roster.at(entry.first);
    // Its successor may have been silent when it was first mentioned.
    if (server.link == 0 && !server.superseded) {
      server.superseded = pool.roster.hears_at(entry.second);
    }
    return accounted_for(pool, server);
  });
  // The dead will never answer, so they need an operator only if something is missing.
  const bool all_dead = std::ranges::all_of(pool.awaited, [&](const auto& entry) {
    return pool.roster.at(entry.first).liveness == Liveness::kGone;
  });
  if (all_dead && has_every_record(pool.catalog, roll)) return false;
  // Two servers hold each record, but the other may be one that was forgotten.
  return pool.awaited.size() >= (pool.forgot_awaited ? 1U : 2U);
}

}  // namespace

void RollCall::begin_term(Pool& pool, std::uint64_t term, std::uint64_t stored) {
  term_ = {.id = term, .found = stored, .number = stored, .raised_at = pool.now};
  look_for_rollback(pool);
}

void RollCall::remember(protocol::Roll roll, Pool* pool) {
  if (roll.number <= newest_.number) return;
  newest_ = std::move(roll);
  if (pool != nullptr) look_for_rollback(*pool);
}

void RollCall::look_for_rollback(Pool& pool) {
  if (newest_.term == term_.id || newest_.number <= term_.found) return;
  term_.found = newest_.number;
  term_.waiting = true;
  term_.roll_due = false;
  pool.awaited.clear();
  for (const auto& named : newest_.servers) pool.awaited[named.server] = named.address;
  pool.actions.events.push_back(
      fmt::format("etcd has gone back: checking it against {} servers", pool.awaited.size()));
}

void RollCall::tick(Pool& pool, std::uint64_t stored) {
  if (term_.waiting) {
    if (call_roll(pool, newest_)) return;
    pool.awaited.clear();
    pool.forgot_awaited = term_.waiting = false;
    pool.actions.events.emplace_back("etcd has caught up with the servers");
    term_.number = std::max(term_.number, term_.found) + kRollLeap;
    term_.roll_due = true;
    return;
  }
  if (term_.roll_due && stored == term_.number) send_roll(pool);
  // A new leader first gives the servers time to hand in the rolls that they have.
  if (!term_.roll_due && pool.now - pool.elected_at >= 2 * kRollInterval) look_for_changes(pool);
}

void RollCall::look_for_changes(Pool& pool) {
  std::vector<ServerId> servers = possible_holders(pool.roster);
  const bool records_due =
      pool.catalog.changes_stored() != term_.changes && pool.now - term_.raised_at >= kRollInterval;
  if (!records_due && servers == term_.servers) return;
  term_.raised_at = pool.now;
  term_.servers = std::move(servers);
  term_.changes = pool.catalog.changes_stored();
  ++term_.number;
  term_.roll_due = true;
}

void RollCall::send_roll(Pool& pool) {
  term_.roll_due = false;
  newest_ = {.term = term_.id, .number = term_.number};
  for (const ServerId id : possible_holders(pool.roster)) {
    newest_.servers.push_back({id, pool.roster.at(id).about.address});
  }
  for (const auto& [name, id] : pool.catalog.names()) {
    if (const auto& stored = pool.catalog.find(id)->published) newest_.heaps[id] = stored->epoch;
  }
  std::size_t keepers = 0;
  for (const auto& [id, server] : pool.roster.servers()) {
    if (server.audible && keepers++ < kRollKeepers) pool.actions.send(server.link, newest_);
  }
}

std::string describe_wait(const Pool& pool) {
  std::string names;
  std::size_t count = 0;
  for (const auto& [id, address] : pool.awaited) {
    if (count++ == kMostServersNamed) break;
    names += fmt::format("{}{} at {}", names.empty() ? "" : ", ", hex_id(id), address);
  }
  if (count > kMostServersNamed) {
    names += fmt::format(" and {} more", pool.awaited.size() - kMostServersNamed);
  }
  return fmt::format(
      "etcd has gone back, and servers that may hold newer records have not reported: {}; bring "
      "them back, or give up what they hold with `farheap server forget ID`",
      names);
}

}  // namespace farheap::coordinator
