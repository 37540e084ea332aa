// Work on rows that are all in memory, shared among a query's threads.
#pragma once

#include <vector>

#include "agents/columns.hpp"
#include "farheap/function_ref.hpp"
#include "frame/query/group_writer.hpp"

namespace farheap::frame {

/// A thread is not worth starting for fewer.
inline constexpr std::size_t kLeastThreadCells = 16384;

/// The picked rows, counting through one run after another. There must be a run.
agents::Columns pick_from_runs(std::vector<agents::Columns> runs, agents::Indices picked,
                               unsigned threads);

/// How many of these rows `pack_slices` gives a thread at a time.
std::size_t slice_rows(const agents::Columns& rows);
/// Encodes the rows, and gives them to `take` in order, on the calling thread.
void pack_slices(const agents::Columns& rows, unsigned threads, FunctionRef<void(PackedRows)> take);

}  // namespace farheap::frame
