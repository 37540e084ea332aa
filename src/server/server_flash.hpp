// A server's flash, as its settings have it.
#pragma once

#include <optional>

#include "server/flash/faulty_flash.hpp"
#include "server/flash/flash_file.hpp"
#include "server/flash/flash_space.hpp"
#include "server/server.hpp"

namespace farheap::server {

class ServerFlash {
 public:
  /// Opens the file, if the settings name one. Throws `InvalidArgument` if they cannot work.
  /// `memory_bytes` is the footprint that fits in memory.
  FlashOptions open(const ServerOptions& options, std::uint64_t memory_bytes);

 private:
  std::optional<FlashFile> file_;
  std::optional<FaultyFlash> faulty_;
};

}  // namespace farheap::server
