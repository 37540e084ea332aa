// Numbers as people write them. No reading is allowed that would change a number's digits, beyond
// rounding the end of a long fraction.
#pragma once

#include <string_view>

#include "farheap/csv.hpp"
#include "frame/csv/readings.hpp"

namespace farheap::frame {

class NumberParser {
 public:
  explicit NumberParser(const CsvReadOptions& options);

  /// The text is not empty, and has no spaces round it.
  CellValue parse(std::string_view text) const;
  /// The readings of numbers that the options leave open.
  Readings allowed() const { return allowed_; }

 private:
  CellValue parse_grouped(std::string_view text) const;

  char thousands_;
  Readings allowed_;
};

}  // namespace farheap::frame
