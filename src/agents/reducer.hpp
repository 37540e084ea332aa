// What folds many rows into few: group-by (with aggregate and distinct) and top-k.
//
// A reducer's state is itself rows, which another reducer of the same plan can merge. So one class
// serves on a server, on each of the client's threads, and where their results meet.
#pragma once

#include <cstddef>
#include <memory>

#include "agents/evaluator.hpp"
#include "agents/plan.hpp"

namespace farheap::agents {

class Reducer {
 public:
  Reducer() = default;
  Reducer(const Reducer&) = delete;
  Reducer& operator=(const Reducer&) = delete;
  virtual ~Reducer() = default;

  /// Takes in the rows that the evaluator has selected.
  virtual void add(Evaluator& block) = 0;
  /// Takes in another reducer's state, or part of it.
  virtual void merge(Rows state) = 0;
  virtual std::size_t memory_bytes() const = 0;
  /// How many rows the state has.
  virtual std::size_t rows() const = 0;
  /// Adds to a plan whatever this has learnt that can save another reducer work.
  virtual void tighten(Plan& /*plan*/) const {}
  /// Gives the state, and starts again from nothing.
  virtual Columns take() = 0;
};

/// The state is the keys, and then a column for each fold. With no keys it always has one row.
std::unique_ptr<Reducer> make_grouper(const GroupBy& group_by, const Types& outputs);
/// The state is the best rows so far, in order.
std::unique_ptr<Reducer> make_ranker(const TopK& top, const Types& outputs);

/// Null if the plan keeps every row.
inline std::unique_ptr<Reducer> make_reducer(const Plan& plan) {
  if (const auto* group_by = std::get_if<GroupBy>(&plan.reduction)) {
    return make_grouper(*group_by, plan.output_types());
  }
  const auto* top = std::get_if<TopK>(&plan.reduction);
  return top != nullptr ? make_ranker(*top, plan.output_types()) : nullptr;
}

/// The types of the rows in a plan's partial results.
inline Types state_types(const Plan& plan) {
  Types types = plan.output_types();
  if (const auto* group_by = std::get_if<GroupBy>(&plan.reduction)) {
    for (std::size_t i = types.size() - group_by->folds.size(); const Fold fold : group_by->folds) {
      if (fold == Fold::kCount) types[i] = ColumnType::kInt64;
      ++i;
    }
  }
  return types;
}

}  // namespace farheap::agents
