// Where a server puts values that it has no memory for. It is scratch space: nothing is synced, and
// no restart reads it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace farheap::server {

/// Offsets, lengths and buffers are multiples of this.
inline constexpr std::size_t kFlashPageBytes = 4096;

constexpr std::uint64_t flash_page_start(std::uint64_t offset) {
  return offset / kFlashPageBytes * kFlashPageBytes;
}
constexpr std::uint64_t flash_page_end(std::uint64_t offset) {
  return flash_page_start(offset + kFlashPageBytes - 1);
}

/// One thread's requests. No call waits, except the destructor for what is under way.
class FlashQueue {
 public:
  static constexpr std::size_t kMostUnderWay = 256;

  struct Request {
    std::uint64_t tag = 0;
    bool is_write = false;
    std::uint64_t offset = 0;
    std::span<char> bytes;
  };
  using OnEnd = absl::FunctionRef<void(std::uint64_t tag, bool succeeded)>;

  FlashQueue() = default;
  FlashQueue(const FlashQueue&) = delete;
  FlashQueue& operator=(const FlashQueue&) = delete;
  virtual ~FlashQueue() = default;

  /// It starts by the next `poll`.
  virtual void add(const Request& request) = 0;
  /// `on_end` may add requests.
  virtual void poll(OnEnd on_end) = 0;
};

class FlashDevice {
 public:
  FlashDevice() = default;
  FlashDevice(const FlashDevice&) = delete;
  FlashDevice& operator=(const FlashDevice&) = delete;
  virtual ~FlashDevice() = default;

  virtual std::uint64_t bytes() const = 0;
  /// The device must outlive it.
  virtual std::unique_ptr<FlashQueue> open_queue() = 0;
};

}  // namespace farheap::server
