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

/// What the heap's servers see of its owner.
struct Sightings {
  bool any_witness = false;
  bool connected = false;
  bool active = false;
};

Sightings sightings_of_owner(Pool& pool, const Heap& heap) {
  Sightings seen;
  for (const auto& named : heap.record.servers) {
    const Server* server = pool.roster.find(named.server);
    if (server == nullptr || !server->audible) continue;
    // One that has just joined may have restarted, and the owner may not have dialled it again.
    const bool is_fresh =
        server->has_disk() && pool.now - server->joined_at < pool.policy.owner_timeout;
    seen.any_witness = seen.any_witness || !is_fresh;
    if (const protocol::HeapReport* report = server->report_on(heap.id())) {
      seen.connected = seen.connected || report->owner_connected;
      seen.active = seen.active || report->owner_active;
    }
  }
  return seen;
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
    return refusal(Verdict::kRetry,
                   fmt::format("a new heap needs two servers, and the pool has {}", takers));
  }
  if (is_overrun_by_overhead(pool.roster)) {
    return refusal(Verdict::kPoolFull,
                   "the pool is past its limit, and has no room for another heap; free some "
                   "objects, close or remove some heaps, or add a server");
  }
  return check_heap_count(pool, tenant);
}

// A paused owner cannot replace a link to the leader, but still has those to its servers.
void ping_through_servers(Pool& pool, const Heap& heap) {
  for (const auto& named : heap.record.servers) {
    const Server* server = pool.roster.find(named.server);
    const auto* report =
        server != nullptr && server->audible ? server->report_on(heap.id()) : nullptr;
    if (report != nullptr && report->owner_connected && !report->owner_active)
      pool.actions.send(server->link, protocol::OwnerPing{{heap.id(), heap.record.owner_epoch}});
  }
}

HeapReply check_takeover(Pool& pool, Heap& heap, const protocol::OpenHeap& request) {
  if (protocol::is_sealed(heap.record)) {
    return refusal(
        Verdict::kInvalid,
        fmt::format("heap '{0}' is sealed, since a disk that came back old may have lost some "
                    "of its saved writes; `farheap heap clone {0} NEW_NAME` gives what "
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
  if (std::string doubt = reason_to_doubt(pool, heap); !doubt.empty()) {
    return refusal(Verdict::kRetry, std::move(doubt));
  }
  switch (request.take_over ? OwnerState::kAbsent : contest_owner(pool, heap)) {
    case OwnerState::kAbsent:
    case OwnerState::kOutOfReach:
      return {};
    case OwnerState::kPaused:
      // One who asks for a handover means to replace the owner.
      if (heap.handover_requests.active(pool.now)) return {};
      return refusal(Verdict::kInUse,
                     fmt::format("heap '{}' is open in {}, which is paused; resume or end that "
                                 "process, or ask to take it over",
                                 request.name, protocol::owner_name(heap.record)));
    case OwnerState::kAnswering:
      return refusal(Verdict::kInUse,
                     fmt::format("heap '{}' is open in {}; close it there, or ask to take it over",
                                 request.name, protocol::owner_name(heap.record)));
    case OwnerState::kNotYetKnown:
      break;
  }
  return refusal(Verdict::kRetry, protocol::OpenHeap::kOwnerIsAsked);
}

HeapReply check_open(Pool& pool, const std::string& tenant, const protocol::OpenHeap& request) {
  if (!(valid_name(request.name) || protocol::is_unfinished_name(request.name)) ||
      request.token == 0) {
    return refusal(Verdict::kInvalid,
                   fmt::format("a heap's name must have 1 to {} bytes and no control characters",
                               protocol::kMaxNameBytes));
  }
  if (protocol::is_of_old_program(request.label)) {
    return refusal(
        Verdict::kInvalid,
        "this program was built with farheap 0.3 or earlier, which the pool no longer "
        "serves; rebuild it with the pool's release, and its heaps will open as they are");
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
  FARHEAP_CHECK(!protocol::is_sealed(heap.record));
  HeapRecord& record = pool.catalog.edit(heap);
  const Epoch kept_since = protocol::kept_since(record);
  if (heap.owner_link_epoch == record.owner_epoch) heap.deposed_told_at.reset();
  ++record.owner_epoch;
  std::vector<std::uint64_t>& deposed = heap.deposed_tokens;
  if (deposed.size() == kDeposedOwnersKept) deposed.erase(deposed.begin());
  deposed.push_back(record.owner_token);
  record.owner_token = request.token;
  record.owner_label =
      valid_name(request.label) ? request.label : protocol::keepers_label("an unnamed process");
  protocol::set_kept_since(record, kept_since);
  heap.contest = heap.answers = heap.sightings = heap.host_answers = heap.handover_notices =
      heap.handing_over = heap.refusals = {};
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
    pool.actions.send(asked->owner_link, HeapReply::handover_notice());
    asked->handover_notices.extend(pool.now);
  });
}

}  // namespace

std::string reason_to_doubt(Pool& pool, const Heap& heap) {
  if (!pool.standstill.empty()) return pool.standstill;
  if (pool.disputed.contains(heap.id())) return DisputedHeaps::reason_for_fork(heap.id());
  if (pool.outdated.heaps().contains(heap.id())) return OutdatedHeaps::kReason;
  return pool.confirmed(heap) ? "" : "the heap's record is being checked against its servers";
}

bool knows_every_name(Pool& pool) {
  std::erase_if(pool.unrecovered, [&](const auto& entry) {
    const Server* holder = pool.roster.find(entry.second);
    return pool.catalog.find(entry.first) != nullptr || pool.disputed.contains(entry.first) ||
           holder == nullptr || !holder->up() || holder->report_on(entry.first) == nullptr;
  });
  // The newest heaps appear only in the servers' next heartbeats.
  return pool.has_heard_every_server() && pool.unrecovered.empty();
}

std::string reason_to_doubt_absence(Pool& pool, const std::string& tenant,
                                    const std::string& name) {
  if (!knows_every_name(pool)) return "etcd's list of heaps is being checked against the servers";
  for (const HeapId heap : pool.disputed.named(tenant, name)) {
    if (pool.catalog.named(tenant, name).empty()) return DisputedHeaps::reason_for_orphan(heap);
  }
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
                  reason_to_doubt(pool, *heap).empty();
         });
}

OwnerState contest_owner(Pool& pool, Heap& heap) {
  if (heap.record.owner_token == 0) return OwnerState::kAbsent;
  // An owner whose open is still on its way to the store could not answer yet.
  if (!heap.published || heap.published->owner_epoch != heap.record.owner_epoch) {
    return OwnerState::kNotYetKnown;
  }
  if (!heap.contest.active(pool.now)) heap.owner_answered = false;
  if (std::exchange(heap.owner_answered, false)) {
    heap.answers.extend(pool.now);
    heap.contest = {};
    return OwnerState::kAnswering;
  }
  pool.actions.send(heap.owner_link, protocol::OwnerPing{{heap.id(), heap.record.owner_epoch}});
  ping_through_servers(pool, heap);
  const Sightings seen = sightings_of_owner(pool, heap);
  if (seen.active) heap.sightings.extend(pool.now);
  // One who keeps asking would otherwise win the heap at the first reset of the owner's
  // connections.
  const bool may_redial = heap.taker_requests.active(pool.now) ||
                          heap.handover_requests.active(pool.now) ||
                          heap.answers.length(pool.now) != Duration::zero();
  if (heap.owner_link == 0 && seen.any_witness && !seen.connected && !may_redial)
    return OwnerState::kAbsent;
  if (heap.contest.extend(pool.now) < pool.policy.owner_timeout) return OwnerState::kNotYetKnown;
  if (!seen.active && heap.host_answers.length(pool.now) == Duration::zero()) {
    // If it has only just fallen silent, its host has had no time to answer.
    if (heap.sightings.active(pool.now)) return OwnerState::kNotYetKnown;
    return seen.connected ? OwnerState::kOutOfReach : OwnerState::kAbsent;
  }
  // The next to ask gets a fresh look, since the owner may die meanwhile.
  heap.contest = {};
  return seen.active ? OwnerState::kAnswering : OwnerState::kPaused;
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
  if (heaps.empty()) place_new_heap(pool, heap);
  if (request.take_over) takeovers.note_request(heap, request.token, link);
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
                              const protocol::OpenHeap& request) {
  const std::vector<Heap*> heaps = pool.catalog.named(tenant, request.name);
  for (Heap* heap : heaps) heap->handover_requests.extend(pool.now);
  // An owner must not let go of a heap that the other could not then open.
  const bool may_pass = heaps.size() == 1 && reason_to_doubt(pool, *heaps.front()).empty();
  if (may_pass) send_handover_notice(pool, *heaps.front(), link);
  // A takeover fences an owner that ignores it, so that must not be a guess.
  const bool is_ignored = may_pass && !heaps.front()->handing_over.active(pool.now) &&
                          heaps.front()->handover_notices.length(pool.now) >= kTimeToHeedNotices;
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
  if (record.owner_epoch > owner.owner_epoch) {
    return refusal(Verdict::kFenced, fmt::format("heap '{}' was taken over by {}", record.name,
                                                 protocol::owner_name(record)));
  }
  if (heap->record.removed || heap->record.owner_epoch != owner.owner_epoch) {
    return refusal(Verdict::kRetry, "the heap is changing hands");
  }
  return {};
}

void close_heap(Pool& pool, LinkId link, Heap& heap, const protocol::CloseHeap& request) {
  // Closing edits the record, and an edit to an old one could outvote the newer.
  std::string doubt = request.destroy || pool.disputed.contains(heap.id())
                          ? reason_to_doubt(pool, heap)
                          : pool.standstill;
  if (!doubt.empty()) {
    pool.actions.send(link, HeapReply{request.request, Verdict::kRetry, std::move(doubt)});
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
