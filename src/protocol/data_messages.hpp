// What clients and other servers say to a memory server over a stream.
//
// Each frame is one `DataRequest` or one `DataReply`. A reply repeats its request's ID, and
// is matched by that alone: a server whose disk has failed leaves some requests unanswered.
// `Write` and `AskCredit` are run and answered in the order of their arrival; other
// replies may overtake. Any request may be repeated. Views borrow the frame that they came from.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/extent.hpp"
#include "protocol/object.hpp"
#include "protocol/snapshot.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

inline constexpr std::uint32_t kDataProtocolVersion = 2;
/// Servers and coordinators of release 0.4 greet with this.
inline constexpr std::uint32_t kOldestDataProtocolVersion = 1;
/// A page of objects ends once it is this large, so it may exceed this by its last object.
inline constexpr std::size_t kPageBytes = std::size_t{256} << 10;
/// A scan's page ends before a larger value, unless it starts at that value's very hash. So a
/// reader gets a short page as a warning. Servers of release 0.5 give none.
inline constexpr std::size_t kLargestUnannouncedValueBytes = std::size_t{1} << 20;

enum class DataStatus : std::uint8_t {
  kOk,
  kBehind,       // The server lacks that record or epoch, and is fetching it. Ask again soon.
  kStale,        // The server has a newer epoch of the shard. Fetch the record.
  kFenced,       // The heap has a newer owner, or was removed.
  kNotServed,    // The server holds no complete copy of the shard.
  kNoSpace,      // The server is out of memory. Send it again later.
  kWrongServer,  // Another server used to listen at this address.
  kDenied,       // The key does not open this heap, or allow this request.
  kBadRequest,   // Repeating it will not help: an unknown agent, say.
  kBadVersion,
  // Only for a section: see protocol/seen_note.hpp.
  kHeld,  // Send it again once every member has seen it.
  kKept,  // Taken. Much of what it replaced is kept until a watermark passes it.
  kLast = kKept,
};

/// The answer to any request that fails as a whole.
struct Refusal {
  DataStatus status = DataStatus::kBadRequest;
  std::string_view reason;
  FARHEAP_FIELDS(status, reason)
};

/// The answer to a request that has nothing to return.
struct Acknowledged {
  FARHEAP_FIELDS()
};

// ---- Greeting and liveness ----

/// Comes first, and again after `kBehind`. With an owner epoch, it binds the connection to that
/// owner of the heap, whose epoch and token must be those in the server's record: a higher epoch is
/// `kBehind`, and anything else `kFenced`. With epoch 0 the peer is another server, which must
/// hold the pool's secret, and sends only pings and pulls. Or it is a reader
/// (protocol/snapshot.hpp), or with the owner's token a lifeline (protocol/owner_lifeline.hpp).
struct Hello {
  std::uint32_t version = kDataProtocolVersion;
  ServerId server = 0;
  HeapId heap = 0;
  std::uint64_t owner_epoch = 0;
  std::uint64_t owner_token = 0;
  FARHEAP_FIELDS(version, server, heap, owner_epoch, owner_token)
};

struct ChannelOffer {
  std::uint64_t id = 0;
  std::uint16_t port = 0;
  FARHEAP_FIELDS(id, port)
};

/// What an owner knows that saves its successor from waiting. A server keeps the last that the
/// present owner sent, for the next `Welcome`. Answered by `Acknowledged`.
struct SaveNotice {
  /// The owner that closed the heap with every write saved, or zero.
  std::uint64_t closed_by = 0;
  /// For each shard, every write that was ever sent under an epoch below this one is saved.
  std::vector<std::uint64_t> saved_below_epoch;
  FARHEAP_FIELDS(closed_by, saved_below_epoch)
};

struct Welcome {
  std::vector<ChannelOffer> channels;  // For an owner: one for each worker, the preferred first.
  SaveNotice save_notice;
  FARHEAP_FIELDS(channels, save_notice)

  /// A node has no use for the notice, so that carries the run ID of the server's heartbeats. It is
  /// zero where they have none, as in 0.5.
  static Welcome for_node(ChannelOffer seen, std::uint64_t run) {
    return {.channels = {seen}, .save_notice = {.closed_by = run}};
  }
  std::uint64_t run_for_node() const { return save_notice.closed_by; }
};

/// Answered by `Acknowledged`.
struct Ping {
  FARHEAP_FIELDS()
};

/// The same, but its answer does not wait for the server's disk. Since 0.7.
struct UrgentPing {
  FARHEAP_FIELDS()
};

// ---- Writes and credit ----

/// A run of one shard's stream. A member, complete or filling, takes it only at exactly its own
/// shard epoch. It applies each record that is newer than the stored object (or tombstone), and
/// need not check for gaps. It acknowledges one under its watermark only if `saved` covers it too,
/// and otherwise says `kBehind`, as it does if it holds a later owner's writes.
struct WriteSection {
  ShardIndex shard = 0;
  std::uint64_t shard_epoch = 0;
  /// The watermark: every member has all writes up to here, earlier owners' included. It only rises
  /// at a server. Objects and tombstones above it form the *tail*. Those at or below it leave the
  /// tail, and a member of a settled shard then forgets such tombstones.
  Version saved;
  std::uint64_t first_number = 0;  // The records are numbered upwards from here.
  std::string_view records;        // `WriteRecord`s. With none, only the watermark moves.
  FARHEAP_FIELDS(shard, shard_epoch, saved, first_number, records)
};

struct Write {
  std::vector<WriteSection> sections;
  FARHEAP_FIELDS(sections)
};

/// The space that a server holds back for one owner. The owner's writes lower it by the footprint
/// that they add and raise it by what they free, within 0 and the last `wanted_bytes`. Repairs
/// leave it alone. It lapses when the owner's last connection closes. A write is never refused for
/// want of credit.
struct Balance {
  std::uint64_t credit_bytes = 0;
  std::uint64_t used_bytes = 0;  // The footprint of all that the server holds of this heap.
  FARHEAP_FIELDS(credit_bytes, used_bytes)
};

struct Written {
  std::vector<DataStatus> sections;  // One for each section, in order.
  Balance balance;                   // After these writes.
  FARHEAP_FIELDS(sections, balance)
};

/// Sets the credit to `wanted_bytes`. A server short of room gives less, but gives `needed_bytes`
/// if it can at all, and takes back only what is over `wanted_bytes`.
struct AskCredit {
  std::uint64_t needed_bytes = 0;
  std::uint64_t wanted_bytes = 0;
  FARHEAP_FIELDS(needed_bytes, wanted_bytes)
};

/// Raises the credit to this, whatever the allowance: the owner has already bought it, on a link
/// that has broken or from a server that a shard has left. Answered by `Acknowledged`. For a loan,
/// see protocol/loan.hpp.
struct ClaimCredit {
  std::uint64_t bytes = 0;
  FARHEAP_FIELDS(bytes)
};

struct CreditGrant {
  Balance balance;
  /// Owners together hold much of what the server, or the tenant's quota, has left to sell. Servers
  /// of 0.4 say so only if the quota limited this grant.
  bool is_short = false;
  FARHEAP_FIELDS(balance, is_short)
};

// ---- Reads ----
//
// A complete member answers them. So does a filling one that its source would complete, after it
// has pulled what they read or finished its fill; the owner must know that it holds the owner's
// shard epoch. Any other says `kNotServed`.

struct StoredObject {
  ContainerId container = 0;
  Version version;
  std::uint32_t checksum = 0;
  bool erased = false;
  std::string_view key;
  std::string_view value;
  FARHEAP_FIELDS(container, version, checksum, erased, key, value)
};

struct Read {
  ShardIndex shard = 0;
  ContainerId container = 0;
  std::string_view key;
  FARHEAP_FIELDS(shard, container, key)
};

struct ReadResult {
  std::optional<StoredObject> object;  // Empty if absent or erased. Sent unverified.
  FARHEAP_FIELDS(object)
};

/// Replaces a stored object that fails its checksum, version included, with the other copy's state
/// (`erased` if that has none). It does nothing if the stored object is sound, or was written by
/// the present owner after `as_of`. Answered by `Acknowledged`. From a read-only key, only the
/// object's container and key count, and the server asks the other copy itself.
struct Mend {
  ShardIndex shard = 0;
  Version as_of;
  StoredObject object;
  FARHEAP_FIELDS(shard, as_of, object)
};

/// Lists a container's live objects in the shard whose `key_hash` is in [from_hash, next_hash).
/// The server chooses `next_hash`. A page may be empty and unordered.
struct Scan {
  ShardIndex shard = 0;
  ContainerId container = 0;
  std::uint64_t from_hash = 0;
  bool keys_only = false;
  FARHEAP_FIELDS(shard, container, from_hash, keys_only)
};

struct ScanItem {
  std::uint32_t checksum = 0;
  std::string_view key;
  std::string_view value;
  FARHEAP_FIELDS(checksum, key, value)
};

struct ScanResult {
  std::vector<ScanItem> items;
  std::optional<std::uint64_t> next_hash;  // Empty at the end of the shard.
  FARHEAP_FIELDS(items, next_hash)
};

struct Count {
  ShardIndex shard = 0;
  ContainerId container = 0;
  FARHEAP_FIELDS(shard, container)
};

struct CountResult {
  std::uint64_t objects = 0;
  FARHEAP_FIELDS(objects)
};

/// Runs an agent over `keys`, or with none over one page of a scan from `from_hash`. With keys, a
/// nonzero `from_hash` lets it stop at a result that large, and `next_hash` counts the keys done.
struct CallAgent {
  ShardIndex shard = 0;
  ContainerId container = 0;
  std::string_view agent;
  std::string_view arguments;
  std::vector<std::string_view> keys;
  std::uint64_t from_hash = 0;
  FARHEAP_FIELDS(shard, container, agent, arguments, keys, from_hash)
};

struct AgentResult {
  std::string_view result;
  std::optional<std::uint64_t> next_hash;
  std::optional<std::string_view>
      corrupt_key;  // If set, this object failed, and there is no result.
  FARHEAP_FIELDS(result, next_hash, corrupt_key)
};

// ---- Levelling and repair ----

/// Reads a member's tail, complete or filling, at exactly this shard epoch. The `Hello` has already
/// fenced earlier owners, so none of their writes can follow it. Answered by an `ObjectPage` with
/// the present state of each object in the tail. The cursor starts at 0 and is the server's own.
///
/// The page's `next_container` is the first owner whose writes the member has *in view*: whatever
/// was saved after one of them is in this tail or under this watermark. The largest number stands
/// for none, and a server of 0.5.0 always says zero. A complete member has every write in view.
///
/// A program of 0.5.0 would save a write that is out of view again. So while no member is complete,
/// a page with one is refused for `kOutOfView`, unless the cursor has `kWeighsView` added.
struct ReadTail {
  static constexpr std::string_view kOutOfView = "the tail may be old; upgrade this program";
  /// Only for a server that has given that reason.
  static constexpr std::uint64_t kWeighsView = std::uint64_t{1} << 63;

  ShardIndex shard = 0;
  std::uint64_t shard_epoch = 0;
  std::uint64_t cursor = 0;
  FARHEAP_FIELDS(shard, shard_epoch, cursor)
};

/// A filling member copies all objects and tombstones with a hash in [from_hash, next). The source
/// must have reached `shard_epoch` (else `kBehind`), so that it refuses older writes, and must hold
/// the shard, as a member or ousted. The puller merges by version, keeps every tombstone
/// until it is complete, and puts in its tail what is above both its own watermark and the page's.
///
/// After the objects come the older versions that the unsaved ones replaced, and then a tombstone
/// of version zero, which only says that those are all there. A source that lacks some sends
/// neither. What an unsaved drop has erased is sent too, in each page after that drop.
///
/// A fill that has missed some ends by pulling `kKeptForUndo`, whose cursor is the source's own.
/// That lists every such older version, with the same tombstone in each page.
///
/// A fill starts by pulling `kHeldWrites` in the same way. That lists the key and version of each
/// write that the source has held (protocol/seen_note.hpp), as a tombstone that is not to be
/// merged.
struct Pull {
  HeapId heap = 0;
  ShardIndex shard = 0;
  std::uint64_t shard_epoch = 0;
  ContainerId from_container = 0;  // Containers go in order, and each one's objects by hash.
  std::uint64_t from_hash = 0;
  FARHEAP_FIELDS(heap, shard, shard_epoch, from_container, from_hash)
};

/// No container has these IDs.
inline constexpr ContainerId kKeptForUndo = (ContainerId{1} << 63) + 1;
inline constexpr ContainerId kHeldWrites = kKeptForUndo + 1;

/// The same as the pull, but it leaves out the objects and tombstones up to a version, which the
/// puller has from an earlier span. The source must be at exactly the shard epoch, so a page's
/// watermark covers no write that was saved after the puller had been ousted.
struct PullNewer {
  static constexpr ContainerId kLeastOffer = kHeldWrites + 1;

  /// A source that knows this request gives this as `next_container` in its pages of `kHeldWrites`.
  /// If the date has a limit, that must be the page's watermark.
  static ContainerId offer(const SaveDate& date) {
    return kLeastOffer + (4 * date.epoch) + (date.is_exact ? 2 : 0) + (date.up_to ? 1 : 0);
  }
  /// Empty if the page makes no offer.
  static std::optional<SaveDate> date_in(ContainerId next_container, Version saved) {
    if (next_container < kLeastOffer) return std::nullopt;
    const std::uint64_t code = next_container - kLeastOffer;
    return SaveDate{code / 4, (code & 1) != 0 ? std::optional(saved) : std::nullopt,
                    (code & 2) != 0};
  }

  Pull from;
  Version above;
  FARHEAP_FIELDS(from, above)
};

/// What a filling member pulls to answer a read: one container's objects and tombstones with a hash
/// below `until_hash`. The source must be at exactly the shard epoch. The last page's `next` is
/// `until_hash`.
struct PullStretch {
  /// A page's `next_container` is this plus a shard epoch: its watermark covers every write that
  /// was saved before that epoch. A server of release 0.4 gives less.
  static constexpr ContainerId kEpochMark = ContainerId{3} << 62;
  /// Added to that if the page's newest object was saved in none of the sender's ousted spans.
  static constexpr ContainerId kOnlyPulled = ContainerId{1} << 61;

  Pull from;
  std::optional<std::uint64_t> until_hash;  // Empty for the end of the shard.
  FARHEAP_FIELDS(from, until_hash)
};

struct ObjectPage {
  Version saved;  // The sender's watermark.
  std::vector<StoredObject> objects;
  std::optional<std::uint64_t> next;  // Empty after the last page.
  ContainerId next_container = 0;     // The other half of a `Pull`'s cursor.
  FARHEAP_FIELDS(saved, objects, next, next_container)
};

// ---- Comparing a copy that came from a disk (protocol/restart.hpp) ----

/// Asks another holder, at exactly this shard epoch, for its `CopyState`.
struct AskState {
  HeapId heap = 0;
  ShardIndex shard = 0;
  std::uint64_t shard_epoch = 0;
  FARHEAP_FIELDS(heap, shard, shard_epoch)
};

struct CopyState {
  Extent extent;
  Version saved;
  Version newest;
  bool is_checked = false;  // It has not come from a disk, or has passed its own comparison.
  FARHEAP_FIELDS(extent, saved, newest, is_checked)
};

/// Answered by an `ObjectPage` with no watermark, of the objects in the holder's tail that
/// are newer than `above`. The cursor starts at 0 and is the holder's own.
struct PullTail {
  AskState copy;
  Version above;
  std::uint64_t cursor = 0;
  FARHEAP_FIELDS(copy, above, cursor)
};

/// The same as the pull, but a copy that has yet to pass answers it too. Its objects can mend
/// corrupt ones of the same version, and what it lacks proves nothing.
struct PullUnchecked {
  /// The reason with which such a copy refuses any other pull.
  static constexpr std::string_view kOffer = "the copy is unchecked";
  /// Added to a page's marks if the other holders' word cannot make the copy pass. Without it, the
  /// copy is worth asking again.
  static constexpr ContainerId kCannotPass = ContainerId{1} << 60;

  PullStretch pull;
  FARHEAP_FIELDS(pull)
};

struct DataRequest {
  using Body =
      std::variant<Hello, Ping, Write, AskCredit, Read, Mend, Scan, Count, CallAgent, ReadTail,
                   Pull, SaveNotice, ClaimCredit, PullStretch, AskState, PullTail, PullUnchecked,
                   Freeze, Thaw, ReleaseShard, PullNewer, UrgentPing>;
  std::uint64_t id = 0;
  Body body;
  FARHEAP_FIELDS(id, body)
};

struct DataReply {
  using Body = std::variant<Refusal, Welcome, Acknowledged, Written, CreditGrant, ReadResult,
                            ScanResult, CountResult, AgentResult, ObjectPage, CopyState, Frozen>;
  std::uint64_t id = 0;
  Body body;
  FARHEAP_FIELDS(id, body)
};

}  // namespace farheap::protocol
