#include "frame/csv/tally.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace farheap::frame {

std::string_view excerpt(std::string_view text) {
  constexpr std::size_t kMostBytes = 60;
  return text.substr(0, kMostBytes);
}

void Tally::merge(const Tally& other) {
  open_ &= other.open_;
  witnesses_.insert(witnesses_.end(), other.witnesses_.begin(), other.witnesses_.end());
  std::ranges::sort(witnesses_, {}, &Witness::line);
  has_optional_quotes_ = has_optional_quotes_ || other.has_optional_quotes_;
  has_needless_quotes_ = has_needless_quotes_ || other.has_needless_quotes_;
  if (const std::optional<Witness>& word = other.first_null_word_;
      word && (!first_null_word_ || word->line < first_null_word_->line)) {
    first_null_word_ = word;
  }
}

const Tally::Witness& Tally::witness_against(Readings readings) const {
  const auto last = std::ranges::find_if(
      witnesses_, [&](const Witness& witness) { return (readings &= witness.readings) == 0; });
  FARHEAP_CHECK(last != witnesses_.end());
  return *last;
}

}  // namespace farheap::frame
