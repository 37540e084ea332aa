// Finds the regular streams in a series of accesses, and says what to fetch ahead of each.
//
// Items are numbered, and a fixed number of them share a chunk, which is one far object. A stream
// runs forward, backward or at a constant stride, and streams may interleave with each other and
// with random accesses. Not thread-safe: keep one for each thread or cursor.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap {

/// The items from `begin` up to, but not including, `end`.
struct ItemRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
  bool empty() const { return begin >= end; }
  bool contains(std::uint64_t item) const { return begin <= item && item < end; }
  friend bool operator==(const ItemRange&, const ItemRange&) = default;
};

/// The chunks to start fetching now. No stream asks for a chunk twice.
struct PrefetchPlan {
  std::uint64_t first_item = 0;
  std::int64_t stride = 0;
  std::uint64_t chunk_items = 1;
  std::uint32_t count = 0;
  /// Whether the access belongs to a stream, whether or not there is anything to fetch.
  bool streaming = false;

  std::uint64_t chunk(std::uint32_t i) const {
    return (first_item + static_cast<std::uint64_t>(stride) * i) / chunk_items;
  }
  /// Lends the chunks' numbers, each as a key of eight native bytes.
  void for_each_batch(FunctionRef<void(std::span<const std::string_view>)> take) const;
};

class Prefetcher {
 public:
  /// What sizes a stream's window. It is asked for only when a window is topped up.
  struct Conditions {
    std::chrono::steady_clock::time_point now;
    std::chrono::nanoseconds round_trip{0};
    std::size_t budget_bytes = 0;
  };

  Prefetcher(std::uint64_t chunk_items, std::size_t chunk_bytes);

  /// Call it before each access, or at least whenever one moves to another chunk. Plans stay inside
  /// `items`, which must end below 2^63.
  PrefetchPlan visit(std::uint64_t item, ItemRange items, const ObjectSpace& space);
  PrefetchPlan visit(std::uint64_t item, ItemRange items, FunctionRef<Conditions()> conditions);
  /// For chunks that vary in size: takes one that was just read into the average.
  void saw_chunk_bytes(std::size_t bytes) { chunk_bytes_ = (chunk_bytes_ * 3 + bytes) / 4; }
  std::size_t chunk_bytes() const { return chunk_bytes_; }

 private:
  static constexpr std::size_t kMaxStreams = 16;
  static constexpr std::size_t kHistory = 16;

  struct Stream {
    std::uint64_t item = 0;
    std::int64_t stride = 0;  // In items. One chunk's worth for a stream that visits every chunk.
    std::uint64_t run = 0;    // Steps taken.
    std::uint64_t last_visit = 0;
    std::uint32_t ahead = 0;  // Steps asked for and not yet taken.
    std::uint32_t window = 0;
    std::uint64_t run_at_top_up = 0;
    std::chrono::steady_clock::time_point topped_up;
  };

  std::int64_t steps_to(const Stream& stream, std::uint64_t item, std::uint64_t chunk_start) const;
  void learn(std::uint64_t item, std::uint64_t chunk_start);
  std::int64_t find_stride(std::uint64_t item, std::uint64_t chunk_start) const;
  void retire(std::size_t index);
  void size_window(Stream& stream, const Conditions& conditions) const;
  PrefetchPlan top_up(Stream& stream, ItemRange items) const;

  std::uint64_t chunk_items_;
  std::size_t chunk_bytes_;
  std::uint64_t visits_ = 0;
  std::uint64_t strays_ = 0;    // Visits outside any stream, since one last fetched.
  std::uint64_t patience_ = 0;  // Steps that a stream must take before it may fetch.
  std::size_t live_ = 0;
  std::size_t remembered_ = 0;
  std::array<std::uint64_t, kHistory> history_{};
  std::array<Stream, kMaxStreams> streams_{};
};

/// Starts a plan's fetches, for chunks whose key is their number as eight native bytes.
void prefetch_chunks(const ObjectSpace& space, const PrefetchPlan& plan,
                     Access access = Access::kNormal);

}  // namespace farheap
