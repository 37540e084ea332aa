#include "protocol/control.hpp"

#include <utility>

#include "base/check.hpp"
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
  return ControlDecoder().decode(frame);
}

std::optional<ControlMessage> ControlDecoder::decode(std::string_view frame) {
  if (!compat::is_from_0_6(frame)) return decode_numbered<ControlMessage>(frame);
  std::optional<ControlMessage> message = compat::decode_from_0_6(frame, sender_);
  if (const auto* join = message ? std::get_if<Join>(&*message) : nullptr) sender_ = join->server;
  return message;
}

std::vector<std::string> ControlTranslator::operator()(std::string frame, Release peer) {
  if (peer >= kRelease07) return {std::move(frame)};
  const std::optional<ControlMessage> message = decode_numbered<ControlMessage>(frame);
  FARHEAP_CHECK(message.has_value());
  if (const auto* join = std::get_if<Join>(&*message)) sender_ = join->server;
  return compat::encode_for_0_6(*message, sender_);
}

}  // namespace farheap::protocol
