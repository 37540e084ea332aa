#include "frame/csv/nulls.hpp"

#include <algorithm>
#include <utility>

namespace farheap::frame {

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
