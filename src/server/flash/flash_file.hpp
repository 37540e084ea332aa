// A file as a flash device, used through io_uring and past the page cache wherever it can be.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.hpp"
#include "server/flash/flash_device.hpp"
#include "server/flash/flash_threads.hpp"

namespace farheap::server {

class FlashFile final : public FlashDevice {
 public:
  /// Makes the file, or takes over one that an earlier server has left, and gives it that size.
  /// Throws `InvalidArgument`, and changes nothing, if it is in use or is any other file.
  FlashFile(const std::filesystem::path& path, std::uint64_t bytes);

  std::uint64_t bytes() const override { return bytes_; }
  std::unique_ptr<FlashQueue> open_queue() override;

 private:
  FileDescriptor file_;
  std::uint64_t bytes_;
  std::optional<FlashThreads> threads_;
};

}  // namespace farheap::server
