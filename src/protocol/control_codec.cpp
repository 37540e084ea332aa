#include "protocol/control_codec.hpp"

#include <utility>

#include "base/check.hpp"
#include "protocol/numbered_codec.hpp"

namespace farheap::protocol {

std::optional<ControlMessage> ControlDecoder::decode(std::string_view frame) {
  return compat::is_from_0_6(frame) ? old_.read(frame) : decode_numbered<ControlMessage>(frame);
}

std::vector<std::string> ControlTranslator::operator()(std::string frame, Release peer) {
  if (peer >= kRelease07) return {std::move(frame)};
  const std::optional<ControlMessage> message = decode_numbered<ControlMessage>(frame);
  FARHEAP_CHECK(message.has_value());
  return old_.write(*message);
}

}  // namespace farheap::protocol
