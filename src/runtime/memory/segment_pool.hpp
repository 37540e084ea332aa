// Which of the arena's segments are spare, and which have no memory behind them.
//
// Giving back part of a huge page stalls every thread for milliseconds, and leaves the rest in
// small pages for good. So memory is taken and given back in whole huge pages where it can be: one
// page at a time is *closing*, and its segments are held back until all of them are spare.
// It does only bookkeeping, under its owner's lock.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "farheap/function_ref.hpp"
#include "runtime/memory/block.hpp"

namespace farheap::runtime {

class SegmentPool {
 public:
  /// The first page of `addresses` is taken to be in pieces. A page may be just one segment.
  SegmentPool(Block addresses, std::size_t segment_bytes, std::size_t page_bytes);

  std::size_t spare_count() const { return spare_.size() + held_back_.size(); }
  /// How much of the addresses has ever been used.
  std::size_t used_bytes() const { return used_bytes_; }

  /// Makes the newest spare segment that is wanted the next to be taken, if it is among the last
  /// few.
  void bring_forward(FunctionRef<bool(const char*)> is_wanted);
  /// Null if there is none.
  char* take_spare();
  void add_spare(char* segment);

  /// What `take_uncommitted` would return.
  std::size_t next_uncommitted_bytes() const;
  /// A whole page or one segment, or nothing if there are no addresses left.
  Block take_uncommitted();
  void add_uncommitted(Block block);

  /// Spare memory that can be given back without breaking a page. Or else it starts to close one.
  std::optional<Block> take_to_release();
  /// A spare segment, whose page is in pieces from now on. There must be one.
  Block break_off();
  /// Empty if no page is closing.
  Block closing() const { return closing_; }
  void stop_closing();
  Block page_of(const char* segment) const;

 private:
  std::size_t page_number(const char* segment) const {
    return static_cast<std::size_t>(segment - addresses_.begin) / page_bytes_;
  }

  const Block addresses_;
  const std::size_t segment_bytes_;
  const std::size_t page_bytes_;
  std::size_t used_bytes_ = 0;
  std::vector<bool> in_pieces_;
  std::vector<char*> spare_;
  std::vector<Block> uncommitted_;
  Block closing_;
  std::vector<char*> held_back_;
};

}  // namespace farheap::runtime
