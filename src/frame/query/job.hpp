// One query, ready to run: what it reads, what it computes, and what it may use.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "agents/plan.hpp"
#include "agents/plan_cost.hpp"
#include "farheap/dataframe.hpp"
#include "frame/query/part_list.hpp"
#include "frame/query/pool_allowance.hpp"
#include "frame/query/source.hpp"
#include "frame/query/working_memory.hpp"

namespace farheap::frame {

class DeferredJoin;

struct Resources {
  Placement placement = Placement::kAuto;
  unsigned threads = 1;
  std::size_t memory_bytes = 0;
  std::shared_ptr<WorkingMemory> memory;
  /// What to allow for one of the query's rows, if they are longer than a chunk, and else zero.
  std::size_t long_row_bytes = 0;
  QueryStop stop{};
  /// Null for no limit.
  std::shared_ptr<PoolAllowance> pool{};

  std::size_t thread_bytes() const { return memory_bytes / threads; }
  /// What is left of that beside the copies of the row that is passing through.
  std::size_t spare_thread_bytes() const;
  /// One thread's share, for work that runs beside other work.
  Resources one_thread() const {
    return {placement, 1, thread_bytes(), memory, long_row_bytes, stop, pool};
  }
};

struct Job {
  Source source;
  agents::Plan plan;
  /// Names the plan's outputs.
  Schema schema;
  Resources resources;
  /// If set, only these parts of the source are read.
  std::optional<PartList> only;

  std::uint64_t parts() const { return only ? only->size() : source.parts(); }
  /// The source's number for one of the job's parts.
  std::uint64_t part(std::uint64_t index) const { return only ? (*only)[index] : index; }
  /// The same for parts [begin, end) of the job.
  std::vector<std::uint64_t> list_parts(std::uint64_t begin, std::uint64_t end) const;
  /// What to allow for a part: the average, except that all of a frame's text may lie in a few.
  agents::BlockSize part_size() const;
  /// What a part's rows take as outputs beyond what is stored: more columns, and computed text.
  std::uint64_t computed_part_bytes() const;
  bool gives_text() const;
  /// Whether it gives the strings of a vector, whose lengths are not known until they are read.
  bool gives_unmeasured_text() const;
  /// Keeps only these outputs, in this order.
  void keep_outputs(const std::vector<std::size_t>& columns);
  /// Whether it gives the stored rows just as they are.
  bool is_plain() const;

  /// Large enough that nothing holds it, and small enough to multiply.
  static constexpr std::uint64_t kUnknownBytes = std::uint64_t{1} << 56;
  /// A bound on what its rows take when decoded, if one can be had without reading them.
  std::uint64_t most_bytes() const;
};

/// It also leaves out the parts that the filters rule out.
void allot_resources(Job& job, const QueryOptions& options);
/// These run before an operator that keeps rows, such as a sort. They cut the job's threads and
/// raise its memory until its longest row fits, or throw `BudgetExceeded` with that row's size.
void make_room_for_rows(Job& job);
void make_room_for_joined_rows(Job& left, Job& right);

/// Every column of every row.
Job plain_job(Source source, const Resources& resources);

/// What a `FrameView` points to.
struct View {
  std::function<Source()> snapshot;
  QueryOptions options;
  /// Empty unless something was derived, because a new frame does not yet know its columns.
  std::optional<agents::Plan> plan;
  Schema schema;

  /// If set, it must finish before `snapshot` is called.
  std::shared_ptr<DeferredJoin> join;

  Job start() const;
  /// The same on these rows, such as those that its join has given so far.
  Job start_on(Source rows) const;
  /// The same with no resources. It runs no join, so its source may lack its rows.
  Job describe() const;
  /// For a query that cannot see the order of the rows. `shape` sets the outputs that it needs, and
  /// a join then yields no others. The job has no resources.
  Job open_unordered(FunctionRef<void(Job&)> shape) const;
};

}  // namespace farheap::frame

namespace farheap {

inline const frame::View& unwrap(const FrameView& rows) { return *rows.view_; }

}  // namespace farheap
