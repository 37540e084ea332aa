// Splits a block of CSV text into records, and knows the line that each starts on.
//
// Quoting is strict, and spaces are part of a cell. Blank lines are records with no cells. Cells
// are views of the block, in which doubled quotes are undone.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "containers/frame/csv/blocks.hpp"

namespace farheap::frame {

/// Throws `InvalidArgument`.
[[noreturn]] void throw_at_line(std::uint64_t line, std::string_view cause);

struct Record {
  std::uint64_t line = 0;
  /// A cell that is empty and has no quotes is null, and points nowhere.
  std::vector<std::string_view> cells;

  std::size_t size() const { return cells.size(); }
  bool is_null(std::size_t cell) const { return cells[cell].data() == nullptr; }
};

class Records {
 public:
  /// The block and the name of its encoding must outlive it.
  Records(Block& block, char delimiter, const std::string& encoding);

  /// False at the end. Throws for malformed text once the records before it have been given.
  bool next(Record& record);
  /// Leaves in the block only the records that have not been given.
  void drop_given();

 private:
  /// The position of the next delimiter, quote, CR or LF, or else the text's size.
  std::size_t next_mark();
  void find_marks();
  /// Takes the cell whose opening quote is at `at_`, and returns the position after it.
  std::size_t take_quoted(Record& record);
  /// At the end of the text.
  void throw_if_cut_short() const;

  Block& block_;
  const char delimiter_;
  const std::string& encoding_;
  std::uint64_t line_;
  /// Where the next cell starts.
  std::size_t at_ = 0;
  /// A bit for each mark not yet seen among the 64 bytes from `window_`.
  std::size_t window_ = 0;
  std::uint64_t marks_ = 0;
};

}  // namespace farheap::frame
