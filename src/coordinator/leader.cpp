#include "coordinator/leader.hpp"

#include <algorithm>
#include <utility>

#include "coordinator/heaps/clones.hpp"
#include "coordinator/heaps/imports.hpp"
#include "coordinator/heaps/ownership.hpp"
#include "coordinator/heaps/versions.hpp"
#include "coordinator/recovery/recovery.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {

using protocol::HeapReply;
using protocol::Verdict;

Leader::Leader(const Policy& policy, Roster& roster, Actions& actions, std::mt19937_64& random,
               const Instant& now, const RefusedServers& refused,
               const std::vector<StoreEntry>& entries)
    : pool_{policy, roster, actions, random, now, refused} {
  pool_.catalog.load(entries, now);
  review_servers();
}

void Leader::review_servers() {
  for (auto& [id, server] : pool_.roster.servers()) server_changed(server);
}

Leader::~Leader() {
  for (auto& [id, server] : pool_.roster.servers()) server.assigned = {};
}

void Leader::server_changed(Server& server) {
  pool_.catalog.restore_draining(server);
  repairer_.review_heaps_on(server);
  // A refused connection alone could be a firewall's.
  const bool has_ended = server.ended() || server.forgotten || server.assigned.let_go;
  if (server.liveness == Liveness::kGone && has_ended && server.assigned.copies == 0) {
    pool_.catalog.set_draining(server, false);
  }
  if (!server.up() || !server.reported) return;
  allowances_.note_join(server);
  // Its link may have broken. It is asked again for those that still matter.
  std::erase_if(pool_.asked_for_records,
                [&](const auto& asked) { return asked.first == server.id(); });
  std::set<HeapId> heaps;
  for (const auto& [heap, report] : server.heaps) heaps.insert(heap);
  for (const auto& [heap, copies] : server.assigned.copies_by_heap) heaps.insert(heap);
  for (const HeapId heap : heaps) {
    reconcile(pool_, server, heap);
    owner_ends_.note_report(server, heap);
  }
}

void Leader::heard(Server& server, const std::vector<HeapId>& heaps) {
  for (const HeapId heap : heaps) {
    allowances_.note_report(server, heap);
    owner_ends_.note_report(server, heap);
    // One that was sent every record is merely late, unless the store is the one behind. One
    // that the record no longer names is sent no more, and may have missed the last.
    const Heap* known = pool_.catalog.find(heap);
    if (known == nullptr || contradicts(server, known->record) ||
        known->record.address_of(server.id()) == nullptr) {
      reconcile(pool_, server, heap);
    }
  }
  allowances_.note_usage(server);
  repairer_.note_fills(server);
}

void Leader::from_server(Server& server, protocol::ControlMessage message) {
  if (const auto* want = std::get_if<protocol::WantRecord>(&message)) {
    if (Heap* heap = pool_.catalog.find(want->heap)) pool_.catalog.send_record(*heap, server);
  } else if (auto* update = std::get_if<protocol::RecordUpdate>(&message)) {
    recover_record(pool_, server, std::move(update->record));
    review_adopted_heaps();
  } else if (auto* load = std::get_if<protocol::LoadReport>(&message)) {
    if (starvation_.note(server.id(), *load, pool_.now)) {
      for (const auto& [heap, copies] : server.assigned.copies_by_heap) {
        repairer_.note_slow(*pool_.catalog.find(heap), server);
      }
    }
    if (!load->heaps.empty()) load_spreader_.note(server, std::move(*load));
  } else if (auto* traffic = std::get_if<protocol::TrafficReport>(&message)) {
    desk_.traffic().note(server.id(), std::move(*traffic));
  } else if (const auto* digest = std::get_if<protocol::Digest>(&message)) {
    pool_.asked_for_records.erase({server.id(), digest->heap});
    desk_.digest_arrived(server, *digest);
  }
}

void Leader::review_adopted_heaps() {
  for (const HeapId id : std::exchange(pool_.adopted, {})) {
    repairer_.review(id);
    for (const auto& named : pool_.catalog.find(id)->record.servers) {
      if (Server* holder = pool_.roster.find(named.server)) allowances_.note_report(*holder, id);
    }
    // A holder that the record no longer names would otherwise keep its copy for good.
    pool_.catalog.when_stored([this, id] {
      for (const auto& [other_id, other] : pool_.roster.servers()) {
        if (other.report_on(id) != nullptr) reconcile(pool_, other, id);
      }
    });
  }
}

void Leader::from_client(LinkId link, const std::string& tenant,
                         const protocol::ControlMessage& message) {
  std::visit(
      [&](const auto& request) {
        if constexpr (requires { this->serve(link, tenant, request); }) {
          this->serve(link, tenant, request);
        } else if constexpr (requires { serve_reader(pool_, link, tenant, request); }) {
          serve_reader(pool_, link, tenant, request);
        } else if constexpr (requires { serve_versions(pool_, link, tenant, request); }) {
          serve_versions(pool_, link, tenant, request);
        }
      },
      message);
}

void Leader::link_closed(LinkId link) {
  desk_.link_closed(link);
  takeovers_.link_closed(link);
  std::erase_if(pool_.waiting_handovers, [=](const auto& each) { return each.first == link; });
  const auto node = heaps_by_link_.extract(link);
  if (node.empty()) return;
  for (const HeapId id : node.mapped()) {
    Heap* heap = pool_.catalog.find(id);
    if (heap == nullptr || heap->owner_link != link) continue;
    heap->owner_link = 0;
    heap->owner_answered = false;
  }
}

void Leader::host_closed(LinkId link) {
  const auto found = heaps_by_link_.find(link);
  if (found == heaps_by_link_.end()) return;
  for (const HeapId id : found->second) {
    const Heap* heap = pool_.catalog.find(id);
    if (heap != nullptr && heap->owner_link == link)
      allowances_.note_owners_end(*heap, heap->owner_link_epoch);
  }
}

void Leader::tick() {
  restarts_.tick();
  repairer_.tick();
  repairer_.run();  // Repairs have the first claim on any room.
  balancer_.tick();
  load_spreader_.tick();
  desk_.tick();
  for (const Heap* heap : owner_ends_.store())
    allowances_.note_owners_end(*heap, heap->record.owner_epoch);
  if (remove_abandoned_imports(pool_)) allowances_.note_removal();
  if (remove_unread_versions(pool_)) allowances_.note_removal();
  // Copies that have gone may still be counted as about to go, or as a repair's head start.
  if (allowances_.is_about_to_count_drops()) repairer_.recount_transfers();
  allowances_.tick();
}

void Leader::settle() {
  review_adopted_heaps();
  for (const ServerId id : pool_.roster.take_changes()) {
    if (Server* server = pool_.roster.find(id)) server_changed(*server);
  }
  repairer_.run();
  allowances_.follow_drops();
  // A server that has just joined must have its allowance before its first record.
  allowances_.run();
}

// Links are numbered in order, so a request on an earlier one is from before the owner redialled.
void Leader::attach_owner(Heap& heap, LinkId link) {
  const bool is_same_owner =
      std::exchange(heap.owner_link_epoch, heap.record.owner_epoch) == heap.record.owner_epoch;
  heap.owner_link = is_same_owner ? std::max(heap.owner_link, link) : link;
  heap.owner_seen_through = std::max(heap.owner_seen_through, heap.seen_through);
  heaps_by_link_[link].insert(heap.id());
}

Server* Leader::holder_of(const Heap& heap, ServerId id) {
  Server* server = pool_.roster.find(id);
  return server != nullptr && server->assigned.copies_by_heap.contains(heap.id()) ? server
                                                                                  : nullptr;
}

void Leader::note_owners_record(const std::string& tenant, const protocol::Ownership& owner) {
  const Heap* heap = pool_.catalog.find(owner.heap);
  const bool is_disputed = pool_.disputed.contains(owner.heap);
  if (heap == nullptr && !is_disputed) return;
  if (pool_.catalog_checked && !is_disputed && !pool_.frozen.contains(owner.heap)) return;
  const HeapRecord& record = heap != nullptr ? heap->record : pool_.disputed.newest(owner.heap);
  protocol::Ownership& shown = pool_.owners_records[owner.heap];
  if (record.tenant == tenant && owner.owner_epoch >= shown.owner_epoch) shown = owner;
}

template <class Request>
Heap* Leader::owned(LinkId link, const std::string& tenant, const Request& request) {
  note_owners_record(tenant, request.owner);
  if (follows_lost_record(pool_, tenant, request.owner)) {
    fence_lost_owner(pool_, link, tenant, request.owner, request.request);
    return nullptr;
  }
  HeapReply reply = check_owner(pool_, tenant, request.owner);
  if (reply.verdict != Verdict::kOk) {
    reply.request = request.request;
    pool_.actions.send(link, std::move(reply));
    return nullptr;
  }
  Heap& heap = *pool_.catalog.find(request.owner.heap);
  attach_owner(heap, link);
  if (heap.published->epoch < heap.owner_resumes_at) {
    pool_.actions.send(
        link, HeapReply{request.request, Verdict::kRetry, "the heap's record is changing"});
    return nullptr;
  }
  return &heap;
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::OpenHeap& request) {
  if (!would_depose(pool_, tenant, request)) return open(link, tenant, request);
  takeovers_.when_store_works(link, [this, link, tenant, request] { open(link, tenant, request); });
}

void Leader::open(LinkId link, const std::string& tenant, const protocol::OpenHeap& request) {
  Heap* heap = open_heap(pool_, takeovers_, link, tenant, request);
  if (heap == nullptr) return;
  if (heap->owner_link != link && heap->owner_link != 0) {
    // The last owner learns that it is fenced.
    pool_.catalog.when_stored([this, last = heap->owner_link, id = heap->id()] {
      const Heap* taken = pool_.catalog.find(id);
      if (taken != nullptr && taken->published) {
        pool_.actions.send(last, protocol::RecordUpdate{*taken->published});
      }
    });
  }
  attach_owner(*heap, link);
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::Watch& request) {
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  if (request.has_lifeline && heap->record.owner_token != 0 &&
      !(protocol::has_lifeline(*heap->published) && protocol::has_lifeline(heap->record))) {
    return store_lifeline(link, tenant, *heap, request);
  }
  pool_.actions.send(link, HeapReply{.request = request.request, .record = heap->published});
}

void Leader::store_lifeline(LinkId link, const std::string& tenant, Heap& heap,
                            const protocol::Watch& request) {
  if (std::string doubt = reason_to_doubt(pool_, heap); !doubt.empty())
    return pool_.actions.send(link, HeapReply{request.request, Verdict::kRetry, std::move(doubt)});
  if (!protocol::has_lifeline(heap.record))
    protocol::set_has_lifeline(pool_.catalog.edit(heap), true);
  pool_.catalog.when_stored([this, link, tenant, request] {
    HeapReply reply = check_owner(pool_, tenant, request.owner);
    reply.request = request.request;
    if (reply.verdict == Verdict::kOk)
      reply.record = pool_.catalog.find(request.owner.heap)->published;
    pool_.actions.send(link, std::move(reply));
  });
}

void Leader::serve(LinkId link, const std::string& tenant,
                   const protocol::ReportUnreachable& request) {
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  if (Server* server = holder_of(*heap, request.server))
    repairer_.complain(*heap, *server, request.answers_pings.value_or(server->disk.is_slow));
  // The owner is sent each change anyway, and a flood of complaints must stay cheap.
  HeapReply reply{.request = request.request};
  if (pool_.roster.overloaded()) {
    reply.verdict = Verdict::kRetry;
    reply.message = "the pool is overloaded";
  } else {
    reply.record = heap->published;
  }
  pool_.actions.send(link, std::move(reply));
}

void Leader::serve(LinkId link, const std::string& tenant,
                   const protocol::RequestHandover& request) {
  pass_on_handover_request(pool_, link, tenant, request);
}

void Leader::serve(LinkId link, const std::string& tenant,
                   const protocol::OwnerHeartbeat& request) {
  if (owned(link, tenant, request) != nullptr)
    pool_.actions.send(link, HeapReply{.request = request.request});
}

void Leader::serve(LinkId link, const std::string& /*tenant*/,
                   const protocol::Farewell& /*request*/) {
  link_closed(link);
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::ReportFull& request) {
  if (!pool_.catalog_checked &&
      check_owner(pool_, tenant, request.owner).verdict == Verdict::kRetry) {
    HeapReply uncounted = HeapReply::room_uncounted();
    uncounted.request = request.request;
    return pool_.actions.send(link, std::move(uncounted));
  }
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  Server* server = holder_of(*heap, request.server);
  HeapReply reply{.verdict = Verdict::kRetry, .message = "the shard is changing servers"};
  if (server != nullptr && server->audible) {
    reply = allowances_.refused(*heap, *server, request.bytes);
  }
  reply.request = request.request;
  pool_.actions.send(link, std::move(reply));
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::ReportSlow& request) {
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  Server* server = holder_of(*heap, request.server);
  // One that is late because it has too much to do needs less load, and a repair would add more.
  if (server != nullptr && !starvation_.is_saturated(*server, pool_.now)) {
    repairer_.note_slow(*heap, *server);
  }
  pool_.actions.send(link, HeapReply{.request = request.request});
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::ReportBadPath& request) {
  const Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  if (Server* server = holder_of(*heap, request.server)) {
    server->bad_paths[heap->id()] = {pool_.now, request.only_large};
  }
  pool_.actions.send(link, HeapReply{.request = request.request});
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::SetAside& request) {
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  if (pool_.confirmed(*heap)) {
    for (const protocol::LevelledShard& levelled : request.shards) {
      if (levelled.shard < heap->record.shards.size()) repairer_.set_aside(*heap, levelled);
    }
  }
  pool_.actions.send(link, HeapReply{.request = request.request});
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::SavedNothing& request) {
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  if (!pool_.confirmed(*heap)) {
    return pool_.actions.send(link,
                              HeapReply{request.request, Verdict::kRetry,
                                        "the heap's record is being checked against its servers"});
  }
  for (const protocol::IdleEpochs& idle : request.shards) repairer_.note_idle(*heap, idle);
  // The owner believes in a loss once it has this answer, so the record that follows goes first.
  pool_.catalog.when_stored(
      [this, link, id = request.request] { pool_.actions.send(link, HeapReply{.request = id}); });
}

void Leader::serve(LinkId link, const std::string& tenant, const protocol::CloseHeap& request) {
  // A repeated destroy succeeds.
  const Heap* known = pool_.catalog.find(request.owner.heap);
  if (request.destroy && known != nullptr && known->published && known->published->removed &&
      known->record.tenant == tenant && known->record.owner_epoch == request.owner.owner_epoch) {
    pool_.actions.send(link, HeapReply{.request = request.request});
    return;
  }
  Heap* heap = owned(link, tenant, request);
  if (heap == nullptr) return;
  if (request.destroy) allowances_.note_removal();
  close_heap(pool_, link, *heap, request);
  // After a refusal, the link's end must still show that the owner has gone.
  const Heap* left = pool_.catalog.find(request.owner.heap);
  if (left == nullptr || left->owner_link != link) heaps_by_link_[link].erase(request.owner.heap);
}

void Leader::serve(LinkId /*link*/, const std::string& tenant,
                   const protocol::HandingOver& request) {
  if (check_owner(pool_, tenant, request.owner).verdict == Verdict::kOk) {
    pool_.catalog.find(request.owner.heap)->handing_over.extend(pool_.now);
  }
}

void Leader::serve(LinkId /*link*/, const std::string& tenant, const protocol::OwnerPing& request) {
  if (check_owner(pool_, tenant, request.owner).verdict == Verdict::kOk) {
    pool_.catalog.find(request.owner.heap)->owner_answered = true;
  }
}

}  // namespace farheap::coordinator
