// Finds the blocks of numbers that a thread is going through in no regular order, as a walk over a
// tree does with nodes that were made together.
//
// A block is fetched whole after a few misses in it. Until much of it has been used, later
// ones need more misses first. Not thread-safe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "farheap/prefetcher.hpp"

namespace farheap::runtime {

class Neighbourhoods {
 public:
  static constexpr std::uint64_t kBlockItems = 64;

  explicit Neighbourhoods(int misses_at_first = 4) : misses_needed_(misses_at_first) {}

  /// Call it for each access, with whether that had to wait. It returns what to fetch.
  ItemRange visit(std::uint64_t item, bool missed);

 private:
  static constexpr std::size_t kBlocks = 16;
  static constexpr int kLeastMisses = 2;

  struct Block {
    std::uint64_t number = UINT64_MAX;
    /// A bit for each item that missed, or was used after the block was fetched.
    std::uint64_t items = 0;
    std::uint64_t last_visit = 0;
    bool fetched = false;
    bool has_paid = false;
  };

  Block& start(std::uint64_t number);

  std::array<Block, kBlocks> blocks_{};
  std::uint64_t visits_ = 0;
  int misses_needed_;
};

}  // namespace farheap::runtime
