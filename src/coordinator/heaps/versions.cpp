#include "coordinator/heaps/versions.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "coordinator/heaps/imports.hpp"
#include "coordinator/heaps/ownership.hpp"
#include "protocol/released_copy.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

using protocol::HeapReply;
using protocol::PublishedName;
using protocol::Verdict;

HeapReply not_yet(std::string reason) {
  return {.verdict = Verdict::kRetry, .message = std::move(reason)};
}

PublishedName name_of_version(const Heap& heap) {
  return PublishedName::in(heap.record.name).value_or(PublishedName{});
}

bool has_two_sound_members(const Pool& pool, const Heap& heap, ShardIndex index) {
  const protocol::Shard& shard = heap.record.shards[index];
  const auto is_sound = [&](const protocol::Member& member) {
    const Server& server = pool.roster.at(member.server);
    return member.complete() && server.audible && !doubts_copy(server, heap, index);
  };
  return !shard.lost && std::ranges::count_if(shard.members, is_sound) >= 2;
}

// A former member may hold a write that was never saved, and no owner will come to take that back.
// A released copy goes by itself unless its server is away, and then goes with the publication.
bool is_fit_to_publish(const Pool& pool, const Heap& heap, ShardIndex index) {
  const auto is_left_behind = [&](const protocol::OustedCopy& copy) {
    return protocol::is_released(copy) && !pool.roster.at(copy.server).up();
  };
  return has_two_sound_members(pool, heap, index) &&
         std::ranges::all_of(heap.record.shards[index].ousted, is_left_behind);
}

/// Returns whether the record names no former member.
bool drop_released_copies(Pool& pool, Heap& heap) {
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    protocol::Shard shard = heap.record.shards[index];
    shard.ousted.clear();
    pool.catalog.set_shard(heap, index, std::move(shard), "its heap is being published");
    if (!heap.record.shards[index].ousted.empty()) return false;
  }
  return true;
}

// The latest version may be among the heaps that etcd has lost. An orphan with a lower number than
// the current one's is not.
std::string reason_to_doubt_versions(Pool& pool, const std::string& tenant,
                                     const std::string& name) {
  if (!pool.standstill.empty()) return pool.standstill;
  const std::string prefix = PublishedName::prefix_of(name);
  const std::vector<Heap*> versions = versions_of(pool, tenant, name);
  for (const auto& [id, records] : pool.disputed.heaps()) {
    const HeapRecord& record = pool.disputed.newest(id);
    if (record.tenant != tenant || !record.name.starts_with(prefix) ||
        (!versions.empty() && record.name < versions.back()->record.name)) {
      continue;
    }
    return pool.catalog.find(id) != nullptr ? DisputedHeaps::reason_for_fork(id)
                                            : DisputedHeaps::reason_for_orphan(id);
  }
  if (std::string doubt = reason_to_doubt_names(pool); !doubt.empty()) return doubt;
  return versions.empty() ? reason_to_suspect_refused_servers(pool) : "";
}

HeapReply check_publication(Pool& pool, const Heap& heap, const protocol::PublishHeap& request) {
  if (!valid_name(request.name)) return check_new_name(pool, heap.record.tenant, request.name);
  if (std::string doubt = reason_to_doubt(pool, heap); !doubt.empty()) return not_yet(doubt);
  if (std::string doubt = reason_to_doubt_versions(pool, heap.record.tenant, request.name);
      !doubt.empty()) {
    return not_yet(doubt);
  }
  if (request.owner.token == 0 || request.owner.token != heap.record.owner_token)
    return {.verdict = Verdict::kFenced, .message = "the heap has been closed or taken over"};
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (!is_fit_to_publish(pool, heap, index))
      return not_yet(fmt::format("shard {} is under repair", index));
  }
  return {};
}

void make_next_version(Pool& pool, Heap& heap, const std::string& name, std::uint32_t width) {
  FARHEAP_CHECK(!protocol::is_published(heap.record));
  const std::vector<Heap*> earlier = versions_of(pool, heap.record.tenant, name);
  const std::uint64_t current = earlier.empty() ? 0 : name_of_version(*earlier.back()).version;
  const std::uint64_t removed = pool.catalog.last_removed_version(heap.record.tenant, name);
  const PublishedName next{name, std::max({current, removed, pool.versions_after}) + 1};
  pool.actions.events.push_back(
      fmt::format("heap {} is published as '{}'", hex_id(heap.id()), next.shown()));
  pool.catalog.rename(heap, next.stored());
  HeapRecord& record = pool.catalog.edit(heap);
  if (width == 0 && !earlier.empty()) width = protocol::published_width(earlier.back()->record);
  protocol::set_published_width(record, width);
  ++record.owner_epoch;
  record.owner_token = 0;
  heap.owner_link = 0;
  heap.complaints.clear();
  pool.readers.note_new(heap.id());
}

HeapReply publish_heap(Pool& pool, const std::string& tenant,
                       const protocol::PublishHeap& request) {
  Heap* const heap = pool.catalog.find(request.owner.heap);
  const bool is_repeat = heap != nullptr && heap->record.tenant == tenant &&
                         heap->record.name.starts_with(PublishedName::prefix_of(request.name)) &&
                         heap->record.owner_epoch == request.owner.owner_epoch + 1;
  if (!is_repeat) {
    HeapReply reply = check_owner(pool, tenant, request.owner);
    if (heap == nullptr || reply.verdict != Verdict::kOk) return reply;
    reply = check_publication(pool, *heap, request);
    if (reply.verdict != Verdict::kOk) return reply;
    if (!drop_released_copies(pool, *heap)) return not_yet("a shard is under repair");
    make_next_version(pool, *heap, request.name, request.read_width);
  }
  HeapReply reply = await_servers_of_name(pool, *heap);
  if (reply.verdict == Verdict::kOk) reply.record = heap->record;
  return reply;
}

HeapReply find_current_version(Pool& pool, const std::string& tenant,
                               const protocol::OpenPublished& request) {
  if (!valid_name(request.name)) return check_new_name(pool, tenant, request.name);
  if (std::string doubt = reason_to_doubt_versions(pool, tenant, request.name); !doubt.empty())
    return not_yet(doubt);
  const std::vector<Heap*> versions = versions_of(pool, tenant, request.name);
  if (versions.empty()) {
    return {
        .verdict = Verdict::kNotFound,
        .message = fmt::format("tenant '{}' has published no heap as '{}'", tenant, request.name)};
  }
  const Heap& heap = *versions.back();
  if (heap.id() == request.other_than)
    return {.verdict = Verdict::kInUse, .message = "no other version is current"};
  if (std::string doubt = reason_to_doubt(pool, heap); !doubt.empty()) return not_yet(doubt);
  if (protocol::is_sealed(heap.record)) {
    return {.verdict = Verdict::kInvalid,
            .message = fmt::format(
                "heap '{}' is sealed, since a part of it may be lost; publish another version",
                protocol::shown_name(heap.record))};
  }
  if (!pool.readers.has_place(heap.id(), request.reader.token, pool.policy.most_readers)) {
    return {
        .verdict = Verdict::kPoolFull,
        .message = fmt::format("heap '{}' cannot have more readers: the leader takes {} for each "
                               "version, and {} in all, by its limit on open files",
                               protocol::shown_name(heap.record), pool.policy.most_readers / 2,
                               pool.policy.most_readers)};
  }
  return {.record = heap.record};
}

// An earlier version may be all that is left, until the current one is sure to last.
bool can_replace_earlier_versions(Pool& pool, const Heap& heap) {
  if (!heap.published || !protocol::is_published(*heap.published) || !is_vouched_for(pool, heap) ||
      protocol::is_sealed(heap.record)) {
    return false;
  }
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (!has_two_sound_members(pool, heap, index)) return false;
  }
  return true;
}

}  // namespace

std::vector<Heap*> versions_of(Pool& pool, const std::string& tenant, std::string_view name) {
  const std::string prefix = PublishedName::prefix_of(name);
  const auto& names = pool.catalog.names();
  std::vector<Heap*> versions;
  for (auto at = names.lower_bound({tenant, prefix});
       at != names.end() && at->first.first == tenant && at->first.second.starts_with(prefix);
       ++at) {
    versions.push_back(pool.catalog.find(at->second));
  }
  // Two share a number only after a forced recovery, and every leader must pick the same.
  std::ranges::sort(versions, [](const Heap* one, const Heap* other) {
    return one->record.name != other->record.name ? one->record.name < other->record.name
                                                  : one->id() < other->id();
  });
  return versions;
}

std::vector<Heap*> heaps_shown_as(Pool& pool, const std::string& tenant, const std::string& name) {
  std::vector<Heap*> heaps = pool.catalog.named(tenant, name);
  if (const auto version = PublishedName::parse(name)) {
    for (Heap* heap : pool.catalog.named(tenant, version->stored())) heaps.push_back(heap);
  }
  return heaps;
}

void serve_versions(Pool& pool, LinkId link, const std::string& tenant,
                    const protocol::PublishHeap& request) {
  if (follows_lost_record(pool, tenant, request.owner))
    return fence_lost_owner(pool, link, tenant, request.owner, request.request);
  HeapReply reply = publish_heap(pool, tenant, request);
  reply.request = request.request;
  if (reply.verdict != Verdict::kOk) return pool.actions.send(link, std::move(reply));
  pool.catalog.when_stored([&pool, link, reply] { pool.actions.send(link, reply); });
}

void serve_versions(Pool& pool, LinkId link, const std::string& tenant,
                    const protocol::OpenPublished& request) {
  HeapReply reply = find_current_version(pool, tenant, request);
  reply.request = request.request;
  if (!reply.record) return send_refusal(pool, link, std::move(reply));
  pool.readers.renew(reply.record->heap, request.reader, pool.now);
  // A leader that has been deposed may not know it, and could miss a later version.
  pool.catalog.when_still_leading([&pool, link, id = request.request, of = reply.record->heap] {
    const Heap* heap = pool.catalog.find(of);
    const bool stands = heap != nullptr && heap->published && !heap->record.removed &&
                        protocol::is_published(*heap->published);
    pool.actions.send(link, stands ? HeapReply{.request = id, .record = heap->published}
                                   : HeapReply{id, Verdict::kRetry, "the heap is changing"});
  });
}

void serve_versions(Pool& pool, LinkId link, const std::string& tenant,
                    const protocol::RenewLease& request) {
  const Heap* heap = pool.catalog.find(request.heap);
  HeapReply reply{.request = request.request};
  // Another tenant's heap looks just like one that does not exist.
  if (heap == nullptr || heap->record.tenant != tenant || !heap->published ||
      !protocol::is_published(*heap->published)) {
    reply = {request.request, Verdict::kRetry, "the coordinator has no record of this heap yet"};
  } else if (heap->published->removed) {
    reply = {request.request, Verdict::kFenced, "the version has been removed"};
  } else if (request.is_leaving) {
    pool.readers.end(request.heap, request.reader.token);
  } else {
    pool.readers.renew(request.heap, request.reader, pool.now);
    if (heap->published->epoch > request.record_epoch) reply.record = heap->published;
  }
  pool.actions.send(link, std::move(reply));
}

bool remove_unread_versions(Pool& pool) {
  std::vector<Heap*> unread;
  for (const auto& [name, id] : pool.catalog.names()) {
    if (!name.second.starts_with(protocol::kPublishedPrefix) || !pool.readers.of(id).empty() ||
        !pool.readers.knows_all(id, protocol::RenewLease::kLeaseTime)) {
      continue;
    }
    Heap& heap = *pool.catalog.find(id);
    const PublishedName own = name_of_version(heap);
    const std::vector<Heap*> versions = versions_of(pool, name.first, own.name);
    if (!versions.empty() && own.version < name_of_version(*versions.back()).version &&
        pool.confirmed(heap) && can_replace_earlier_versions(pool, *versions.back())) {
      unread.push_back(&heap);
    }
  }
  for (Heap* heap : unread) {
    pool.actions.events.push_back(fmt::format("'{}' is removed, as it is old and has no readers",
                                              protocol::shown_name(heap->record)));
    pool.readers.forget(heap->id());
    pool.catalog.remove(*heap);
  }
  return !unread.empty();
}

}  // namespace farheap::coordinator
