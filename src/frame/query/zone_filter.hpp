// Tells from a zone's bounds whether any of its rows may pass a plan's filters.
//
// It runs the filters' instructions on bounds in place of columns. The invariant: a register's
// bounds hold every value but null that it could take for a row of the zone. An operation that is
// not understood gives unknown bounds. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "agents/plan.hpp"
#include "frame/query/bounds.hpp"

namespace farheap::frame {

class ZoneFilter {
 public:
  /// The plan must outlast it.
  explicit ZoneFilter(const agents::Plan& plan);

  bool may_pass(std::span<const Bounds> columns, Bounds row_numbers);

 private:
  Bounds compute(agents::Register reg) const;

  const agents::Plan& plan_;
  /// Those that depend on the zone, in order. The others are filled once.
  std::vector<agents::Register> steps_;
  std::vector<Bounds> registers_;
  /// For each `is_in`, its values' ranks in order.
  std::vector<std::vector<std::int64_t>> sets_;
};

}  // namespace farheap::frame
