// Reads and writes the control messages of one link, whatever the release of its other end.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/release.hpp"
#include "protocol/compat/release_0_6.hpp"
#include "protocol/control.hpp"

namespace farheap::protocol {

class ControlDecoder {
 public:
  /// For a server's end of a link.
  static ControlDecoder at_server() {
    ControlDecoder decoder;
    decoder.old_.is_at_server = true;
    return decoder;
  }

  /// Empty when the frame is malformed.
  std::optional<ControlMessage> decode(std::string_view frame);

 private:
  compat::ReaderOf06 old_;
};

/// Give one to `Connection::translate_with` on every link to or from a coordinator.
class ControlTranslator {
 public:
  /// The frames that say the same to a peer of that release, as far as it can be said.
  std::vector<std::string> operator()(std::string frame, Release peer);

 private:
  compat::WriterFor06 old_;
};

}  // namespace farheap::protocol
