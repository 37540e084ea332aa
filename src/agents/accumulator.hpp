// One fold of one column, for every group of a group-by.
//
// Nulls are skipped. Over no values, a count or a sum is 0 and a minimum or a maximum is null.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "agents/plan.hpp"

namespace farheap::agents {

class Accumulator {
 public:
  Accumulator(Fold fold, ColumnType input);

  /// Groups only grow in number.
  void resize(std::size_t groups);
  /// Folds row i into group `groups[i]`, or every row into group 0 if `groups` is empty.
  void add(const Column& values, Indices groups) { fold(fold_, values, groups); }
  /// The same, for a column that `take` gave.
  void merge(const Column& state, Indices groups) {
    fold(fold_ == Fold::kCount ? Fold::kSum : fold_, state, groups);
  }
  std::size_t memory_bytes() const;
  /// Gives a row for each group, and leaves no groups.
  Column take();

 private:
  void fold(Fold fold, const Column& values, Indices groups);
  template <class Better>
  void keep_best(const Column& values, Indices groups, Better better);

  Fold fold_;
  Column state_;
  std::vector<std::string> texts_;  // In place of the state's, which cannot change size.
  std::size_t text_bytes_ = 0;
};

}  // namespace farheap::agents
