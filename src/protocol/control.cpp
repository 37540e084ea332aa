#include "protocol/control.hpp"

namespace farheap::protocol {

std::string encode_control(const ControlMessage& message) { return encode(message); }

std::optional<ControlMessage> decode_control(std::string_view frame) {
  return decode<ControlMessage>(frame);
}

}  // namespace farheap::protocol
