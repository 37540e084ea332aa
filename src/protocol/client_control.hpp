// What a heap's owner and a coordinator say to each other, one message to a frame.
//
// One coordinator leads, and the others answer `kNotLeader`. A client keeps one link, which any
// number of its heaps may share, proving its tenant's key. It moves to the next address when the
// link breaks, on `kNotLeader`, or when a request has had no answer for a second, pausing 50 ms
// after each full round. Every request gets one prompt `HeapReply` and may safely be repeated.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "base/release.hpp"
#include "protocol/heap_record.hpp"
#include "protocol/numbered_fields.hpp"

namespace farheap::protocol {

enum class Verdict : std::uint8_t {
  kOk,
  kRetry,      // Not yet: ask this coordinator again in about 50 ms.
  kNotLeader,  // Ask another coordinator.
  kNotFound,
  kInUse,
  kFenced,  // The heap has a later owner, or was removed.
  kPoolFull,
  kDenied,
  kInvalid,
  kLast = kInvalid,
};

/// Names the caller in every request after the open.
struct Ownership {
  HeapId heap = 0;
  Epoch owner_epoch = 0;
  // By these a leader knows an owner whose records etcd has lost. They are zero from 0.6.
  std::uint64_t token = 0;
  Epoch record_epoch = 0;
  RecordId record = 0;
  FARHEAP_NUMBERED_FIELDS(field<1>(heap), field<2>(owner_epoch), field<3>(token),
                          field<4>(record_epoch), field<5>(record))
};

/// Takes ownership of the link's tenant's heap, and starts a `Watch`. The answer is `kRetry` while
/// the last owner is being given time to answer, or while the pool has too few servers.
struct OpenHeap {
  std::uint64_t request = 0;
  std::string name;
  bool create = true;
  bool take_over = false;
  std::uint64_t token = 0;  // Random, not zero, and the same in each repeat of one open.
  std::string label;        // Such as "host:pid", for operators.
  /// The token of an earlier owner that the caller has seen, on its own machine, to have ended.
  std::uint64_t ended_owner = 0;
  /// Replaces an owner that stays silent for so long while it is asked for.
  std::optional<std::uint64_t> replace_after_ms;
  std::string site;        // Where the process runs, as in client/site.hpp.
  bool is_keeper = false;  // See owner_label.hpp.
  Release release = kThisRelease;
  std::uint32_t read_width = 0;  // Zero keeps the heap's.
  FARHEAP_MESSAGE(23, field<1>(request), field<2>(name), field<3>(create), field<4>(take_over),
                  field<5>(token), field<6>(label), field<7>(ended_owner),
                  field<8>(replace_after_ms), field<9>(site), field<10>(is_keeper),
                  field<11>(release), field<12>(read_width))
};

/// Opens nothing, but asks the owner to hand the heap over. Repeat it for as long as that is
/// wanted. `kInUse` says that the owner ignores it.
struct RequestHandover {
  /// An owner that has sealed its heap lets go once it has had no such request for so long.
  static constexpr std::chrono::seconds kSilenceToLetGo{2};

  std::uint64_t request = 0;
  std::string name;
  FARHEAP_MESSAGE(49, field<1>(request), field<2>(name))
};

/// To the owner, for each `RequestHandover`.
struct HandoverNotice {
  FARHEAP_MESSAGE(50)
};

/// To an owner: the pool is short of space, so return all credit that is not in use.
struct RecallCredit {
  FARHEAP_MESSAGE(51)
};

/// From an owner with nothing else to ask: does this coordinator still lead? Also a `Watch`, but
/// the answer has no record.
struct OwnerHeartbeat {
  std::uint64_t request = 0;
  Ownership owner;
  FARHEAP_MESSAGE(52, field<1>(request), field<2>(owner))
};

/// From an owner that hangs up and lives on. Without it, a link that its host closes in good order
/// shows that the process has ended. A leader does not answer it.
struct Farewell {
  std::uint64_t request = 0;
  Ownership owner;
  FARHEAP_MESSAGE(53, field<1>(request), field<2>(owner))
};

/// Fetches the record. From then on this link gets a `RecordUpdate` for each change, and any
/// `OwnerPing`. Send it for each open heap on every new link, and when a server says "stale".
struct Watch {
  std::uint64_t request = 0;
  Ownership owner;
  /// A server holds the owner's lifeline. The answer comes once the stored record says so.
  bool has_lifeline = false;
  FARHEAP_MESSAGE(24, field<1>(request), field<2>(owner), field<3>(has_lifeline))
};

/// A member has owed an answer, or refused to connect, for 250 ms. Repeat it every 250 ms while
/// that lasts. A server that the coordinator cannot hear either is soon replaced everywhere. One
/// that it can hear is replaced in this heap alone, after two seconds of reports. `kRetry` says
/// that the pool is overloaded, and that every 700 ms will do. Also a `Watch`.
struct ReportUnreachable {
  std::uint64_t request = 0;
  Ownership owner;
  ServerId server = 0;
  /// Whether it answers pings meanwhile, as one does that waits for its disk. 0.6 does not say.
  std::optional<bool> answers_pings;
  FARHEAP_MESSAGE(25, field<1>(request), field<2>(owner), field<3>(server), field<4>(answers_pings))
};

/// A member answers, but for over a second has kept the owner waiting far longer than the others.
/// It is replaced in this heap, if a sound server can take its place. Repeat it while that lasts.
struct ReportSlow {
  std::uint64_t request = 0;
  Ownership owner;
  ServerId server = 0;
  FARHEAP_MESSAGE(33, field<1>(request), field<2>(owner), field<3>(server))
};

/// A member answers on its stream, but not the owner's datagrams. Repeat it every second while that
/// lasts. It changes no record, and only shows in the status.
struct ReportBadPath {
  std::uint64_t request = 0;
  Ownership owner;
  ServerId server = 0;
  bool only_large = false;  // Small datagrams get through.
  FARHEAP_MESSAGE(35, field<1>(request), field<2>(owner), field<3>(server), field<4>(only_large))
};

/// The owner has read every member's tail at this shard epoch, and its rewrite of them is saved.
struct LevelledShard {
  ShardIndex shard = 0;
  Epoch shard_epoch = 0;
  Version watermark;            // The members' highest. All that they had above it was rewritten.
  Epoch saved_below_epoch = 0;  // From the save notice. A copy ousted by then needs nothing.
  FARHEAP_NUMBERED_FIELDS(field<1>(shard), field<2>(shard_epoch), field<3>(watermark),
                          field<4>(saved_below_epoch))
};

/// These shards have ousted copies that may hold an earlier owner's unsaved writes. Where the shard
/// is still at that epoch, has a complete member and pulls from no ousted copy, the leader sets
/// them aside with the watermark as their cutoff. Repeat it until the shard's epoch changes.
struct SetAside {
  std::uint64_t request = 0;
  Ownership owner;
  std::vector<LevelledShard> shards;
  FARHEAP_MESSAGE(36, field<1>(request), field<2>(owner), field<3>(shards))
};

/// The owner has neither saved a write to the shard nor levelled it in the epochs [since, until).
struct IdleEpochs {
  ShardIndex shard = 0;
  Epoch since = 0;
  Epoch until = 0;
  FARHEAP_NUMBERED_FIELDS(field<1>(shard), field<2>(since), field<3>(until))
};

/// The leader extends the spans of ousted copies over these epochs. Repeat it until it is `kOk`.
struct SavedNothing {
  std::uint64_t request = 0;
  Ownership owner;
  std::vector<IdleEpochs> shards;
  FARHEAP_MESSAGE(37, field<1>(request), field<2>(owner), field<3>(shards))
};

/// A member has refused `bytes` of credit that an allocation in `shard` is waiting for. `kRetry`:
/// room is being made, by a larger allowance or a move, so ask the shard's members again and report
/// again if refused. `kPoolFull`: throw, with the reply's message. Also a `Watch`.
struct ReportFull {
  std::uint64_t request = 0;
  Ownership owner;
  ServerId server = 0;
  ShardIndex shard = 0;
  std::uint64_t bytes = 0;
  FARHEAP_MESSAGE(26, field<1>(request), field<2>(owner), field<3>(server), field<4>(shard),
                  field<5>(bytes))
};

/// Gives the heap up, or with `destroy` removes it and frees its space.
struct CloseHeap {
  std::uint64_t request = 0;
  Ownership owner;
  bool destroy = false;
  FARHEAP_MESSAGE(27, field<1>(request), field<2>(owner), field<3>(destroy))
};

/// Fetches the record of one of the tenant's heaps, for a reader (protocol/snapshot.hpp). No later
/// one had been published when the request was sent.
struct FindHeap {
  std::uint64_t request = 0;
  std::string name;
  HeapId heap = 0;  // Unless zero, it overrides the name.
  /// With this, it is refused unless that name is free and a clone would fit.
  std::optional<std::string> clone_name;
  FARHEAP_MESSAGE(40, field<1>(request), field<2>(name), field<3>(heap), field<4>(clone_name))
};

/// A copy that moves loses its snapshots, so the leader puts off the moves that can wait.
struct StillReading {
  static constexpr std::chrono::seconds kInterval{1};

  std::uint64_t request = 0;
  HeapId heap = 0;
  /// For each shard, the servers that still have the snapshot, as far as the reader knows. A reader
  /// of 0.6 names none.
  std::vector<std::vector<ServerId>> holders;
  FARHEAP_MESSAGE(41, field<1>(request), field<2>(heap), field<3>(holders))
};

/// Gives a heap its name in place of an unfinished one. It may come on any of the tenant's links.
struct NameHeap {
  std::uint64_t request = 0;
  Ownership owner;
  std::string name;
  FARHEAP_MESSAGE(42, field<1>(request), field<2>(owner), field<3>(name))
};

struct HeapReply {
  std::uint64_t request = 0;
  Verdict verdict = Verdict::kOk;
  std::string message;               // For a person, unless `kOk`.
  std::optional<HeapRecord> record;  // With `kOk`, except after a close.
  /// For an open, of the owner that is in its way. The site is as in client/site.hpp.
  std::uint64_t owner_token = 0;
  std::string owner_site;
  /// With `kRetry` for an open: the heap has an owner, which is being given time to answer.
  bool is_asking_owner = false;
  /// With `kRetry` for a `ReportFull`: the leader cannot tell whether there is room.
  bool is_room_uncounted = false;
  Release release = kThisRelease;  // The coordinator's.

  static HeapReply asking_owner() {
    return {.verdict = Verdict::kRetry,
            .message = "the heap's last owner is being given time to answer",
            .is_asking_owner = true};
  }
  static HeapReply room_uncounted() {
    return {.verdict = Verdict::kRetry,
            .message = "the pool's room cannot be counted until more servers report",
            .is_room_uncounted = true};
  }
  FARHEAP_MESSAGE(28, field<1>(request), field<2>(verdict), field<3>(message), field<4>(record),
                  field<5>(owner_token), field<6>(owner_site), field<7>(is_asking_owner),
                  field<8>(is_room_uncounted), field<9>(release))
};

/// An owner's answer to each `HandoverNotice` that it heeds. It gets no reply.
struct HandingOver {
  std::uint64_t request = 0;
  Ownership owner;
  FARHEAP_MESSAGE(44, field<1>(request), field<2>(owner))
};

/// Someone else wants the heap. An owner that still has it open sends the same message back.
struct OwnerPing {
  Ownership owner;
  FARHEAP_MESSAGE(29, field<1>(owner))
};

/// From the command line, on a link that proves the pool secret. Both bodies are JSON, so that
/// tools outlive changes to what is reported.
struct OperatorCall {
  std::string command;
  std::string arguments;
  FARHEAP_MESSAGE(30, field<1>(command), field<2>(arguments))
};

struct OperatorReply {
  Verdict verdict = Verdict::kOk;
  std::string body;  // A message for a person, unless `kOk`.
  FARHEAP_MESSAGE(31, field<1>(verdict), field<2>(body))
};

}  // namespace farheap::protocol
