// Timestamps as text. Loading a CSV file does this for millions of cells, and a general
// parser of formats takes several times as long as all the rest of a row.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "farheap/batch.hpp"

namespace farheap::frame {

/// A date such as 2019-01-31 or 2019/1/31, then perhaps a time, a fraction and an offset from UTC.
/// Empty for anything else, and for a time that microseconds cannot hold exactly.
std::optional<Timestamp> parse_timestamp(std::string_view text);

/// A date such as 1/19/2023, 19.01.2023 or 19 Jan 2023, and then perhaps a time, under each order
/// that fits.
struct LocalTimestamp {
  std::optional<Timestamp> day_first;
  std::optional<Timestamp> month_first;
};
LocalTimestamp parse_local_timestamp(std::string_view text);

/// Appends "2019-01-31 23:59:00", with a fraction only if there is one.
void format_timestamp(Timestamp time, std::string& out);

}  // namespace farheap::frame
