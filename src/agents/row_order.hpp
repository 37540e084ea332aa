// The order of rows under a list of sort keys, for sort and for top-k.
//
// Nulls come last in either direction, and strings compare by their bytes. Most comparisons need
// only a row's prefix: a word from its first key, such that a smaller word means an earlier row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "agents/plan.hpp"
#include "agents/word_sort.hpp"

namespace farheap::agents {

class RowOrder {
 public:
  explicit RowOrder(std::vector<OrderKey> keys) : keys_(std::move(keys)) {}

  std::size_t first_column() const { return keys_.front().column; }
  /// `column` holds the first key.
  void prefixes(const Column& column, std::vector<std::uint64_t>& out) const;
  bool less(Rows a, std::size_t i, Rows b, std::size_t j) const;
  /// The first `limit` rows, in order.
  Columns sorted(Rows rows, std::size_t limit = SIZE_MAX) const;

 private:
  /// Sorts rows that agree before this byte of this key, and then each run that agrees there too.
  void sort(Rows rows, std::span<RowWord> entries, std::size_t key, std::size_t offset,
            std::vector<RowWord>& scratch) const;

  std::vector<OrderKey> keys_;
};

}  // namespace farheap::agents
