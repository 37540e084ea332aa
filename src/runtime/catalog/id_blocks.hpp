// The record of which blocks of IDs a heap's owners have taken. docs/internals/heap-format.md
// explains it.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "farheap/object_space.hpp"

namespace farheap::runtime {

/// Not thread-safe.
class IdBlocks {
 public:
  static constexpr std::string_view kKey = "id-block";
  static constexpr int kBlockBits = 32;
  static constexpr std::uint64_t kFirstId = (std::uint64_t{1} << kBlockBits) + 1;
  /// Every range ends at a multiple of this.
  static constexpr std::uint64_t kFewestIds = std::uint64_t{1} << 20;

  explicit IdBlocks(ObjectSpace settings) : settings_(std::move(settings)) {}

  bool any_taken() const;
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };
  /// Unused IDs, whose record is saved before any later write. An owner that `has_taken` many gets
  /// more. None is below `least`. A block that another may have used, after a loss, starts at a
  /// random place.
  Range take(std::uint64_t has_taken, std::uint64_t least) const;
  /// The start of the first block that no owner has touched.
  std::uint64_t end_of_taken() const;
  /// For an import, before its spare copies are cleared: they may know of later blocks, and the
  /// export may lack the record itself.
  void adopt_copies() const;
  /// For an import, once they are.
  void renew_copies() const { write_last(read_last()); }

 private:
  struct LastBlock {
    std::uint64_t number = 0;
    bool has_lost_record = false;
  };

  LastBlock read_last() const;
  void write_last(LastBlock block) const;
  /// Where the IDs that nobody has taken start in that block, or zero. Empty if the record is lost.
  std::optional<std::uint64_t> read_rest_of(std::uint64_t block) const;

  ObjectSpace settings_;
};

}  // namespace farheap::runtime
