// Finds a CSV file's delimiter from its first lines.
#pragma once

#include <string_view>

namespace farheap::frame {

struct DetectedDelimiter {
  char chosen = ',';
  /// Another that fits the first rows as well, or zero.
  char rival = 0;
};

/// The commonest in the first line. The comma is the likeliest to be part of a name, so it loses a
/// tie. If it leads only by commas before spaces, as in `Price, EUR;Weight, kg`, the rows decide.
DetectedDelimiter detect_delimiter(std::string_view text);

}  // namespace farheap::frame
