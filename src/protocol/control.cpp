#include "protocol/control.hpp"

#include <utility>

#include "protocol/compat/release_0_6.hpp"
#include "protocol/numbered_codec.hpp"

namespace farheap::protocol {

bool is_leaders_order(const ControlMessage& message) {
  return std::holds_alternative<RecordUpdate>(message) ||
         std::holds_alternative<Allowance>(message) || std::holds_alternative<Briefing>(message) ||
         std::holds_alternative<WaiveCheck>(message);
}

const OperatorReply* refusal_of_server(const ControlMessage& message) {
  const auto* reply = std::get_if<OperatorReply>(&message);
  if (reply == nullptr) return nullptr;
  return reply->verdict == Verdict::kDenied || reply->verdict == Verdict::kFenced ? reply : nullptr;
}

std::string encode_control(const ControlMessage& message) { return encode_numbered(message); }

std::optional<ControlMessage> decode_control(std::string_view frame) {
  if (compat::is_from_0_6(frame)) return compat::decode_from_0_6(frame);
  return decode_numbered<ControlMessage>(frame);
}

std::vector<std::string> translate_control(std::string frame, Release peer) {
  if (peer >= kRelease07) return {std::move(frame)};
  return compat::encode_for_0_6(decode_control(frame).value());
}

}  // namespace farheap::protocol
