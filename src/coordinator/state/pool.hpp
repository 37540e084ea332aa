// What every part of the leader works on.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/state/briefed_runs.hpp"
#include "coordinator/state/catalog.hpp"
#include "coordinator/state/disputed_heaps.hpp"
#include "coordinator/state/doubt.hpp"
#include "coordinator/state/frozen_heaps.hpp"
#include "coordinator/state/leftovers.hpp"
#include "coordinator/state/policy.hpp"
#include "coordinator/state/reader_leases.hpp"
#include "coordinator/state/refused_servers.hpp"
#include "coordinator/state/roster.hpp"
#include "coordinator/state/size_notes.hpp"
#include "coordinator/state/sync_counts.hpp"

namespace farheap::coordinator {

/// A heap's change of owner by force, with all that it takes to undo it.
struct Takeover {
  HeapId heap = 0;
  std::uint64_t token = 0;
  // Of the owner that it deposes.
  Epoch owner_epoch = 0;
  std::uint64_t owner_token = 0;
  std::string owner_label;
  FARHEAP_FIELDS(heap, token, owner_epoch, owner_token, owner_label)
};

struct Pool {
  const Policy& policy;
  Roster& roster;
  Actions& actions;
  std::mt19937_64& random;
  const Instant& now;
  const RefusedServers& refused;
  Instant elected_at = now;
  /// Of this leader's rolls. A server that shows it takes no more orders from an earlier leader.
  std::uint64_t term = 0;
  DisputedHeaps disputed;
  FrozenHeaps frozen;
  Catalog catalog{roster, disputed, frozen, actions, random};
  /// Heaps with a shard in repair or on the move, or waiting for a place. Periodic work looks at
  /// these alone.
  std::set<HeapId> unsettled;
  /// Heaps that a server holds and the store lacks, with that server. Any of them may bear the name
  /// that a client is about to create.
  std::set<std::pair<HeapId, ServerId>> unrecovered;
  /// Heaps whose record has come from a server, and the servers in those records that have yet to
  /// say whether they have since dropped them.
  std::set<HeapId> rebuilt;
  std::set<std::pair<ServerId, HeapId>> asked_for_records;
  /// Imports and clones that have yet to be told of their names, with an epoch that has the name.
  std::map<HeapId, Epoch> namings;
  /// Requests for a handover that wait for the store, by the link of whoever asks.
  std::set<std::pair<LinkId, HeapId>> waiting_handovers;
  /// The last of each heap, while its asker is linked.
  std::map<HeapId, Takeover> takeovers;
  /// Why the servers cannot vouch for the store just now. Until this is empty no heap opens or
  /// closes, and no shard moves.
  std::string standstill;
  /// Whether this leader has found that its catalog lacks no record.
  bool catalog_checked = false;
  /// Whether only an operator can say that the pool is new, and whether one has.
  bool awaits_init = false;
  bool has_init = false;
  /// Until it has, nothing could vouch for a record, so no heap is made.
  bool has_witnesses = false;
  Recovery recovery;
  /// Every new version gets a higher number, since a recovery may have lost those up to this. Each
  /// roll carries it.
  std::uint64_t versions_after = 0;
  Leftovers leftovers;
  /// Heaps whose record has been replaced as a whole, and whose servers have yet to be reviewed.
  std::vector<HeapId> adopted;
  BriefedRuns briefed_runs;
  /// The record that each owner has shown, while its heap's own was in doubt.
  std::map<HeapId, protocol::Ownership> owners_records;
  SizeNotes sizes;
  SyncCounts sync_counts;
  ReaderLeases readers{now};
  /// Whether the servers that are up and staying lie in more than one failure domain.
  bool spans_domains = false;
  /// The most that it may hold, so that it can lose a failure domain. Zero until it has been within
  /// such a limit. Each roll carries it.
  std::uint64_t domain_limit_bytes = 0;
  /// The same in a pool of two domains, so that each can lose a server and still hold every shard.
  std::uint64_t two_domain_limit_bytes = 0;
  /// Whether it has had too much data for a repair ever since it had two servers. It then keeps the
  /// limit of two. Empty until this leader has heard the servers.
  std::optional<bool> keeps_pair_limit;
  /// When a failed or draining member last had to stay, because no server would take its place.
  Streak stranded;
  /// The same for a member that is down, alone.
  Streak repair_stranded;
  /// Until then, the balancer may be clearing room for such a shard.
  Instant clearing_until;
  /// The bytes that servers are about to drop of each heap's, as moves and repairs end.
  std::map<ServerId, std::map<HeapId, std::uint64_t>> dropping;

  /// The last answer of `two_copies_bytes()`, and when it was worked out.
  std::pair<std::uint64_t, Instant> two_copies;

  void init() { has_init = std::exchange(awaits_init, false) || has_init; }

  /// Whether two copies of a shard should not be on these servers.
  bool too_close(const Server& one, const Server& other) const {
    return &one == &other || (spans_domains && one.shares_domain(other));
  }

  /// The server is about to drop its copy, and the owner to return the credit that it holds for it.
  void note_drop(ServerId server, const Heap& heap, ShardIndex index) {
    dropping[server][heap.id()] += held_on(server, heap, index);
  }
  /// The server's copy of the shard, and its share of the owner's credit there.
  std::uint64_t held_on(ServerId server, const Heap& heap, ShardIndex index) const {
    const Server& holder = roster.at(server);
    return holder.bytes_in(heap.id(), index) + holder.credit_per_shard(heap.id());
  }

  /// Whether each running server has had time to send this leader a heartbeat.
  bool has_heard_every_server() const;
  /// Whether those who read snapshots have had the time to tell this leader.
  bool has_heard_readers() const { return now - elected_at >= SnapshotHolders::kHeardWithin; }
  /// The largest footprint that any holder of the shard has reported.
  std::uint64_t shard_bytes(const Heap& heap, ShardIndex index) const;
  /// The same, with its share of the owner's credit, which goes wherever the shard does.
  std::uint64_t shard_bytes_with_credit(const Heap& heap, ShardIndex index) const;
  /// The heap's footprint, and the credit in its owner's hands, over all copies.
  std::uint64_t heap_bytes(const Heap& heap) const;
  std::uint64_t heap_credit(const Heap& heap) const;
  /// The footprint of exactly two copies of every shard, as of the last heartbeat interval. Unlike
  /// the servers' totals, it does not jump as moves and repairs begin and end.
  std::uint64_t two_copies_bytes();
  /// Whether the record may be changed: every server that it names and that is up has shown that it
  /// holds nothing newer. Until then the store might be an old one.
  bool confirmed(const Heap& heap) const;
};

/// Whether the server holds a version of the record that is neither it nor one of its ancestors.
bool contradicts(const Server& server, const HeapRecord& record);

/// Whether the server has said that its disk has lost the copy that the record gives it.
bool lacks_copy(const Server& server, const Heap& heap, ShardIndex index);
/// Whether it has said so of a copy that did not load, and may at its next start.
bool may_load_copy(const Server& server, const Heap& heap, ShardIndex index);
/// Whether it lacks the copy, or has yet to compare it. Nothing may count on that copy.
bool doubts_copy(const Server& server, const Heap& heap, ShardIndex index);

}  // namespace farheap::coordinator
