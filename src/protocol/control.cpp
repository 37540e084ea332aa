#include "protocol/control.hpp"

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

std::string encode_control(const ControlMessage& message) { return encode(message); }

std::optional<ControlMessage> decode_control(std::string_view frame) {
  return decode<ControlMessage>(frame);
}

}  // namespace farheap::protocol
