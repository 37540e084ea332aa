// One direction of a control link on which every message is said as release 0.6 would say it.
#pragma once

#include <string>
#include <vector>

#include "protocol/control_codec.hpp"

namespace farheap::sim {

class OldLink {
 public:
  explicit OldLink(bool leads_to_server) {
    if (!leads_to_server) return;
    decoder_ = protocol::ControlDecoder::at_server();
    carry(
        protocol::KeyUpdate{});  // Simulated nodes have no keys, but a real leader says this first.
  }

  std::vector<protocol::ControlMessage> carry(const protocol::ControlMessage& message) {
    std::vector<protocol::ControlMessage> heard;
    for (const std::string& frame : translator_(protocol::encode_control(message), kRelease06)) {
      heard.push_back(decoder_.decode(frame).value());
    }
    return heard;
  }

 private:
  protocol::ControlTranslator translator_;
  protocol::ControlDecoder decoder_;
};

}  // namespace farheap::sim
