// The order of rows under a list of sort keys, for sort and for top-k.
//
// Nulls come last in either direction, and strings compare by their bytes. Most comparisons need
// only a row's prefix: a word from its first key, such that a smaller word means an earlier row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "agents/plan.hpp"
#include "agents/word_sort.hpp"

namespace farheap::agents {

/// The longest start of `a` that `b` has too.
std::string_view common_start(std::string_view a, std::string_view b);

class RowOrder {
 public:
  explicit RowOrder(std::vector<OrderKey> keys) : keys_(std::move(keys)) {}

  const std::vector<OrderKey>& keys() const { return keys_; }
  std::size_t first_column() const { return keys_.front().column; }
  /// `column` holds the first key. Strings spend no bits on a start that most of them have, and
  /// prefixes compare only with others of the same start.
  void prefixes(const Column& column, std::vector<std::uint64_t>& out,
                std::string_view usual_start = {}) const;
  bool less(Rows a, std::size_t i, Rows b, std::size_t j) const;
  /// Where the first `limit` rows are, in order. Only the keys' columns need have any rows.
  std::vector<std::uint32_t> positions(Rows rows, std::size_t limit = SIZE_MAX) const;
  /// Those rows themselves.
  Columns sorted(Rows rows, std::size_t limit = SIZE_MAX) const;

 private:
  /// Sorts rows that agree before this byte of this key, and then each run that agrees there too.
  /// `words` counts those that they have been sorted by so far.
  void sort(Rows rows, std::span<RowWord> entries, std::size_t key, std::size_t offset,
            std::size_t words, std::vector<RowWord>& scratch) const;

  std::vector<OrderKey> keys_;
};

}  // namespace farheap::agents
