// A copy of a sequence's elements that takes their place if a rearrangement is cut short.
//
// The copy is in blocks of one chunk's worth, in one of two areas so that a sort can merge from one
// into the other. A record that names it is saved after the blocks and before any element changes,
// and is erased after every change is saved. Whoever finds the record writes the copy back.
// Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "farheap/detail/chunked_sequence.hpp"

namespace farheap::detail {

class UndoCopy {
 public:
  using Take = ChunkedSequence::Take;
  using Area = std::uint8_t;
  static constexpr std::string_view kRecordKey = "u";

  /// Of elements that are saved as they stand, or will be before any later write.
  UndoCopy(ChunkedSequence& sequence, ItemRange positions);
  /// The copy that a crash left in force, if any.
  static std::unique_ptr<UndoCopy> left_in(ChunkedSequence& sequence);

  std::uint64_t blocks() const;
  /// These two reach the sequence itself.
  void read_elements(std::uint64_t block, Take take);
  void write_elements(std::uint64_t block, std::string_view bytes);

  void put(Area area, std::uint64_t block, std::string_view bytes);
  void read(Area area, std::uint64_t block, Take take) const;
  void prefetch(Area area, ItemRange blocks) const;
  void erase(Area area, std::uint64_t block) const;

  /// The area has all the elements, in any order. Only after this may the sequence change.
  void arm(Area area);
  /// The sequence has all its elements again.
  void disarm() { armed_ = false; }
  bool is_armed() const { return armed_; }
  /// Disarms it by putting the copy in the sequence. If it throws, call it again before any use.
  void write_back();
  /// Once disarmed, saves the sequence and frees the copy. If it throws, call it again before any
  /// write.
  void finish();

 private:
  struct Record {
    ItemRange positions;
    std::uint64_t area = 0;
  };

  ItemRange positions_of(std::uint64_t block) const;
  void for_each_block(FunctionRef<void(std::uint64_t, std::string_view)> visit);
  void write_back_to_full_pool();

  ChunkedSequence& sequence_;
  const ObjectSpace& space_;
  Record record_;
  bool armed_ = false;
  bool recorded_ = false;
  std::array<std::uint64_t, 2> blocks_made_{};
  std::string buffer_;
};

}  // namespace farheap::detail
