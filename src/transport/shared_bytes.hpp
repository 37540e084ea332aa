// Immutable bytes with shared ownership, so that one buffer can wait in several send queues.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace farheap::transport {

struct SharedBytes {
  static SharedBytes from(std::string text) {
    auto kept = std::make_shared<const std::string>(std::move(text));
    return {*kept, kept};
  }

  SharedBytes slice(std::size_t offset, std::size_t count) const {
    return {bytes.substr(offset, count), owner};
  }

  std::string_view bytes;
  /// Keeps `bytes` alive and unchanged. Among the parts of one frame, a later part may do that.
  std::shared_ptr<const void> owner;
};

}  // namespace farheap::transport
