#include "coordinator/heaps/ownership.hpp"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/units.hpp"
#include "coordinator/heaps/imports.hpp"
#include "coordinator/placement/placement.hpp"
#include "coordinator/placement/space.hpp"
#include "protocol/owner_label.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

using protocol::HeapReply;
using protocol::Verdict;

constexpr Duration kDeposedOwnerPatience = std::chrono::seconds(1);
constexpr std::size_t kDeposedOwnersKept = 64;
constexpr Duration kTimeToHeedNotices = std::chrono::milliseconds(250);

HeapReply refusal(Verdict verdict, std::string message) {
  return {.verdict = verdict, .message = std::move(message)};
}

/// A quota counts only objects and credit, but servers hold memory for each heap too.
HeapReply check_heap_count(Pool& pool, const std::string& tenant) {
  constexpr std::uint64_t kHeapsInAnyQuota = 16;
  const auto quota = pool.catalog.quotas().find(tenant);
  if (quota == pool.catalog.quotas().end()) return {};
  const auto& names = pool.catalog.names();
  const std::uint64_t most = kHeapsInAnyQuota + (quota->second / kMiB);
  const auto is_tenants = [&](const auto& named) { return named.first.first == tenant; };
  if (names.size() < most || std::cmp_less(std::ranges::count_if(names, is_tenants), most))
    return {};
  return refusal(Verdict::kPoolFull,
                 fmt::format("tenant '{}' has all {} heaps that its quota allows; remove some, or "
                             "raise the quota by 1 MiB for each",
                             tenant, most));
}

HeapReply check_creation(Pool& pool, const std::string& tenant, const protocol::OpenHeap& request) {
  if (std::string doubt = reason_to_doubt_absence(pool, tenant, request.name); !doubt.empty()) {
    return refusal(Verdict::kRetry, std::move(doubt));
  }
  if (!request.create) {
    return refusal(Verdict::kNotFound,
                   fmt::format("tenant '{}' has no heap named '{}'", tenant, request.name));
  }
  const auto takers = std::ranges::count_if(
      pool.roster.servers(), [](const auto& entry) { return entry.second.takes_shards(); });
  if (takers < 2) {
    const bool has_old_disks = std::ranges::any_of(pool.roster.servers(), [](const auto& entry) {
      return entry.second.has_only_old_copies();
    });
    return refusal(Verdict::kRetry,
                   fmt::format("a new heap needs two servers, and the pool has {}{}", takers,
                               has_old_disks ? " besides those with old disks; mount the right "
                                               "disks, or run `farheap heap accept-loss`"
                                             : ""));
  }
  if (!pool.has_witnesses) return refusal(Verdict::kRetry, "the pool's first servers are joining");
  if (is_overrun_by_overhead(pool.roster)) {
    return refusal(Verdict::kPoolFull,
                   "the pool is past its limit, and has no room for another heap; free some "
                   "objects, close or remove some heaps, or add a server");
  }
  return check_heap_count(pool, tenant);
}

// It names the owner, so that an opener on the same machine can look for it.
HeapReply naming_owner(const Heap& heap, HeapReply reply) {
  reply.owner_token = heap.record.owner_token;
  reply.owner_site = protocol::owner_site(heap.record);
  return reply;
}

HeapReply refusal_for_silent_owner(const Heap& heap) {
  return naming_owner(
      heap,
      refusal(Verdict::kInUse,
              fmt::format(
                  "heap '{0}' is open in {1}, which is silent, and may be paused or cut off with "
                  "writes that it has not saved; resume or end that process, or if its machine is "
                  "dead, run `farheap heap release {0} --tenant {2}`; a service can set "
                  "HeapOptions::replace_silent_owner_after instead",
                  heap.record.name, protocol::owner_name(heap.record), heap.record.tenant)));
}

bool has_outwaited_owner(const Pool& pool, const Heap& heap, const protocol::OpenHeap& request) {
  const Duration silence = heap.silence.length(pool.now);
  return request.replace_after_ms && silence >= pool.policy.owner_timeout &&
         std::cmp_greater_equal(silence / std::chrono::milliseconds(1), *request.replace_after_ms);
}

HeapReply check_takeover(Pool& pool, Heap& heap, const protocol::OpenHeap& request) {
  if (protocol::is_sealed(heap.record)) {
    return refusal(Verdict::kInvalid,
                   fmt::format("heap '{0}' is sealed, since it may have lost some of its saved "
                               "writes; `farheap heap clone {0} NEW_NAME` gives what "
                               "is left",
                               request.name));
  }
  if (heap.record.owner_token == request.token) return {};
  // Were its repeats to take the heap back, two takeovers would depose each other for ever.
  if (request.take_over && std::ranges::count(heap.deposed_tokens, request.token) > 0) {
    return refusal(Verdict::kFenced,
                   fmt::format("heap '{}' was taken over by {} while it was opening", request.name,
                               protocol::owner_name(heap.record)));
  }
  if (std::string doubt = reason_to_keep_owner(pool, heap); !doubt.empty()) {
    return refusal(Verdict::kRetry, std::move(doubt));
  }
  switch (request.take_over ? OwnerState::kAbsent
                            : contest_owner(pool, heap, request.ended_owner)) {
    case OwnerState::kAbsent:
      return {};
    case OwnerState::kSilent:
      if (!request.replace_after_ms) return refusal_for_silent_owner(heap);
      break;
    case OwnerState::kAnswering:
      return refusal(Verdict::kInUse,
                     fmt::format("heap '{}' is open in {}; close it there, or ask to take it over",
                                 request.name, protocol::owner_name(heap.record)));
    case OwnerState::kNotYetKnown:
      break;
  }
  if (has_outwaited_owner(pool, heap, request)) return {};
  return naming_owner(heap, HeapReply::asking_owner());
}

HeapReply check_open(Pool& pool, const std::string& tenant, const protocol::OpenHeap& request) {
  if (!(valid_name(request.name) || protocol::is_unfinished_name(request.name)) ||
      request.token == 0) {
    return refusal(Verdict::kInvalid,
                   fmt::format("a heap's name must have 1 to {} bytes and no control characters",
                               protocol::kMaxNameBytes));
  }
  if (!pool.standstill.empty()) return refusal(Verdict::kRetry, pool.standstill);
  const std::vector<Heap*> heaps = pool.catalog.named(tenant, request.name);
  if (heaps.size() > 1) {
    return refusal(Verdict::kInvalid,
                   fmt::format("several heaps are named '{}' since etcd lost its data; remove all "
                               "but one with `farheap heap remove`",
                               request.name));
  }
  return heaps.empty() ? check_creation(pool, tenant, request)
                       : check_takeover(pool, *heaps.front(), request);
}

void make_owner(Pool& pool, Heap& heap, const protocol::OpenHeap& request) {
  FARHEAP_CHECK(!protocol::is_sealed(heap.record) && !protocol::is_published(heap.record));
  if (is_frozen_for_owner(pool, heap)) thaw_heap(pool, heap);
  HeapRecord& record = pool.catalog.edit(heap);
  const Epoch kept_since = protocol::kept_since(record);
  if (heap.owner_link_epoch == record.owner_epoch) heap.deposed_told_at.reset();
  ++record.owner_epoch;
  std::vector<std::uint64_t>& deposed = heap.deposed_tokens;
  if (deposed.size() == kDeposedOwnersKept) deposed.erase(deposed.begin());
  deposed.push_back(record.owner_token);
  record.owner_token = request.token;
  protocol::OpenHeap with_width = request;
  if (request.read_width == 0) with_width.read_width = protocol::asked_read_width(record);
  const std::string label = protocol::label_for(with_width);
  record.owner_label = valid_name(label) ? label : protocol::keepers_label("an unnamed process");
  protocol::set_kept_since(record, kept_since);
  protocol::set_has_lifeline(record, false);
  heap.contest = heap.answers = heap.silence = heap.handover_notices = heap.handing_over =
      heap.refusals = {};
  heap.complaints.clear();
}

// A deposed owner is sent the new record, stops answering from its own memory, and then hangs up.
bool awaits_deposed_owner(Pool& pool, Heap& heap, LinkId taker) {
  if (heap.owner_link == 0 || heap.owner_link == taker) return false;
  if (!heap.published || heap.published->owner_epoch != heap.record.owner_epoch) return true;
  if (!heap.deposed_told_at) heap.deposed_told_at = pool.now;
  return pool.now < *heap.deposed_told_at + kDeposedOwnerPatience;
}

// The owner must not let go unless the store can still take the next one, and that still asks.
void send_handover_notice(Pool& pool, const Heap& heap, LinkId asker) {
  if (!pool.waiting_handovers.emplace(asker, heap.id()).second) return;
  pool.catalog.when_still_leading([&pool, asker, id = heap.id()] {
    Heap* const asked = pool.catalog.find(id);
    if (pool.waiting_handovers.erase({asker, id}) == 0 || asked == nullptr) return;
    if (!asked->handover_requests.active(pool.now) || asked->owner_link == 0) return;
    pool.actions.send(asked->owner_link, protocol::HandoverNotice{});
    asked->handover_notices.extend(pool.now);
  });
}

bool ignores_handover(const Pool& pool, const Heap& heap) {
  return !heap.handing_over.active(pool.now) &&
         (heap.handover_notices.length(pool.now) >= kTimeToHeedNotices ||
          heap.silence.length(pool.now) >= pool.policy.owner_timeout);
}

}  // namespace

bool is_frozen_for_owner(const Pool& pool, const Heap& heap) {
  return pool.standstill.empty() && pool.frozen.proof_of(heap.record) != nullptr &&
         !pool.disputed.contains(heap.id());
}

// A server that has restarted meanwhile was not briefed on the heap. It starts to check its copies
// at the first record that ends their epochs, so it must get no earlier one.
void thaw_heap(Pool& pool, Heap& heap) {
  pool.frozen.erase(heap.id());
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index)
    pool.catalog.end_epoch(heap, index);
  heap.servers_resume_at = heap.record.epoch;
  pool.adopted.push_back(heap.id());
}

std::string reason_to_keep_owner(Pool& pool, const Heap& heap) {
  return is_frozen_for_owner(pool, heap) ? "" : reason_to_doubt(pool, heap);
}

std::string reason_to_doubt(Pool& pool, const Heap& heap) {
  if (!pool.standstill.empty()) return pool.standstill;
  if (pool.disputed.contains(heap.id())) return DisputedHeaps::reason_for_fork(heap.id());
  if (pool.frozen.contains(heap.id())) return pool.frozen.reason(heap.record);
  return pool.confirmed(heap) ? "" : "the heap's record is being checked against its servers";
}

std::string reason_to_doubt_names(Pool& pool) {
  if (pool.awaits_init) return kAwaitsInit;
  std::erase_if(pool.unrecovered, [&](const auto& entry) {
    const Server* holder = pool.roster.find(entry.second);
    return pool.catalog.find(entry.first) != nullptr || pool.disputed.contains(entry.first) ||
           holder == nullptr || !holder->up() || holder->report_on(entry.first) == nullptr;
  });
  // The newest heaps appear only in the servers' next heartbeats.
  return pool.has_heard_every_server() && pool.unrecovered.empty()
             ? ""
             : "etcd's list of heaps is being checked against the servers";
}

std::string reason_to_doubt_absence(Pool& pool, const std::string& tenant,
                                    const std::string& name) {
  if (std::string doubt = reason_to_doubt_names(pool); !doubt.empty()) return doubt;
  for (const HeapId heap : pool.disputed.named(tenant, name)) {
    if (pool.catalog.named(tenant, name).empty()) return DisputedHeaps::reason_for_orphan(heap);
  }
  return reason_to_suspect_refused_servers(pool);
}

std::string reason_to_suspect_refused_servers(const Pool& pool) {
  const std::string* hider = pool.refused.hider_of_heaps();
  return hider != nullptr ? "a heap of that name may be on a refused server: " + *hider : "";
}

bool valid_name(const std::string& name) {
  return !name.empty() && name.size() <= protocol::kMaxNameBytes &&
         std::ranges::none_of(name, absl::ascii_iscntrl);
}

bool would_depose(Pool& pool, const std::string& tenant, const protocol::OpenHeap& request) {
  return request.take_over &&
         std::ranges::any_of(pool.catalog.named(tenant, request.name), [&](const Heap* heap) {
           return heap->record.owner_token != 0 && heap->record.owner_token != request.token &&
                  reason_to_keep_owner(pool, *heap).empty();
         });
}

Heap* open_heap(Pool& pool, Takeovers& takeovers, LinkId link, const std::string& tenant,
                const protocol::OpenHeap& request) {
  HeapReply reply = check_open(pool, tenant, request);
  reply.request = request.request;
  if (reply.verdict != Verdict::kOk) {
    send_refusal(pool, link, std::move(reply));
    return nullptr;
  }
  const std::vector<Heap*> heaps = pool.catalog.named(tenant, request.name);
  Heap& heap = heaps.empty() ? pool.catalog.create(tenant, request.name, pool.policy.shard_count)
                             : *heaps.front();
  if (heaps.empty()) place_new_heap(pool, heap, request.read_width);
  // A takeover that thaws the heap is never taken back, since it uses an epoch that the last owner
  // may have another record of.
  if (request.take_over && !pool.frozen.contains(heap.id()))
    takeovers.note_request(heap, request.token, link);
  if (heap.record.owner_token != request.token) make_owner(pool, heap, request);
  if (request.take_over && awaits_deposed_owner(pool, heap, link)) {
    heap.taker_requests.extend(pool.now);
    pool.actions.send(link, HeapReply{request.request, Verdict::kRetry,
                                      "the heap's last owner is being told that it is fenced"});
    return nullptr;
  }
  const protocol::Ownership owner{heap.id(), heap.record.owner_epoch};
  pool.catalog.when_stored([&pool, link, tenant, owner, id = request.request] {
    HeapReply answer = check_owner(pool, tenant, owner);
    answer.request = id;
    if (answer.verdict == Verdict::kOk) answer.record = pool.catalog.find(owner.heap)->published;
    pool.actions.send(link, std::move(answer));
  });
  return &heap;
}

void pass_on_handover_request(Pool& pool, LinkId link, const std::string& tenant,
                              const protocol::RequestHandover& request) {
  const std::vector<Heap*> heaps = pool.catalog.named(tenant, request.name);
  for (Heap* heap : heaps) heap->handover_requests.extend(pool.now);
  // An owner must not let go of a heap that the other could not then open.
  const bool may_pass = heaps.size() == 1 && reason_to_doubt(pool, *heaps.front()).empty();
  if (may_pass) send_handover_notice(pool, *heaps.front(), link);
  // A takeover fences an owner that ignores it, so that must not be a guess.
  const bool is_ignored = may_pass && ignores_handover(pool, *heaps.front());
  pool.actions.send(link, HeapReply{request.request,
                                    is_ignored || heaps.empty() ? Verdict::kInUse : Verdict::kOk});
}

HeapReply check_owner(Pool& pool, const std::string& tenant, const protocol::Ownership& owner) {
  const Heap* heap = pool.catalog.find(owner.heap);
  // Another tenant's heap looks just like one that does not exist.
  if (heap == nullptr || heap->record.tenant != tenant || !heap->published ||
      heap->published->owner_epoch < owner.owner_epoch) {
    return refusal(Verdict::kRetry, "the coordinator has no record of this heap yet");
  }
  const HeapRecord& record = *heap->published;
  if (record.removed) {
    return refusal(Verdict::kFenced, fmt::format("heap '{}' was removed", record.name));
  }
  if (protocol::is_published(record)) {
    return refusal(Verdict::kFenced,
                   fmt::format("the heap was published as '{}'", protocol::shown_name(record)));
  }
  if (record.owner_epoch > owner.owner_epoch) {
    return refusal(Verdict::kFenced, fmt::format("heap '{}' was taken over by {}", record.name,
                                                 protocol::owner_name(record)));
  }
  if (heap->record.removed || heap->record.owner_epoch != owner.owner_epoch) {
    return refusal(Verdict::kRetry, "the heap is changing hands");
  }
  return {};
}

bool follows_lost_record(Pool& pool, const std::string& tenant, const protocol::Ownership& owner) {
  const Heap* heap = pool.catalog.find(owner.heap);
  if (heap == nullptr || heap->record.tenant != tenant || heap->record.removed) return false;
  const HeapRecord& record = heap->record;
  const bool shares_epoch = owner.owner_epoch == record.owner_epoch && owner.token != 0 &&
                            record.owner_token != 0 && owner.token != record.owner_token;
  const bool has_forked =
      owner.record_epoch != 0 &&
      protocol::lineage_of(owner.record_epoch, owner.record, record) == protocol::Lineage::kFork;
  return (owner.owner_epoch > record.owner_epoch || shares_epoch || has_forked) &&
         reason_to_doubt(pool, *heap).empty();
}

void fence_lost_owner(Pool& pool, LinkId link, const std::string& tenant,
                      const protocol::Ownership& owner, std::uint64_t request) {
  pool.catalog.when_still_leading([&pool, link, tenant, owner, request] {
    if (!follows_lost_record(pool, tenant, owner))
      return pool.actions.send(link, HeapReply{request, Verdict::kRetry, "the heap is changing"});
    Heap& heap = *pool.catalog.find(owner.heap);
    if (owner.token != 0 && heap.record.owner_token == owner.token) release_heap(pool, heap);
    std::string message = fmt::format(
        "the pool has lost the record that this process has of heap '{}'", heap.record.name);
    pool.actions.send(link, HeapReply{request, Verdict::kFenced, std::move(message)});
  });
}

// The next owner is one that never connects, so the heap is as if that had crashed while it opened.
void release_heap(Pool& pool, Heap& heap) {
  // A leader of 0.6 can have named an owner of a sealed heap.
  if (protocol::is_sealed(heap.record)) {
    protocol::seal(pool.catalog.edit(heap));
  } else {
    make_owner(pool, heap, {.token = pool.random() | 1, .label = "released", .is_keeper = true});
  }
  pool.catalog.when_stored([&pool, last = std::exchange(heap.owner_link, 0), id = heap.id()] {
    const Heap* released = pool.catalog.find(id);
    if (released != nullptr && released->published)
      pool.actions.send(last, protocol::RecordUpdate{*released->published});
  });
}

void close_heap(Pool& pool, LinkId link, Heap& heap, const protocol::CloseHeap& request) {
  // Closing edits the record, and an edit to an old one could outvote the newer.
  std::string doubt =
      request.destroy || pool.disputed.contains(heap.id()) || pool.frozen.contains(heap.id())
          ? reason_to_doubt(pool, heap)
          : pool.standstill;
  if (!doubt.empty()) {
    pool.actions.send(link, HeapReply{request.request, Verdict::kRetry, std::move(doubt)});
    return;
  }
  // An etcd that has lost this caller's open can have given its epoch to one that has now closed.
  if (request.destroy && request.owner.token != 0 &&
      request.owner.token != heap.record.owner_token) {
    pool.actions.send(link, HeapReply{request.request, Verdict::kFenced,
                                      fmt::format("heap '{}' was taken over", heap.record.name)});
    return;
  }
  if (request.destroy) {
    pool.catalog.remove(heap);
  } else if (heap.record.owner_token != 0) {
    pool.catalog.edit(heap).owner_token = 0;
  }
  heap.owner_link = 0;
  pool.catalog.when_stored(
      [&pool, link, id = request.request] { pool.actions.send(link, HeapReply{.request = id}); });
}

}  // namespace farheap::coordinator
