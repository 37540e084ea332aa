// A caller's format for timestamps, such as "%d/%m/%Y %H:%M".
//
// Abseil does the parsing. It would skip a zone's name, take 23 for the year 23, and ignore fields
// such as %j, so this class gives it only what it reads rightly.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/batch.hpp"
#include "frame/csv/digit_runs.hpp"

namespace farheap::frame {

class TimeFormat {
 public:
  /// Throws `InvalidArgument` for a format that could misread a time.
  explicit TimeFormat(std::string format);

  const std::string& text() const { return format_; }
  std::optional<Timestamp> parse(std::string_view text) const;
  /// Whether the text has the format's shape, even if `parse` refuses it.
  bool resembles(std::string_view text) const;
  /// Whether it has the year, the day and the month, in that order.
  bool swaps_iso_order() const { return swaps_iso_order_; }

 private:
  std::string format_;
  DigitRuns digit_runs_;
  bool swaps_iso_order_ = false;
  /// One for each way to write the zone.
  std::vector<std::string> exact_formats_;
  /// Whether it has %s, and %f.
  bool counts_seconds_ = false;
  bool has_fraction_ = false;
};

}  // namespace farheap::frame
