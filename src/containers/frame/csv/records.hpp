// Splits CSV text into records, and knows the line that each starts on.
//
// Quoting is strict, and spaces are part of a cell. Blank lines are records with no cells.
#pragma once

#include <csv.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <exception>
#include <istream>
#include <string>
#include <string_view>

#include "containers/frame/csv/text_input.hpp"
#include "farheap/csv.hpp"

namespace farheap::frame {

/// Throws `InvalidArgument`.
[[noreturn]] void throw_at_line(std::uint64_t line, std::string_view cause);

/// It is valid until the next is read.
struct Record {
  std::uint64_t line = 0;
  /// The record is rows [begin, end). A cell that is empty and has no quotes is null.
  const Column* cells = nullptr;
  std::size_t begin = 0;
  std::size_t end = 0;

  std::size_t size() const { return end - begin; }
  std::string_view text(std::size_t cell) const { return cells->text(begin + cell); }
  bool is_null(std::size_t cell) const { return cells->is_null(begin + cell); }
};

class Records {
 public:
  Records(std::istream& input, const CsvReadOptions& options);
  Records(const Records&) = delete;
  Records& operator=(const Records&) = delete;
  ~Records();

  /// False at the end. Throws for malformed text once the records before it have been given.
  bool next(Record& record);
  char delimiter() const { return delimiter_; }
  std::uint64_t bytes_read() const { return input_.bytes_read(); }

 private:
  static void on_cell(void* data, std::size_t size, void* self) noexcept;
  static void on_record_end(int terminator, void* self) noexcept;
  void skip_lines(std::uint64_t count);
  void parse_more();

  TextInput input_;
  std::string encoding_;
  std::string text_;
  char delimiter_ = 0;
  csv_parser parser_{};

  Column cells_{.type = ColumnType::kString};
  std::deque<Record> ready_;
  Record open_{.line = 1, .cells = &cells_};
  std::uint64_t line_ = 1;
  bool after_return_ = false;
  bool ended_ = false;
  std::string fault_;
  std::exception_ptr callback_error_;  // It cannot pass through the parser, which is C.
};

}  // namespace farheap::frame
