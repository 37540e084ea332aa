// Splits a block of CSV text into records, and knows the line that each starts on.
//
// A quote opens a cell only if nothing but spaces precedes it there, and is otherwise part of the
// text. Spaces are part of a cell, except outside its quotes. Blank lines are records with no
// cells. Cells are views of the block, in which doubled or escaped quotes are undone.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "frame/csv/blocks.hpp"

namespace farheap::frame {

/// Throws `InvalidArgument`.
[[noreturn]] void throw_at_line(std::uint64_t line, std::string_view cause);

struct Record {
  std::uint64_t line = 0;
  /// A cell that is empty and has no quotes is null, and points nowhere.
  std::vector<std::string_view> cells;
  const char* start = nullptr;

  std::size_t size() const { return cells.size(); }
  bool is_null(std::size_t cell) const { return cells[cell].data() == nullptr; }
  bool is_quoted(std::size_t cell) const {
    return !is_null(cell) && cells[cell].data() != start && *(cells[cell].data() - 1) == '"';
  }
};

class Records {
 public:
  /// The block and the options must outlive it.
  Records(Block& block, char delimiter, const CsvReadOptions& options);

  /// False at the end. Throws for malformed text once the records before it have been given.
  bool next(Record& record);
  /// That of the next record.
  std::uint64_t line() const { return line_; }
  /// Leaves in the block only the records that have not been given.
  void drop_given();

 private:
  /// The position of the next delimiter, quote, CR or LF, or else the text's size.
  std::size_t next_mark();
  void find_marks();
  /// These take the cell at `at_`, whose first quote is at `quote`, and return the position after.
  std::size_t take_with_quote(std::size_t quote, Record& record);
  std::size_t take_quoted(std::size_t quote, Record& record);
  std::size_t take_unquoted(std::size_t mark, Record& record);
  /// A NUL outside quotes means that the file is in another encoding, or is not text.
  void check_nuls(const Record& record) const;
  /// At the end of the text.
  void throw_if_cut_short() const;
  [[noreturn]] void throw_not_text() const;

  Block& block_;
  const char delimiter_;
  const CsvReadOptions& options_;
  bool has_nul_ = false;
  std::uint64_t line_;
  /// Where the next cell starts.
  std::size_t at_ = 0;
  /// A bit for each mark not yet seen among the 64 bytes from `window_`.
  std::size_t window_ = 0;
  std::uint64_t marks_ = 0;
};

}  // namespace farheap::frame
