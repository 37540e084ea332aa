#include "coordinator/heaps/clones.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "coordinator/heaps/imports.hpp"
#include "coordinator/heaps/ownership.hpp"
#include "coordinator/heaps/versions.hpp"
#include "coordinator/placement/space.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::coordinator {
namespace {

using protocol::HeapReply;
using protocol::Verdict;

/// Another tenant's heap looks just like one that does not exist.
Heap* tenants_heap(Pool& pool, const std::string& tenant, HeapId id) {
  Heap* heap = pool.catalog.find(id);
  return heap != nullptr && heap->record.tenant == tenant && !heap->record.removed ? heap : nullptr;
}

std::uint64_t bytes_of_two_copies(const Pool& pool, const Heap& heap) {
  std::uint64_t bytes = 0;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index)
    bytes += 2 * pool.shard_bytes(heap, index);
  return bytes;
}

// A clone that cannot fit would first take all the room that the tenant's programs have left.
HeapReply check_room_for_clone(Pool& pool, const Heap& original) {
  const std::string& tenant = original.record.tenant;
  std::uint64_t in_pool = 0;
  std::uint64_t of_tenant = 0;
  for (const auto& [name, id] : pool.catalog.names()) {
    const std::uint64_t bytes = bytes_of_two_copies(pool, *pool.catalog.find(id));
    in_pool += bytes;
    if (name.first == tenant) of_tenant += bytes;
  }
  const std::uint64_t needed = bytes_of_two_copies(pool, original);
  const auto refuse = [&](std::string_view whose, std::uint64_t room, std::string_view advice) {
    return HeapReply{
        .verdict = Verdict::kPoolFull,
        .message = fmt::format("a clone of heap '{}' needs {}, and {} has {} left; {}, "
                               "or export the heap, which needs no room",
                               protocol::shown_name(original.record), format_bytes(needed), whose,
                               format_bytes(room), advice)};
  };
  const auto quota = pool.catalog.quotas().find(tenant);
  if (quota != pool.catalog.quotas().end() && needed > excess(quota->second, of_tenant)) {
    return refuse(fmt::format("the quota of tenant '{}'", tenant), excess(quota->second, of_tenant),
                  "raise the quota");
  }
  const std::uint64_t room = excess(measure_space(pool).limit_bytes(), in_pool);
  return needed > room ? refuse("the pool", room, "add a server") : HeapReply{};
}

HeapReply look_up(Pool& pool, const std::string& tenant, const protocol::FindHeap& request) {
  if (!pool.standstill.empty()) return {.verdict = Verdict::kRetry, .message = pool.standstill};
  std::vector<Heap*> heaps;
  if (request.heap == 0) heaps = heaps_shown_as(pool, tenant, request.name);
  if (Heap* heap = tenants_heap(pool, tenant, request.heap)) heaps.push_back(heap);
  // Sizes, too, are unknown until the servers have reported.
  if (heaps.empty() || request.clone_name) {
    if (std::string doubt = reason_to_doubt_absence(
            pool, tenant, heaps.empty() ? request.name : *request.clone_name);
        !doubt.empty())
      return {.verdict = Verdict::kRetry, .message = std::move(doubt)};
  }
  if (heaps.size() != 1) {
    return {.verdict = heaps.empty() ? Verdict::kNotFound : Verdict::kInvalid,
            .message = fmt::format("tenant '{}' has {} heap named '{}'", tenant,
                                   heaps.empty() ? "no" : "more than one", request.name)};
  }
  const Heap& heap = *heaps.front();
  if (std::string doubt = reason_to_doubt(pool, heap); !doubt.empty())
    return {.verdict = Verdict::kRetry, .message = std::move(doubt)};
  if (protocol::is_unfinished_name(heap.record.name)) {
    return {.verdict = Verdict::kInvalid,
            .message = "the heap is unfinished; wait for the import or clone that is filling it"};
  }
  HeapReply reply;
  if (request.clone_name) reply = check_new_name(pool, tenant, *request.clone_name);
  if (request.clone_name && reply.verdict == Verdict::kOk) reply = check_room_for_clone(pool, heap);
  if (reply.verdict == Verdict::kOk) reply.record = heap.record;
  return reply;
}

}  // namespace

void serve_reader(Pool& pool, LinkId link, const std::string& tenant,
                  const protocol::FindHeap& request) {
  HeapReply reply = look_up(pool, tenant, request);
  reply.request = request.request;
  if (!reply.record) return send_refusal(pool, link, std::move(reply));
  pool.catalog.find(reply.record->heap)->snapshots.note_taking(link, pool.now);
  // A leader that has been deposed may not know it, and could miss a change of members.
  pool.catalog.when_still_leading([&pool, link, id = request.request, of = reply.record->heap] {
    const Heap* heap = pool.catalog.find(of);
    const bool stands = heap != nullptr && heap->published && !heap->published->removed;
    pool.actions.send(link, stands ? HeapReply{.request = id, .record = heap->published}
                                   : HeapReply{id, Verdict::kRetry, "the heap is changing"});
  });
}

void serve_reader(Pool& pool, LinkId link, const std::string& tenant,
                  const protocol::NameHeap& request) {
  // The caller asks until servers hold the name, by when a program may have taken the heap over.
  Heap* heap = tenants_heap(pool, tenant, request.owner.heap);
  const bool is_named = heap != nullptr && heap->record.name == request.name;
  HeapReply reply = is_named ? HeapReply{} : check_owner(pool, tenant, request.owner);
  if (reply.verdict == Verdict::kOk) reply = name_unfinished_heap(pool, *heap, request.name);
  reply.request = request.request;
  if (reply.verdict != Verdict::kOk) return pool.actions.send(link, std::move(reply));
  pool.catalog.when_stored([&pool, link, reply] { pool.actions.send(link, reply); });
}

void serve_reader(Pool& pool, LinkId link, const std::string& tenant,
                  const protocol::StillReading& request) {
  if (Heap* heap = tenants_heap(pool, tenant, request.heap))
    heap->snapshots.note_reading(link, request.holders, heap->record, pool.now);
  pool.actions.send(link, HeapReply{.request = request.request});
}

}  // namespace farheap::coordinator
