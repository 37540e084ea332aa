// The heap IDs that a heap's pointers hold.
//
// A copy of a heap inherits the IDs of its original, and names its new objects with its own. So no
// two heaps ever give out the same pointer. docs/internals/heap-format.md gives the record's
// layout.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/object_id.hpp"

namespace farheap::runtime {

inline constexpr std::string_view kPointerIdKey = "pointer-id";

class PointerIds {
 public:
  /// The objects from `first_number` up to the next entry's are named with `heap`.
  struct Entry {
    std::uint64_t first_number = 0;
    std::uint64_t heap = 0;
  };

  explicit PointerIds(std::uint64_t original) : entries_{{0, original}} {}
  static PointerIds decode(std::string_view record);
  std::string encode() const;

  /// No object so far may have a number from `first_number` up.
  void append(Entry entry) { entries_.push_back(entry); }

  /// The original's is the first.
  std::span<const Entry> entries() const { return entries_; }
  const Entry& latest() const { return entries_.back(); }
  bool contains(std::uint64_t heap) const {
    return std::ranges::find(entries_, heap, &Entry::heap) != entries_.end();
  }
  ObjectId name(std::uint64_t number) const;
  /// A pointer with this ID and a higher number was made by another copy of the heap.
  std::uint64_t last_number_of(std::uint64_t heap) const;

 private:
  std::vector<Entry> entries_;
};

}  // namespace farheap::runtime
