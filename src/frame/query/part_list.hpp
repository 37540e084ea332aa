// Some of a source's parts, in order. It keeps runs, so that a long list takes little memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace farheap::frame {

class PartList {
 public:
  PartList() = default;
  explicit PartList(std::span<const std::uint64_t> parts) {
    for (const std::uint64_t part : parts) add(part, part + 1);
  }

  /// Parts [begin, end), which follow all that it has.
  void add(std::uint64_t begin, std::uint64_t end) {
    if (begin >= end) return;
    const std::uint64_t left_out = begin - size();
    if (runs_.empty() || runs_.back().left_out != left_out) runs_.push_back({0, left_out});
    runs_.back().end = end - left_out;
  }
  std::uint64_t size() const { return runs_.empty() ? 0 : runs_.back().end; }
  std::uint64_t operator[](std::uint64_t index) const {
    return index + std::ranges::upper_bound(runs_, index, {}, &Run::end)->left_out;
  }

 private:
  struct Run {
    /// The index after its last.
    std::uint64_t end = 0;
    /// How many earlier parts are not in the list.
    std::uint64_t left_out = 0;
  };

  std::vector<Run> runs_;
};

}  // namespace farheap::frame
