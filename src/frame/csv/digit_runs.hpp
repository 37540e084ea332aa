// How many digits a time needs in each of its runs of digits.
//
// Abseil takes one or two for most fields. Where fields touch, as in "%d%m%y", a run that has lost
// a zero could then be split in the wrong place.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

namespace farheap::frame {

class DigitRuns {
 public:
  explicit DigitRuns(std::string_view format);

  bool are_whole_in(std::string_view text) const;

 private:
  /// The least digits in each. A zone or a fraction has no set number of runs, so these are the
  /// runs before the first such field, and after the last.
  std::vector<std::size_t> first_;
  std::vector<std::size_t> last_;
};

}  // namespace farheap::frame
