// Cuts CSV text into blocks of whole records, so that threads can parse them apart.
//
// A line's end is a record's end unless it is inside a quoted cell. After a malformed cell the cuts
// may be wrong, but the block that has it starts rightly and fails.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "farheap/csv.hpp"
#include "frame/csv/text_input.hpp"

namespace farheap::frame {

struct Block {
  /// Why the text stops short, if it does. Its last record is then incomplete.
  enum class Fault : std::uint8_t { kNone, kEncoding, kLongRow };

  std::string text;
  std::uint64_t line = 1;
  Fault fault = Fault::kNone;
};

class Blocks {
 public:
  /// Skips the lines that the options say to, and finds the delimiter. A record that is longer
  /// than `most_record_bytes` ends the text.
  Blocks(ReadBytes read, const CsvReadOptions& options, std::size_t most_record_bytes);

  /// Replaces `block` with one of about `bytes`, reusing its buffer. False at the end.
  bool next(std::size_t bytes, Block& block);
  char delimiter() const { return delimiter_; }

 private:
  void skip_lines(std::uint64_t count);

  TextInput input_;
  std::size_t most_record_bytes_;
  /// What has been read and not yet given, and the line that it starts on.
  std::string rest_;
  std::uint64_t line_ = 1;
  char delimiter_ = 0;
  CsvQuotes quotes_;
  bool ended_ = false;
};

}  // namespace farheap::frame
