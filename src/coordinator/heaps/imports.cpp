#include "coordinator/heaps/imports.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/heaps/ownership.hpp"
#include "coordinator/state/spans.hpp"

namespace farheap::coordinator {

using protocol::Verdict;

namespace {

/// Whether no server has the only copy of any of it. One that has stopped with its disk counts.
bool is_on_two_servers(const Pool& pool, const Heap& heap, ShardIndex index) {
  const protocol::Shard& shard = heap.record.shards[index];
  const auto counts = [&](ServerId id) {
    const Server& server = pool.roster.at(id);
    return server.audible
               ? !doubts_copy(server, heap, index)
               : server.has_working_disk() && !server.given_up() && pool.now < server.awaited_until;
  };
  return std::ranges::all_of(servers_in(shard), [&](ServerId lost) {
    return covered(shard, [&](ServerId id) { return id != lost && counts(id); });
  });
}

}  // namespace

// An old store may have the unfinished name of a heap that has been finished since, and only the
// heap's servers can tell.
bool is_vouched_for(Pool& pool, const Heap& heap) {
  return pool.confirmed(heap) && std::ranges::any_of(heap.record.servers, [&](const auto& named) {
           const Server* server = pool.roster.find(named.server);
           return server != nullptr && server->up() && server->report_on(heap.id()) != nullptr;
         });
}

// Until servers hold the name, a leader that has lost etcd would take the heap for abandoned.
protocol::HeapReply await_servers_of_name(Pool& pool, const Heap& heap) {
  const Epoch named_in = pool.namings.try_emplace(heap.id(), heap.record.epoch).first->second;
  std::size_t up = 0;
  std::size_t told = 0;
  for (const protocol::ServerAddress& named : heap.record.servers) {
    const Server* server = pool.roster.find(named.server);
    if (server == nullptr || !server->up()) continue;
    ++up;
    const protocol::HeapReport* report = server->report_on(heap.id());
    if (report != nullptr && report->epoch >= named_in) ++told;
  }
  if (told < std::min<std::size_t>(up, 2))
    return {.verdict = Verdict::kRetry, .message = "the heap's servers have yet to hear its name"};
  pool.namings.erase(heap.id());
  return {};
}

protocol::HeapReply check_new_name(Pool& pool, const std::string& tenant, const std::string& name) {
  if (!valid_name(name)) {
    return {
        .verdict = Verdict::kInvalid,
        .message = fmt::format("a heap's name must have 1 to {} bytes and no control characters",
                               protocol::kMaxNameBytes)};
  }
  if (pool.catalog.named(tenant, name).empty()) return {};
  return {
      .verdict = Verdict::kInUse,
      .message = fmt::format(
          "tenant '{}' has a heap '{}' already; remove it, or choose another name", tenant, name)};
}

protocol::HeapReply name_unfinished_heap(Pool& pool, Heap& heap, const std::string& name) {
  if (heap.record.name == name) return await_servers_of_name(pool, heap);
  if (!protocol::is_unfinished_name(heap.record.name))
    return {.verdict = Verdict::kInvalid, .message = "the heap is not being imported"};
  if (std::string doubt = reason_to_doubt(pool, heap); !doubt.empty())
    return {.verdict = Verdict::kRetry, .message = std::move(doubt)};
  if (std::string doubt = reason_to_doubt_absence(pool, heap.record.tenant, name); !doubt.empty())
    return {.verdict = Verdict::kRetry, .message = std::move(doubt)};
  if (std::ranges::any_of(heap.record.shards, &protocol::Shard::lost))
    return {.verdict = Verdict::kRetry, .message = "the new heap has lost every copy of a shard"};
  protocol::HeapReply reply = check_new_name(pool, heap.record.tenant, name);
  if (reply.verdict != Verdict::kOk) return reply;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (!is_on_two_servers(pool, heap, index))
      return {.verdict = Verdict::kRetry, .message = std::string(protocol::kUnderRepair)};
  }
  pool.catalog.rename(heap, name);
  return await_servers_of_name(pool, heap);
}

bool remove_abandoned_imports(Pool& pool) {
  std::vector<Heap*> abandoned;
  for (const auto& [name, id] : pool.catalog.names()) {
    if (!protocol::is_unfinished_name(name.second)) continue;
    Heap& heap = *pool.catalog.find(id);
    if (!is_vouched_for(pool, heap)) continue;
    const OwnerState owner = contest_owner(pool, heap);
    // One that only its servers still see may be about to dial a new leader.
    const bool may_return = heap.owner_link == 0 && pool.catalog.owner_is_in_sight(heap);
    if (owner == OwnerState::kAbsent || (owner == OwnerState::kSilent && !may_return))
      abandoned.push_back(&heap);
  }
  for (Heap* heap : abandoned) pool.catalog.remove(*heap);
  return !abandoned.empty();
}

bool is_importing(const Pool& pool, const std::string& tenant) {
  const auto& names = pool.catalog.names();
  const auto first = names.lower_bound({tenant, std::string(protocol::kUnfinishedPrefix)});
  return first != names.end() && first->first.first == tenant &&
         protocol::is_unfinished_name(first->first.second);
}

}  // namespace farheap::coordinator
