// The objects in one entry. Each leaves out what follows from the one before it, so one in an
// owner's run usually takes 8 bytes besides its key and its value.
#pragma once

#include <cstdint>
#include <string_view>

#include "server/store/object.hpp"

namespace farheap::server {

class ObjectCoder {
 public:
  static constexpr std::size_t kMostHeadBytes = 48;
  /// Taking fetches the bytes that lie so far ahead.
  static constexpr std::size_t kDecodeAheadBytes = 2048;

  /// Writes the head and the key, and returns where the value goes.
  char* put_head(char* at, protocol::ContainerId container, const Write& write,
                 std::size_t value_bytes);
  /// Takes the next object off the bytes, all but its hash. False if it is malformed.
  [[nodiscard]] bool take(std::string_view& objects, protocol::ContainerId& container,
                          Write& write);

 private:
  protocol::ContainerId container_ = 0;
  protocol::Version version_;
};

}  // namespace farheap::server
