// The record of which blocks of IDs a heap's owners have taken. docs/heap-format.md explains it.
#pragma once

#include <cstdint>
#include <utility>

#include "farheap/object_space.hpp"

namespace farheap::runtime {

/// Not thread-safe.
class IdBlocks {
 public:
  static constexpr int kBlockBits = 32;
  static constexpr std::uint32_t kSpareCopies = 8;

  explicit IdBlocks(ObjectSpace settings) : settings_(std::move(settings)) {}

  bool any_taken() const;
  /// The next block, whose record is saved before any later write. A heap's first is 1.
  std::uint64_t take() const;
  /// For an import: leaves the blocks that follow to the export's original and its other copies.
  void leap() const;
  /// Where an owner of an imported heap starts in a block, far from where any other does.
  static std::uint64_t random_start();

 private:
  std::uint64_t advance(FunctionRef<std::uint64_t(std::uint64_t last)> next) const;

  ObjectSpace settings_;
};

}  // namespace farheap::runtime
