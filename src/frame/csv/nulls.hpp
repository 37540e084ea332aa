// How CSV spells a null. The reader and the writer both go by this file.
//
// An empty cell with no quotes is null. A null word is null too, but among strings only if it has
// no quotes and an option says so. The writer quotes any string that is a null word, or
// `kNullRowMark`, so no string can read back as null.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace farheap::frame {

/// With no quotes, as a row's first cell and its only one that is not empty, it makes a row of
/// nulls. Files of 0.6 have it, and pandas and R print a missing string like so.
inline constexpr std::string_view kNullRowMark = "<NA>";

class NullWords {
 public:
  explicit NullWords(std::vector<std::string> words);

  /// The text has no spaces round it.
  bool contains(std::string_view text) const {
    return !text.empty() && may_start_[static_cast<unsigned char>(text.front())] && is_listed(text);
  }

 private:
  bool is_listed(std::string_view text) const;

  std::vector<std::string> words_;
  /// The first byte settles most cells.
  std::array<bool, 256> may_start_{};
};

}  // namespace farheap::frame
