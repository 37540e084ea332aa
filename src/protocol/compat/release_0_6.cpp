#include "protocol/compat/release_0_6.hpp"

#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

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

template <class Message>
std::optional<ControlMessage> from_old(Message message) {
  return message;
}

std::optional<ControlMessage> from_old(Retired /*message*/) { return std::nullopt; }

std::optional<ControlMessage> from_old(Join join) {
  join.release = kRelease06;
  return join;
}

template <class Message>
std::vector<OldMessage> to_old(const Message& message) {
  if constexpr (IsUnchanged<Message>) {
    return {message};
  } else {
    return {};
  }
}

}  // namespace

bool is_from_0_6(std::string_view frame) {
  return !frame.empty() && static_cast<unsigned char>(frame[0]) < std::variant_size_v<OldMessage>;
}

std::optional<ControlMessage> decode_from_0_6(std::string_view frame) {
  std::optional<OldMessage> old = decode<OldMessage>(frame);
  if (!old) return std::nullopt;
  return std::visit([](auto& message) { return from_old(std::move(message)); }, *old);
}

std::vector<std::string> encode_for_0_6(const ControlMessage& message) {
  std::vector<std::string> frames;
  for (const OldMessage& old : std::visit([](const auto& one) { return to_old(one); }, message)) {
    frames.push_back(encode(old));
  }
  return frames;
}

std::string encode_stored_allowance(const Allowance& allowance) { return encode(allowance); }

std::optional<Allowance> decode_stored_allowance(std::string_view bytes) {
  return decode<Allowance>(bytes);
}

}  // namespace compat
}  // namespace farheap::protocol

#undef FARHEAP_LAYOUT_IN_0_6
