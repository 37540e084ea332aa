// The readings that all of a column's cells allow, and the first cell to rule out each other one.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "frame/csv/readings.hpp"

namespace farheap::frame {

/// As much of a cell as a message shows.
std::string_view excerpt(std::string_view text);

class Tally {
 public:
  struct Witness {
    /// What this cell allows.
    Readings readings = 0;
    std::uint64_t line = 0;
    std::string text;
  };

  /// Cells must come in the order of their lines.
  void observe(Readings readings, std::uint64_t line, std::string_view text) {
    if ((open_ & ~readings) != 0) [[unlikely]] {
      open_ &= readings;
      witnesses_.push_back({readings, line, std::string(excerpt(text))});
    }
  }
  void note_optional_quotes() { has_optional_quotes_ = true; }
  void note_needless_quotes() { has_needless_quotes_ = true; }
  /// One with no quotes.
  void note_null_word(std::uint64_t line, std::string_view text) {
    if (!first_null_word_) first_null_word_ = {.line = line, .text = std::string(excerpt(text))};
  }
  /// Takes in the tally of other lines of the file.
  void merge(const Tally& other);

  bool allows_any(Readings readings) const { return (open_ & readings) != 0; }
  bool allows(Reading reading) const { return allows_any(set_of(reading)); }
  /// The cell that ruled out the last of these. None of them may be open.
  const Witness& witness_against(Readings readings) const;
  /// These three are exact while `Reading::kQuoted` is open.
  bool has_optional_quotes() const { return has_optional_quotes_; }
  bool has_needless_quotes() const { return has_needless_quotes_; }
  const std::optional<Witness>& first_null_word() const { return first_null_word_; }

 private:
  Readings open_ = kEveryReading;
  std::vector<Witness> witnesses_;
  bool has_optional_quotes_ = false;
  bool has_needless_quotes_ = false;
  std::optional<Witness> first_null_word_;
};

}  // namespace farheap::frame
