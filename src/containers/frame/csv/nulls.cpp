#include "containers/frame/csv/nulls.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

namespace farheap::frame {

bool quotes_are_needless(std::string_view text) {
  return !text.empty() && !absl::ascii_isspace(text.front()) && !absl::ascii_isspace(text.back()) &&
         text.find_first_of("\",;\t|\r\n") == std::string_view::npos;
}

NullWords::NullWords(std::vector<std::string> words) : words_(std::move(words)) {
  // C prints a NaN with its sign.
  for (const std::string nan : {"nan", "NaN"}) {
    if (is_listed(nan)) words_.push_back('-' + nan);
  }
  for (const std::string& word : words_) {
    if (!word.empty()) may_start_[static_cast<unsigned char>(word.front())] = true;
  }
}

bool NullWords::is_listed(std::string_view text) const {
  return std::ranges::find(words_, text) != words_.end();
}

}  // namespace farheap::frame
