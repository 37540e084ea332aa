// Where one heap's shards live and who owns it. Coordinators write it; everyone else obeys it.
//
// A copy of a shard holds the writes saved during a span of epochs: a member's span is
// [since, now], and an ousted copy's is [since, until). A copy whose span starts at zero and is
// still open is complete. Merging two copies whose spans touch gives the union of the spans, and
// that is all that a repair does.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/copy_phase.hpp"
#include "protocol/data_messages.hpp"
#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

using Epoch = std::uint64_t;
/// Random for each version of a record, so that two histories never share one.
using RecordId = std::uint64_t;

inline constexpr std::uint32_t kDefaultShardCount = 64;
inline constexpr std::size_t kMaxAncestors = 64;
inline constexpr std::size_t kMaxNameBytes = 255;

/// A copy that takes the shard's writes.
struct Member {
  ServerId server = 0;
  /// Zero when complete. Otherwise the member is filling, and answers no read by itself.
  Epoch since = 0;
  /// The member or ousted copy to pull from while filling; zero while there is none. A fill starts
  /// over when `since` or `source` changes, and only once the source holds the shard's epoch.
  ServerId source = 0;

  bool complete() const { return since == 0; }
  bool operator==(const Member&) const = default;
  FARHEAP_FIELDS(server, since, source)
};

/// A former member. It takes no write and serves no read, but may be a repair's source.
struct OustedCopy {
  ServerId server = 0;
  Epoch since = 0;
  Epoch until = 0;
  CopyPhase phase = CopyPhase::kOusted;
  /// Of its rollback, if a new owner has asked for one.
  std::optional<Version> cutoff;

  bool operator==(const OustedCopy&) const = default;
};

/// An entry has room only for a copy's server and span. So any other phase follows its copy as a
/// second entry for that server, with a `since` that no span has.
struct OustedCopies : std::vector<OustedCopy> {
  using vector::vector;

  void put_to(WireWriter& out) const;
  [[nodiscard]] bool get_from(WireReader& in);
};

using ServerTest = std::function<bool(ServerId)>;

struct Shard {
  /// The record's epoch when the set of members last changed, a copy was set aside, or
  /// `pulls_from_ousted()` changed. Any other change leaves it alone, and so stalls no write.
  Epoch epoch = 0;
  /// Two, or three during a planned move. Reads prefer the first complete one.
  std::vector<Member> members;
  /// A server keeps its data when it moves between the two lists, and drops it when in neither.
  /// It is in both when it has been admitted again. If its earliest `since` is later than the epoch
  /// of its last record, it starts that shard empty, or erased objects would come back.
  OustedCopies ousted;
  /// The copies that could complete the shard are known to be gone. Reads throw `DataLost`; writes
  /// are still saved.
  bool lost = false;

  const Member* find_member(ServerId server) const;
  const OustedCopy* find_ousted(ServerId server) const;
  bool holds(ServerId server) const;
  bool is_set_aside(ServerId server) const;
  /// If it is no member and its spans differ: that of one that is set aside, or else of the last.
  CopyPhase phase_of(ServerId server) const;
  /// Whether the copy may hold a write that levelling the members would not cover, given that all
  /// that was sent below that epoch is saved.
  bool may_hold_unsaved(const OustedCopy& copy, Epoch saved_below_epoch) const;
  /// Whether some copy goes back to the shard's start. A lost shard with none is lost for good.
  bool has_earliest_writes() const;
  /// Whether some member's source is an ousted copy.
  bool pulls_from_ousted() const;
  /// No member is filling and no copy is ousted.
  bool settled() const;
  /// Whether some copy may hold an object and have missed its saved erasure. Only an ousted copy
  /// can, or a member that has pulled from one.
  bool may_have_stale_copy() const;
  /// Where a span that starts at `since` starts once the usable ousted copies are merged into it.
  Epoch reach(Epoch since, const ServerTest& usable) const;
  /// Where a filling member's span will start once it has merged its source.
  Epoch reach_with_source(const Member& member) const;
  /// Whether the member is filling, and it and its source hold every saved write between them.
  bool source_completes(const Member& member) const;

  bool operator==(const Shard&) const = default;
  FARHEAP_FIELDS(epoch, members, ousted, lost)
};

/// The first epoch of any span on the server.
Epoch earliest_held(const Shard& shard, ServerId id);

struct ServerAddress {
  ServerId server = 0;
  std::string address;  // host:port of its stream listener.

  bool operator==(const ServerAddress&) const = default;
  FARHEAP_FIELDS(server, address)
};

struct HeapRecord {
  HeapId heap = 0;
  std::string tenant;
  std::string name;
  /// Starts at one, and rises with every change.
  Epoch epoch = 0;
  RecordId id = 0;
  /// The IDs at epoch - 1, epoch - 2 and so on, at most `kMaxAncestors`.
  std::vector<RecordId> ancestors;
  /// Starts at one, and rises with every open.
  Epoch owner_epoch = 0;
  /// From the `OpenHeap` that made the owner. Zero once it has closed the heap.
  std::uint64_t owner_token = 0;
  std::string owner_label;
  /// The heap was destroyed. It has no shards: servers drop everything, and its owner is fenced.
  bool removed = false;
  std::vector<Shard> shards;
  /// Every server that `shards` names. Once it is removed, any holder that was away just then.
  std::vector<ServerAddress> servers;

  /// Null when the record does not name the server.
  const std::string* address_of(ServerId server) const;

  bool operator==(const HeapRecord&) const = default;
  FARHEAP_FIELDS(heap, tenant, name, epoch, id, ancestors, owner_epoch, owner_token, owner_label,
                 removed, shards, servers)
};

enum class Lineage : std::uint8_t {
  kSame,
  kAncestor,    // Merely late: ignore it.
  kDescendant,  // Adopt it.
  kFork,        // From another history, as after a restore of etcd: refuse it.
};

/// What the version (`epoch`, `id`) is to `held`, by `held`'s ancestors alone: any later epoch
/// counts as a fork. Versions too far apart for the ancestry to say are taken to be related.
Lineage lineage_of(Epoch epoch, RecordId id, const HeapRecord& held);

/// What `offered` is to `held`. A node replaces its record only with a descendant.
Lineage lineage_of(const HeapRecord& offered, const HeapRecord& held);

/// Whether `record` is proven to descend from `earlier`.
bool lists_ancestor(const HeapRecord& record, const HeapRecord& earlier);

}  // namespace farheap::protocol
