// What servers and coordinators say to each other, one message to a frame.
//
// A server keeps a link to every coordinator that it was told of, proving the pool secret, and
// redials a broken or silent one every 200 ms. It opens each link with `Join`, heartbeats on all of
// them, and obeys whichever speaks, except for records and allowances from a leader that its
// `RollKeeper` has left behind.
// It never stops serving for want of a coordinator.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/release.hpp"
#include "protocol/copy_report.hpp"
#include "protocol/heap_record.hpp"
#include "protocol/numbered_fields.hpp"
#include "protocol/roll.hpp"

namespace farheap::protocol {

inline constexpr std::uint32_t kHeartbeatIntervalMs = 250;

/// The first message on a link. A heartbeat that lists every heap held follows at once.
struct Join {
  ServerId server = 0;
  std::string address;  // Where clients and other servers dial it.
  /// Copies of a shard go to different domains while the pool has two. Empty: the address's host.
  std::string failure_domain;
  std::uint64_t capacity_bytes = 0;  // In footprint bytes.
  std::uint32_t workers = 0;
  Release release = kThisRelease;
  FARHEAP_MESSAGE(16, field<1>(server), field<2>(address), field<3>(failure_domain),
                  field<4>(capacity_bytes), field<5>(workers), field<6>(release))
};

/// The server is not let in. It hangs up and tries again, unless it has been replaced.
struct RefuseServer {
  std::string reason;
  bool is_replaced = false;  // Another process has taken its place, so it ends.
  FARHEAP_MESSAGE(46, field<1>(reason), field<2>(is_replaced))
};

/// Either way, whenever it changes. A coordinator speaks first, before it gives any order.
struct KeyUpdate {
  std::string news;  // A `transport::KeyNews`.
  FARHEAP_MESSAGE(47, field<1>(news))
};

/// To a server, which ignores it. But a host that has restarted resets the link.
struct Nudge {
  FARHEAP_MESSAGE(48)
};

/// From any coordinator, to a server with a disk. It answers at once, without waiting for its disk.
struct DiskProbe {
  bool wants_sync = false;  // It then writes to its log, and answers again once that is synced.
  FARHEAP_MESSAGE(58, field<1>(wants_sync))
};

struct DiskProbeAnswer {
  enum class Kind : std::uint8_t { kAlive, kSyncing, kSynced, kLast = kSynced };

  Kind kind = Kind::kAlive;
  FARHEAP_MESSAGE(59, field<1>(kind))
};

struct ShardUsage {
  ShardIndex shard = 0;
  std::uint64_t bytes = 0;

  bool operator==(const ShardUsage&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(shard), field<2>(bytes))
};

/// One heap as one server holds it.
struct HeapReport {
  HeapId heap = 0;
  Epoch epoch = 0;  // Of the record that the server holds, as is the ID.
  RecordId record = 0;
  std::uint64_t credit_bytes = 0;  // Granted and not yet spent.
  /// The footprint of each shard held. Empty once the server has dropped the heap, which it says
  /// once.
  std::vector<ShardUsage> shards;
  bool owner_connected = false;   // A stream of the record's owner epoch is open.
  bool owner_active = false;      // The owner has sent something in the last second.
  std::uint64_t ended_owner = 0;  // The token of an owner whose lifeline has closed in good order.

  std::uint64_t used_bytes() const {
    std::uint64_t bytes = 0;
    for (const ShardUsage& usage : shards) bytes += usage.bytes;
    return bytes;
  }
  bool operator==(const HeapReport&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(heap), field<2>(epoch), field<3>(record), field<4>(credit_bytes),
                          field<5>(shards), field<6>(owner_connected), field<7>(owner_active),
                          field<8>(ended_owner))
};

enum class FillState : std::uint8_t {
  kRunning,  // Or waiting for its turn.
  kDone,     // Everything in the source has been merged.
  kStalled,  // The source has been out of reach for two seconds, or there is no room.
  kLast = kStalled,
};

/// A shard for which the server is a filling member with a source. Both epoch and source are copied
/// from the `Member`, so that a late report cannot complete a later fill.
struct FillReport {
  HeapId heap = 0;
  ShardIndex shard = 0;
  Epoch since = 0;
  ServerId source = 0;
  FillState state = FillState::kRunning;

  bool operator==(const FillReport&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(heap), field<2>(shard), field<3>(since), field<4>(source),
                          field<5>(state))
};

/// Another server that this one has dialled, and never had an answer from at that address.
struct UnreachedPeer {
  ServerId server = 0;
  bool reaches_others = true;  // Otherwise the fault may be this one's own.

  bool operator==(const UnreachedPeer&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(server), field<2>(reaches_others))
};

/// Of a server that has a flash file.
struct FlashReport {
  std::uint64_t memory_bytes = 0;  // The footprint that fits in memory.
  std::uint64_t memory_used_bytes = 0;
  std::uint64_t spilled_bytes = 0;  // Of values.
  /// On flash, though their copies are preferred and their heaps are being read.
  std::uint64_t preferred_objects = 0;
  // Totals since the start.
  std::uint64_t reads = 0;
  std::uint64_t written_bytes = 0;
  /// Reads have failed or hung for seconds, so no copy here can be counted on. That may pass.
  bool has_failed = false;
  FARHEAP_NUMBERED_FIELDS(field<1>(memory_bytes), field<2>(memory_used_bytes),
                          field<3>(spilled_bytes), field<4>(preferred_objects), field<5>(reads),
                          field<6>(written_bytes), field<7>(has_failed))
};

/// Sent every interval, and early (within about 10 ms) when a fill ends, an owner's last stream
/// closes, or credit is refused. Nothing answers it.
struct Heartbeat {
  std::uint64_t used_bytes = 0;    // The footprint of everything stored.
  std::uint64_t credit_bytes = 0;  // Granted and not yet spent.
  // Totals since the start.
  std::uint64_t objects_read = 0;
  std::uint64_t objects_written = 0;
  std::uint64_t repaired_bytes = 0;
  std::uint32_t busy_percent = 0;  // Of the workers' time in the last interval.
  /// Only the heaps whose report differs from the last one sent on this link.
  std::vector<HeapReport> heaps;
  /// Every fill, each time, until a record ends it.
  std::vector<FillReport> fills;
  /// Every copy of which there is something to say, each time.
  CopyReports copies;
  std::vector<UnreachedPeer> unreached;
  /// Tells this process from any other with the same disk, or a copy of it.
  std::uint64_t run = 0;
  /// It has started from its disk and awaits its `Briefing`, so every copy is unchecked.
  bool is_restarting = false;
  /// How many copies it had dropped before it made these reports. See `Allowance::counted_drops`.
  std::uint64_t drop_count = 0;
  /// It could not keep tombstones for much longer. The leader then waits for no absent server on
  /// account of its shards, since erasures would soon have to wait too.
  bool is_short_of_tombstone_room = false;
  /// It is reached through a proxy or a NAT, whose end looks like its own.
  bool is_forwarded = false;
  /// It is stopping, and confirms no write and no fill. Its copies can be pulled from its memory.
  bool disk_failed = false;
  bool disk_is_only_full = false;  // So it still has all that was confirmed.
  /// It has lately had no descriptor to spare, so a dial of it that fails proves nothing.
  bool lacks_descriptors = false;
  /// See restart.hpp for these two.
  std::uint64_t sync_count = 0;
  std::set<HeapId> heaps_from_old_disk;
  std::optional<FlashReport> flash;
  FARHEAP_MESSAGE(17, field<1>(used_bytes), field<2>(credit_bytes), field<3>(objects_read),
                  field<4>(objects_written), field<5>(repaired_bytes), field<6>(busy_percent),
                  field<7>(heaps), field<8>(fills), field<9>(copies), field<10>(unreached),
                  field<11>(run), field<12>(is_restarting), field<13>(drop_count),
                  field<14>(is_short_of_tombstone_room), field<15>(is_forwarded),
                  field<20>(disk_failed), field<21>(sync_count), field<22>(heaps_from_old_disk),
                  field<26>(lacks_descriptors), field<29>(disk_is_only_full), field<30>(flash))
};

struct HeapLoad {
  HeapId heap = 0;
  std::uint32_t millicores = 0;  // What its reads are estimated to have taken.
  FARHEAP_NUMBERED_FIELDS(field<1>(heap), field<2>(millicores))
};

/// How busy a server must be to count as hot: by default, and at the least.
inline constexpr std::uint32_t kHotPercent = 50;
inline constexpr std::uint32_t kLeastHotPercent = 2;

/// Follows each regular heartbeat of a server that is at work, and covers the time since the last.
struct LoadReport {
  std::uint32_t awake_millicores = 0;
  /// The part of that in which a worker was stopped, throttled or kept from its core.
  std::uint32_t starved_millicores = 0;
  std::vector<HeapLoad> heaps;  // Only from a server that may count as hot.
  FARHEAP_MESSAGE(34, field<1>(awake_millicores), field<2>(starved_millicores), field<3>(heaps))
};

/// Objects read and written, and pages of scans, counts and agent calls, in a second.
struct Traffic {
  std::uint64_t reads = 0;
  std::uint64_t writes = 0;
  std::uint64_t pages = 0;

  bool operator==(const Traffic&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(reads), field<2>(writes), field<3>(pages))
};

/// Sent each second, of the heaps that had any.
struct TrafficReport {
  static constexpr std::chrono::seconds kInterval{1};

  std::map<HeapId, Traffic> heaps;
  FARHEAP_MESSAGE(43, field<1>(heaps))
};

/// Either way. From a server: a peer has named a heap or an epoch that it does not know. A
/// coordinator with a record answers `RecordUpdate`; ask again if none does. From a coordinator:
/// the server answers `RecordUpdate` with the record that it holds.
struct WantRecord {
  HeapId heap = 0;
  FARHEAP_MESSAGE(18, field<1>(heap))
};

/// To a server: adopt it if it is the heap's first or a descendant, and drop the shards in which it
/// is neither a member nor ousted. On an ancestor or a fork, keep everything and answer with the
/// record held. For that a server remembers the last records of the latest 1,000 heaps that it
/// dropped. To an owner: see `Watch`.
struct RecordUpdate {
  HeapRecord record;
  FARHEAP_MESSAGE(19, field<1>(record))
};

struct TenantAllowance {
  std::string tenant;
  std::uint64_t limit_bytes = 0;

  bool operator==(const TenantAllowance&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(tenant), field<2>(limit_bytes))
};

/// A server grants credit only while used bytes plus credit stay within `limit_bytes`, and the same
/// sum for a listed tenant or heap within its own. What lies between the limit and the capacity is
/// for repair. It replaces the last allowance. Before the first, the limit is the capacity.
struct Allowance {
  std::uint64_t limit_bytes = 0;
  std::vector<TenantAllowance> tenants;
  std::map<HeapId, std::uint64_t> heap_limit_bytes;
  /// The owner epoch of each owner whose process has ended. Its credit lapses once it has no
  /// connection.
  std::map<HeapId, Epoch> ended_owners;
  /// The `Heartbeat::drop_count` that these limits rest on, once they rest on any. A dropped copy
  /// now lies elsewhere and its room must not be sold, so the server lowers them by its later
  /// drops.
  std::optional<std::uint64_t> counted_drops;

  bool operator==(const Allowance&) const = default;
  FARHEAP_MESSAGE(20, field<1>(limit_bytes), field<2>(tenants), field<3>(heap_limit_bytes),
                  field<4>(ended_owners), field<5>(counted_drops))
};

/// Asks for a walk, in slices, of a server's copy of one shard. `Digest` answers it.
struct WantDigest {
  HeapId heap = 0;
  ShardIndex shard = 0;
  std::uint64_t walk = 0;  // Names this request.
  FARHEAP_MESSAGE(21, field<1>(heap), field<2>(shard), field<3>(walk))
};

struct Digest {
  HeapId heap = 0;
  ShardIndex shard = 0;
  /// The copy is complete, took no write during the walk, and has no write that is not known to be
  /// saved. Only two such digests can be compared.
  bool steady = false;
  /// The newest version applied, which tells whether two walks saw the same writes.
  Epoch owner_epoch = 0;
  std::uint64_t write_number = 0;
  std::uint64_t objects = 0;  // Tombstones are left out of all three.
  std::uint64_t sum = 0;      // The wrapping sum of each object's key hash times (checksum | 2^32).
  std::uint64_t corrupt = 0;  // Objects that fail their checksum.
  std::optional<std::uint64_t> walk;  // Empty from a server of 0.7.

  /// Every coordinator gets each digest, which may be of a walk that began before its question.
  bool answers(const WantDigest& want) const {
    return heap == want.heap && shard == want.shard && walk.value_or(want.walk) == want.walk;
  }
  FARHEAP_MESSAGE(22, field<1>(heap), field<2>(shard), field<3>(steady), field<4>(owner_epoch),
                  field<5>(write_number), field<6>(objects), field<7>(sum), field<8>(corrupt),
                  field<9>(walk))
};

}  // namespace farheap::protocol
