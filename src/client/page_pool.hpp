// Pages of one size, which any thread takes and any other gives back.
//
// `malloc` would keep each thread's own peak for good, outside the budget. Here the first free page
// is always the next, so a steady writer touches no fresh memory, and after a burst the last chunks
// lie unused and go back to the kernel. Every call is thread-safe, and none waits for another.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/clock.hpp"
#include "base/mapping.hpp"

namespace farheap::client {

class PagePool {
 public:
  static constexpr std::size_t kPagesInChunk = 64;
  /// Longer than the usual time between flushes, each of which is a small burst.
  static constexpr Duration kLongestIdleTime = std::chrono::seconds(2);

  explicit PagePool(std::size_t page_bytes);

  /// It is aligned as by `new`.
  void* take();
  /// It leaves a page of another pool alone, such as one that the child of a `fork()` inherits.
  void give_back(void* page);
  /// Gives the kernel one chunk that earlier calls have seen unused for `kLongestIdleTime`. False
  /// if there was none.
  bool release_idle_chunk(Instant now);

 private:
  /// Past these, pages come from `new`.
  static constexpr std::size_t kMostChunks = 256;

  struct Chunk {
    Mapping memory;
    std::atomic<bool> was_used{false};
    /// When it was last found to have been used, or the end of time if it has no memory.
    std::atomic<Instant> used_at{Instant::max()};
  };

  void* add_chunk();
  void* hand_out(std::size_t chunk, std::size_t index);

  const std::size_t stride_bytes_;
  std::atomic<std::size_t> chunk_count_{0};
  /// A bit for each free page. Whoever clears one owns that page.
  std::array<std::atomic<std::uint64_t>, kMostChunks> free_{};
  std::array<Chunk, kMostChunks> chunks_;
};

}  // namespace farheap::client
