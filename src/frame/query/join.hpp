// A hash join of two jobs.
#pragma once

#include <string>
#include <vector>

#include "frame/query/appender.hpp"
#include "frame/query/join_table.hpp"

namespace farheap::frame {

/// What a join gives. The left side has the shape's probing role.
struct JoinSpec {
  JoinShape shape;
  Schema schema;
  JoinKind kind = JoinKind::kInner;
};

/// Throws `InvalidArgument` unless both sides have the keys, with the same types.
JoinSpec specify_join(const Schema& left, const Schema& right, const std::vector<std::string>& keys,
                      JoinKind kind);
/// Both jobs take the left one's resources.
void run_join(Job left, Job right, const JoinSpec& spec, Appender& out);
/// Whether it is certain that neither side fits the memory of the left's resources.
bool must_spill(const Job& left, const Job& right);

}  // namespace farheap::frame
