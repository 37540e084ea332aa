// Quicksort in place, a block at a time, down to ranges that fit in local memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "farheap/detail/chunk_scan.hpp"

namespace farheap::detail {

template <Packed T, class Compare>
class BlockSort {
 public:
  /// It sorts up to `memory_elements` at once in local memory.
  BlockSort(ChunkedSequence& sequence, Compare less, std::uint64_t memory_elements)
      : sequence_(sequence),
        less_(std::move(less)),
        memory_elements_(std::max(memory_elements, 3 * kBlock)),
        buffer_(memory_elements_) {}

  void sort(ItemRange all) {
    for (std::vector<ItemRange> unsorted{all}; !unsorted.empty();) {
      const ItemRange range = unsorted.back();
      unsorted.pop_back();
      if (range.size() <= memory_elements_) {
        const std::span<T> values = buffer_.read(sequence_, range, Access::kNormal);
        std::sort(values.begin(), values.end(), less_);
        write(range.begin, values);
        continue;
      }
      const T pivot = choose_pivot(range);
      std::uint64_t split = partition(range, [&](const T& value) { return less_(value, pivot); });
      if (split == range.begin) {
        // The pivot is the least, so all that equal it are in place once they are at the front.
        split = partition(range, [&](const T& value) { return !less_(pivot, value); });
        unsorted.push_back({split, range.end});
      } else {
        unsorted.insert(unsorted.end(), {{split, range.end}, {range.begin, split}});
      }
    }
  }

 private:
  static constexpr std::uint64_t kBlock = kPackingOf<T>.chunk_elements();
  static constexpr std::size_t kSamples = 31;

  T choose_pivot(ItemRange range) {
    std::vector<T> samples;
    while (samples.size() < kSamples) {
      samples.push_back(
          SequencePlace<T>{&sequence_, range.begin + random_() % range.size()}.load());
    }
    std::nth_element(samples.begin(), samples.begin() + kSamples / 2, samples.end(), less_);
    return samples[kSamples / 2];
  }

  // Holding a block from each end opens two gaps. Reading next to the smaller one keeps both large
  // enough for whatever that block is split into.
  template <class Low>
  std::uint64_t partition(ItemRange range, Low low) {
    ElementBuffer<T> head(kBlock);
    ElementBuffer<T> tail(kBlock);
    ItemRange unread{range.begin + kBlock, range.end - kBlock};
    const std::span<T> first = head.read(sequence_, {range.begin, unread.begin}, Access::kNormal);
    const std::span<T> last = tail.read(sequence_, {unread.end, range.end}, Access::kNormal);
    const auto deal = [&](std::span<T> block) {
      const auto high = std::partition(block.begin(), block.end(), low);
      write(range.begin, {block.begin(), high});
      range.begin += static_cast<std::uint64_t>(high - block.begin());
      range.end -= static_cast<std::uint64_t>(block.end() - high);
      write(range.end, {high, block.end()});
    };
    while (!unread.empty()) {
      const std::uint64_t count = std::min(kBlock, unread.size());
      const bool from_front = unread.begin - range.begin <= range.end - unread.end;
      const std::uint64_t at = from_front ? (unread.begin += count) - count : unread.end -= count;
      deal(buffer_.read(sequence_, {at, at + count}, Access::kNormal));
    }
    deal(first);
    deal(last);
    return range.begin;
  }

  void write(std::uint64_t first, std::span<const T> values) {
    sequence_.write_run(first, as_chars(values), Access::kNormal);
  }

  ChunkedSequence& sequence_;
  Compare less_;
  std::uint64_t memory_elements_;
  ElementBuffer<T> buffer_;
  std::mt19937_64 random_;
};

}  // namespace farheap::detail
