#include "protocol/compat/release_0_6.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "protocol/owner_label.hpp"
#include "protocol/wire.hpp"

/// The fields that a struct had in 0.6, in their order on the wire. These lists never change.
#define FARHEAP_LAYOUT_IN_0_6(Struct, ...)                           \
  template <>                                                        \
  struct OuterLayout<Struct> {                                       \
    static auto fields_of(auto& m) { return std::tie(__VA_ARGS__); } \
  }

namespace farheap::protocol {

FARHEAP_LAYOUT_IN_0_6(Join, m.server, m.address, m.failure_domain, m.capacity_bytes, m.workers);
FARHEAP_LAYOUT_IN_0_6(ShardUsage, m.shard, m.bytes);
FARHEAP_LAYOUT_IN_0_6(HeapReport, m.heap, m.epoch, m.record, m.credit_bytes, m.shards,
                      m.owner_connected, m.owner_active);
FARHEAP_LAYOUT_IN_0_6(FillReport, m.heap, m.shard, m.since, m.source, m.state);
FARHEAP_LAYOUT_IN_0_6(Heartbeat, m.used_bytes, m.credit_bytes, m.objects_read, m.objects_written,
                      m.repaired_bytes, m.busy_percent, m.heaps, m.fills);
FARHEAP_LAYOUT_IN_0_6(HeapLoad, m.heap, m.millicores);
FARHEAP_LAYOUT_IN_0_6(LoadReport, m.awake_millicores, m.starved_millicores, m.heaps);
FARHEAP_LAYOUT_IN_0_6(Traffic, m.reads, m.writes, m.pages);
FARHEAP_LAYOUT_IN_0_6(TrafficReport, m.heaps);
FARHEAP_LAYOUT_IN_0_6(WantRecord, m.heap);
FARHEAP_LAYOUT_IN_0_6(RecordUpdate, m.record);
FARHEAP_LAYOUT_IN_0_6(TenantAllowance, m.tenant, m.limit_bytes);
FARHEAP_LAYOUT_IN_0_6(Allowance, m.limit_bytes, m.tenants);
FARHEAP_LAYOUT_IN_0_6(WantDigest, m.heap, m.shard);
FARHEAP_LAYOUT_IN_0_6(Digest, m.heap, m.shard, m.steady, m.owner_epoch, m.write_number, m.objects,
                      m.sum, m.corrupt);
FARHEAP_LAYOUT_IN_0_6(Ownership, m.heap, m.owner_epoch);
FARHEAP_LAYOUT_IN_0_6(OpenHeap, m.request, m.name, m.create, m.take_over, m.token, m.label);
FARHEAP_LAYOUT_IN_0_6(Watch, m.request, m.owner);
FARHEAP_LAYOUT_IN_0_6(ReportUnreachable, m.request, m.owner, m.server);
FARHEAP_LAYOUT_IN_0_6(ReportSlow, m.request, m.owner, m.server);
FARHEAP_LAYOUT_IN_0_6(ReportBadPath, m.request, m.owner, m.server, m.only_large);
FARHEAP_LAYOUT_IN_0_6(LevelledShard, m.shard, m.shard_epoch, m.watermark, m.saved_below_epoch);
FARHEAP_LAYOUT_IN_0_6(SetAside, m.request, m.owner, m.shards);
FARHEAP_LAYOUT_IN_0_6(IdleEpochs, m.shard, m.since, m.until);
FARHEAP_LAYOUT_IN_0_6(SavedNothing, m.request, m.owner, m.shards);
FARHEAP_LAYOUT_IN_0_6(ReportFull, m.request, m.owner, m.server, m.shard, m.bytes);
FARHEAP_LAYOUT_IN_0_6(CloseHeap, m.request, m.owner, m.destroy);
FARHEAP_LAYOUT_IN_0_6(FindHeap, m.request, m.name, m.heap, m.clone_name);
FARHEAP_LAYOUT_IN_0_6(StillReading, m.request, m.heap);
FARHEAP_LAYOUT_IN_0_6(NameHeap, m.request, m.owner, m.name);
FARHEAP_LAYOUT_IN_0_6(HeapReply, m.request, m.verdict, m.message, m.record);
FARHEAP_LAYOUT_IN_0_6(HandingOver, m.request, m.owner);
FARHEAP_LAYOUT_IN_0_6(OwnerPing, m.owner);
FARHEAP_LAYOUT_IN_0_6(OperatorCall, m.command, m.arguments);
FARHEAP_LAYOUT_IN_0_6(OperatorReply, m.verdict, m.body);
FARHEAP_LAYOUT_IN_0_6(Briefing, m.heaps);
FARHEAP_LAYOUT_IN_0_6(WaiveCheck, m.heap, m.shard, m.shard_epoch);

namespace compat {
namespace {

struct Retired {
  FARHEAP_FIELDS()
};

/// A frame starts with the position in this list.
using OldMessage =
    std::variant<Join, Heartbeat, WantRecord, RecordUpdate, Allowance, WantDigest, Digest, OpenHeap,
                 Watch, ReportUnreachable, ReportFull, CloseHeap, HeapReply, OwnerPing,
                 OperatorCall, OperatorReply, Roll, Retired, ReportSlow, LoadReport, ReportBadPath,
                 SetAside, SavedNothing, Briefing, WaiveCheck, FindHeap, StillReading, NameHeap,
                 TrafficReport, HandingOver>;

template <class Message>
concept IsUnchanged = requires(OldMessage old) { old.emplace<Message>(); };

// In a heartbeat of 0.6, all other news is a fill report from a source that no server has.
constexpr ServerId kIdleNoteSource = UINT64_MAX;
constexpr ServerId kDamageNoteSource = UINT64_MAX - 1;
constexpr ServerId kReleaseNoteSource = UINT64_MAX - 2;  // Only a leader of 0.4 read it.
constexpr ServerId kUncheckedNoteSource = UINT64_MAX - 3;
constexpr ServerId kMissingNoteSource = UINT64_MAX - 4;
constexpr ServerId kTombstoneNoteSource = UINT64_MAX - 5;
constexpr ServerId kSpanNoteSource = UINT64_MAX - 6;
constexpr ServerId kUnreachedNoteSource = UINT64_MAX - 16;
constexpr ServerId kDropNoteSource = UINT64_MAX - 24;
constexpr ServerId kRunNoteSource = UINT64_MAX - 32;

void read_servers_note(const FillReport& note, Heartbeat& beat) {
  if (note.source == kUncheckedNoteSource) beat.is_restarting = true;
  if (note.source == kTombstoneNoteSource) beat.is_short_of_tombstone_room = true;
  if (note.source == kDropNoteSource) beat.drop_count = note.since;
  if (note.source == kRunNoteSource) beat.run = note.since;
  if (note.source == kUnreachedNoteSource) {
    beat.unreached.push_back({note.since, note.state == FillState::kRunning});
  }
  if (note.source == 0) beat.is_forwarded = true;
}

void read_shards_note(const FillReport& note, ServerId sender, Heartbeat& beat) {
  const auto copy = [&]() -> CopyReport& { return beat.copies[{note.heap, note.shard}]; };
  if (note.source == kIdleNoteSource) {
    copy().idle_since = note.since;
  } else if (note.source == kDamageNoteSource) {
    copy().awaits_mend = true;
  } else if (note.source == kUncheckedNoteSource) {
    copy().is_unchecked = true;
  } else if (note.source == kMissingNoteSource) {
    copy().missing = {.since = note.since, .may_load = note.state == FillState::kStalled};
  } else if (note.source == kSpanNoteSource) {
    copy().recorded_since = note.since;
  } else if (note.source == 0) {
    copy().is_out_of_room = note.state == FillState::kStalled;
  } else if (note.source == sender) {
    copy().rollback = {.is_whole = note.state == FillState::kDone, .level_through = note.since};
  } else if (note.source != kReleaseNoteSource) {
    beat.fills.push_back(note);
  }
}

Heartbeat without_notes(Heartbeat beat, ServerId sender) {
  for (const FillReport& note : std::exchange(beat.fills, {})) {
    note.heap == 0 ? read_servers_note(note, beat) : read_shards_note(note, sender, beat);
  }
  return beat;
}

Heartbeat with_notes(Heartbeat beat, ServerId sender) {
  const auto note = [&](ShardName name, ServerId source, std::uint64_t number = 0,
                        FillState state = FillState::kDone) {
    beat.fills.push_back({name.heap, name.shard, number, source, state});
  };
  const auto stalled_if = [](bool is_so) { return is_so ? FillState::kStalled : FillState::kDone; };
  for (const auto& [name, copy] : beat.copies) {
    if (copy.recorded_since != 0) note(name, kSpanNoteSource, copy.recorded_since);
    if (copy.awaits_mend) note(name, kDamageNoteSource);
    if (copy.is_unchecked) note(name, kUncheckedNoteSource);
    if (copy.missing) {
      note(name, kMissingNoteSource, copy.missing->since, stalled_if(copy.missing->may_load));
    }
    if (copy.is_out_of_room) note(name, 0, 0, FillState::kStalled);
    if (copy.idle_since != 0) note(name, kIdleNoteSource, copy.idle_since);
    if (copy.rollback) {
      note(name, sender, copy.rollback->level_through, stalled_if(!copy.rollback->is_whole));
    }
  }
  if (beat.is_restarting) note({}, kUncheckedNoteSource);
  if (beat.is_short_of_tombstone_room) note({}, kTombstoneNoteSource);
  note({}, kDropNoteSource, beat.drop_count);
  if (beat.run != 0) note({}, kRunNoteSource, beat.run);
  if (beat.is_forwarded) note({}, 0);
  for (const UnreachedPeer& peer : beat.unreached) {
    note({}, kUnreachedNoteSource, peer.server,
         peer.reaches_others ? FillState::kRunning : FillState::kStalled);
  }
  return beat;
}

// In an allowance of 0.6, all else is listed among the tenants, under names that none can have.
constexpr char kHeapSign = '\t';
constexpr char kEndedOwnerSign = '\n';
constexpr std::string_view kCountedDropsName = "\tdrops";

HeapId heap_named(std::string_view name) {
  HeapId heap = 0;
  std::from_chars(name.data() + 1, name.data() + name.size(), heap, 16);
  return heap;
}

Allowance with_true_tenants(Allowance allowance) {
  for (auto& [name, number] : std::exchange(allowance.tenants, {})) {
    if (name == kCountedDropsName) {
      allowance.counted_drops = number;
    } else if (name.starts_with(kHeapSign)) {
      allowance.heap_limit_bytes[heap_named(name)] = number;
    } else if (name.starts_with(kEndedOwnerSign)) {
      allowance.ended_owners[heap_named(name)] = number;
    } else {
      allowance.tenants.push_back({std::move(name), number});
    }
  }
  return allowance;
}

Allowance with_invented_tenants(Allowance allowance) {
  for (const auto& [heap, bytes] : allowance.heap_limit_bytes) {
    allowance.tenants.push_back({fmt::format("{}{:x}", kHeapSign, heap), bytes});
  }
  for (const auto& [heap, epoch] : allowance.ended_owners) {
    allowance.tenants.push_back({fmt::format("{}{:x}", kEndedOwnerSign, heap), epoch});
  }
  if (allowance.counted_drops) {
    allowance.tenants.push_back({std::string(kCountedDropsName), *allowance.counted_drops});
  }
  return allowance;
}

// Key news travel as an operator's call of this name.
constexpr std::string_view kKeysCall = "keys";

// These messages of a reply were also signals.
constexpr std::string_view kOwnerIsAsked = "the heap's last owner is being given time to answer";
constexpr std::string_view kUncounted =
    "the pool's room cannot be counted until more servers report";

// A program ends its label with a sign, unless it is of 0.3 or earlier.
OpenHeap without_sign(OpenHeap open) {
  open.is_keeper = open.label.ends_with(" +");
  const bool has_sign = open.is_keeper || open.label.ends_with(" -");
  if (has_sign) open.label.resize(open.label.size() - 2);
  open.release = has_sign ? kRelease06 : make_release(0, 3, 0);
  return open;
}

// A report that names no server is an owner's heartbeat, or with these bytes its farewell.
constexpr std::uint64_t kFarewellBytes = 1;

// A program's first frame is a farewell from no heap. A leader of 0.6 ignores that, and every
// earlier one answers it in one of two ways.
constexpr ReportFull kQuestionOfAge{.bytes = kFarewellBytes};

bool shows_age(const HeapReply& reply) {
  return reply.request == 0 && (reply.message == "the coordinator has no record of this heap yet" ||
                                reply.message == kUncounted);
}

struct FromOld {
  using Result = std::optional<ControlMessage>;

  Result operator()(Retired /*message*/) const { return std::nullopt; }
  Result operator()(Join join) const {
    link.sender = join.server;
    join.release = kRelease06;
    return join;
  }
  Result operator()(Heartbeat beat) const {
    if (std::ranges::count(beat.fills, kDropNoteSource, &FillReport::source) == 0)
      return PeerIsTooOld{};
    return without_notes(std::move(beat), link.sender);
  }
  Result operator()(Roll roll) const {
    if (link.is_at_server && !link.has_heard_keys) return PeerIsTooOld{};
    return roll;
  }
  Result operator()(WantRecord want) const {
    if (want.heap == 0) return Nudge{};
    return want;
  }
  Result operator()(OperatorCall call) const {
    if (call.command != kKeysCall) return call;
    link.has_heard_keys = true;
    return KeyUpdate{std::move(call.arguments)};
  }
  Result operator()(OperatorReply reply) const {
    const bool is_replaced = reply.verdict == Verdict::kFenced;
    if (!link.is_at_server || !(is_replaced || reply.verdict == Verdict::kDenied)) return reply;
    return RefuseServer{std::move(reply.body), is_replaced};
  }
  Result operator()(HeapReply reply) const {
    if (shows_age(reply)) return PeerIsTooOld{};
    if (reply.request == 0 && reply.verdict == Verdict::kPoolFull) return RecallCredit{};
    if (reply.request == 0 && reply.verdict == Verdict::kInUse) return HandoverNotice{};
    reply.release = kRelease06;
    reply.is_asking_owner = reply.message == kOwnerIsAsked;
    reply.is_room_uncounted = reply.message == kUncounted;
    return reply;
  }
  Result operator()(OpenHeap open) const {
    if (open.token == 0 && open.take_over && !open.create)
      return RequestHandover{open.request, std::move(open.name)};
    return without_sign(std::move(open));
  }
  Result operator()(Watch watch) const {
    // A reader starts with this, and needs only a `kOk` with no record.
    if (watch.owner.heap == 0) return StillReading{.request = watch.request};
    return watch;
  }
  Result operator()(ReportFull report) const {
    if (report.server != 0) return report;
    if (report.bytes == kFarewellBytes) return Farewell{report.request, report.owner};
    return OwnerHeartbeat{report.request, report.owner};
  }
  Result operator()(Allowance allowance) const { return with_true_tenants(std::move(allowance)); }
  template <class Message>
  Result operator()(Message message) const {
    return message;
  }

  ReaderOf06& link;
};

struct ToOld {
  using Result = std::vector<OldMessage>;

  Result operator()(const Join& join) const {
    link.sender = join.server;
    return {join};
  }
  Result operator()(const Heartbeat& beat) const { return {with_notes(beat, link.sender)}; }
  Result operator()(OpenHeap open) const {
    open.label = label_for(open);
    return {open};
  }
  Result operator()(const RequestHandover& ask) const {
    return {OpenHeap{.request = ask.request, .name = ask.name, .create = false, .take_over = true}};
  }
  Result operator()(const OwnerHeartbeat& beat) const {
    return {ReportFull{beat.request, beat.owner}};
  }
  Result operator()(const Farewell& farewell) const {
    return {
        ReportFull{.request = farewell.request, .owner = farewell.owner, .bytes = kFarewellBytes}};
  }
  Result operator()(HeapReply reply) const {
    if (reply.is_asking_owner) reply.message = kOwnerIsAsked;
    if (reply.is_room_uncounted) reply.message = kUncounted;
    return {reply};
  }
  Result operator()(const RecallCredit& /*recall*/) const {
    return {HeapReply{.verdict = Verdict::kPoolFull}};
  }
  Result operator()(const HandoverNotice& /*notice*/) const {
    return {HeapReply{.verdict = Verdict::kInUse}};
  }
  Result operator()(const Nudge& /*nudge*/) const { return {WantRecord{}}; }
  Result operator()(const KeyUpdate& update) const {
    const OperatorCall call{std::string(kKeysCall), update.news};
    if (link.sender != 0) return {call};
    return {WantRecord{}, call};  // A server reports its traffic only once it has been asked so.
  }
  Result operator()(const RefuseServer& refusal) const {
    return {
        OperatorReply{refusal.is_replaced ? Verdict::kFenced : Verdict::kDenied, refusal.reason}};
  }
  Result operator()(const Allowance& allowance) const { return {with_invented_tenants(allowance)}; }
  template <class Message>
  Result operator()(const Message& message) const {
    if constexpr (IsUnchanged<Message>) return {message};
    return {};
  }

  WriterFor06& link;
};

}  // namespace

bool is_from_0_6(std::string_view frame) {
  return !frame.empty() && static_cast<unsigned char>(frame[0]) < std::variant_size_v<OldMessage>;
}

std::optional<ControlMessage> ReaderOf06::read(std::string_view frame) {
  std::optional<OldMessage> old = decode<OldMessage>(frame);
  if (!old) return std::nullopt;
  return std::visit(FromOld{*this}, std::move(*old));
}

std::vector<std::string> WriterFor06::write(const ControlMessage& message) {
  std::vector<std::string> frames;
  const bool is_from_program = std::holds_alternative<OpenHeap>(message) ||
                               std::holds_alternative<FindHeap>(message) ||
                               std::holds_alternative<Watch>(message);
  if (!std::exchange(has_written, true) && is_from_program)
    frames.push_back(encode(OldMessage(kQuestionOfAge)));
  for (const OldMessage& old : std::visit(ToOld{*this}, message)) {
    frames.push_back(encode(old));
  }
  return frames;
}

std::string encode_stored_allowance(const Allowance& allowance) {
  return encode(with_invented_tenants(allowance));
}

std::optional<Allowance> decode_stored_allowance(std::string_view bytes) {
  std::optional<Allowance> stored = decode<Allowance>(bytes);
  if (!stored) return std::nullopt;
  return with_true_tenants(std::move(*stored));
}

}  // namespace compat
}  // namespace farheap::protocol

#undef FARHEAP_LAYOUT_IN_0_6
