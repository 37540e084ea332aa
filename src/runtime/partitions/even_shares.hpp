// Cuts the row of partitions into one equal share of the keys for each keeper. Dealt whole, eight
// partitions would give one of seven keepers twice the visits of the others.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace farheap::runtime {

class EvenShares {
 public:
  constexpr EvenShares() = default;
  /// Threads beyond the number of partitions get none.
  EvenShares(std::size_t partitions, std::size_t threads)
      : count_(std::min(threads, partitions)), step_((count_ << kFractionBits) / partitions) {}

  std::size_t count() const { return count_; }
  std::size_t of_key(std::size_t partition, std::uint64_t hash) const {
    // The low bit keeps rounding from moving a key across the edge of a partition.
    const std::size_t place = (partition << kPlaceBits) | (hash % (1U << kPlaceBits)) | 1;
    return place * step_ >> (kPlaceBits + kFractionBits);
  }
  /// The share that its middle is in.
  std::size_t of_partition(std::size_t partition) const {
    return of_key(partition, 1U << (kPlaceBits - 1));
  }

 private:
  static constexpr unsigned kPlaceBits = 8;
  static constexpr unsigned kFractionBits = 32;

  std::size_t count_ = 0;
  /// Shares for each partition.
  std::uint64_t step_ = 0;
};

}  // namespace farheap::runtime
