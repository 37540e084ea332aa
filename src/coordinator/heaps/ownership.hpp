// Opens and closes heaps. A heap has one owner at a time, and each new one gets a higher owner
// epoch, by which servers refuse the last. An owner that may be alive (owner_watch.hpp) is
// replaced only where a caller has asked for just that.
#pragma once

#include <string>

#include "coordinator/heaps/owner_watch.hpp"
#include "coordinator/heaps/takeovers.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Whether it takes a heap by force from an owner that may be alive.
bool would_depose(Pool& pool, const std::string& tenant, const protocol::OpenHeap& request);

/// The record is sent once it is in the store, and a refusal at once. Returns the heap if opened.
Heap* open_heap(Pool& pool, Takeovers& takeovers, LinkId link, const std::string& tenant,
                const protocol::OpenHeap& request);

/// It changes no record, so a new leader needs to know nothing of it.
void pass_on_handover_request(Pool& pool, LinkId link, const std::string& tenant,
                              const protocol::RequestHandover& request);

/// Why the heap is not the caller's, or `kOk`.
protocol::HeapReply check_owner(Pool& pool, const std::string& tenant,
                                const protocol::Ownership& owner);

/// Whether the caller has a record that the catalog has gone on without. It would ignore this
/// leader's records, and its epoch may be another's. So it is fenced, once the leader has shown
/// that it still leads.
bool follows_lost_record(Pool& pool, const std::string& tenant, const protocol::Ownership& owner);
void fence_lost_owner(Pool& pool, LinkId link, const std::string& tenant,
                      const protocol::Ownership& owner, std::uint64_t request);

void close_heap(Pool& pool, LinkId link, Heap& heap, const protocol::CloseHeap& request);

/// Fences the owner, on an operator's word that it has ended. Servers then take its credit back.
void release_heap(Pool& pool, Heap& heap);

/// Whether the heap is frozen for no reason but that its owner has yet to show its record. Whatever
/// replaces that owner thaws it.
bool is_frozen_for_owner(const Pool& pool, const Heap& heap);
void thaw_heap(Pool& pool, Heap& heap);

/// Why the heap's owner may not be replaced yet, or empty.
std::string reason_to_keep_owner(Pool& pool, const Heap& heap);
/// Why nothing may be decided from the heap's record yet, or empty. The store might be an old one.
std::string reason_to_doubt(Pool& pool, const Heap& heap);

/// Why a server may hold a heap that the catalog lacks, or empty.
std::string reason_to_doubt_names(Pool& pool);
/// Why a name that the catalog lacks may not be called absent, or given to a heap, or empty.
std::string reason_to_doubt_absence(Pool& pool, const std::string& tenant, const std::string& name);
/// Not empty while a server that this pool has refused may hold a heap of any name.
std::string reason_to_suspect_refused_servers(const Pool& pool);

/// Whether a name is fit for a heap or a tenant: not empty, not too long, no control characters.
bool valid_name(const std::string& name);

/// A leader that has been deposed may not know it, so it asks etcd before it calls a heap absent.
template <class Reply>
void send_refusal(Pool& pool, LinkId link, Reply reply) {
  if (reply.verdict != protocol::Verdict::kNotFound)
    return pool.actions.send(link, std::move(reply));
  pool.catalog.when_still_leading(
      [&pool, link, reply = std::move(reply)] { pool.actions.send(link, reply); });
}

}  // namespace farheap::coordinator
