#include "protocol/control.hpp"

#include "protocol/numbered_codec.hpp"

namespace farheap::protocol {

bool is_readers_request(const ControlMessage& message) {
  return std::holds_alternative<OpenPublished>(message) ||
         std::holds_alternative<RenewLease>(message);
}

bool is_leaders_order(const ControlMessage& message) {
  return std::holds_alternative<RecordUpdate>(message) ||
         std::holds_alternative<Allowance>(message) || std::holds_alternative<Briefing>(message) ||
         std::holds_alternative<WaiveCheck>(message);
}

std::string encode_control(const ControlMessage& message) { return encode_numbered(message); }

std::optional<ControlMessage> decode_control(std::string_view frame) {
  return decode_numbered<ControlMessage>(frame);
}

}  // namespace farheap::protocol
