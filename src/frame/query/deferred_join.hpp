// A join that runs when its rows are first needed, so that it can leave out the columns that
// nothing reads.
//
// Its sides are fixed when it is made. Two runs may give the rows in different orders, so only a
// reader that cannot see the order is given a run of some columns. Every other reader gets the one
// whole run, which fills the result's container and lets go of the sides.
//
// That run may come in slices of the left side, each appended to the last. So the first rows can be
// read before the rest exist, and they stay the first. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "farheap/task.hpp"
#include "frame/query/join.hpp"

namespace farheap::frame {

class DeferredJoin final : public FrameReader {
 public:
  /// Runs at once if a side could change or vanish, as a vector or another heap's frame could.
  static std::shared_ptr<DeferredJoin> make(const View& left, const View& right,
                                            const std::vector<std::string>& keys, JoinKind kind);
  DeferredJoin(View left, View right, JoinSpec spec, ObjectSpace result);

  const Schema& schema() const { return spec_.schema; }
  const ObjectSpace& result() const { return result_; }

  bool is_finished() const { return finished_; }
  /// A run obeys the `stop` and any `pool_bytes` of the reader that needs it. If it fails, the next
  /// reader tries again.
  void finish(const QueryOptions& reader);
  /// The result so far, once at least this many of the left side's rows have been joined. Empty if
  /// the whole run is done, or is the better choice.
  std::optional<Source> first_rows(std::uint64_t left_rows, const QueryOptions& reader);
  /// If the join cannot be run, its readers get that error from then on.
  void let_go() override;
  /// Where `finish` will put the whole join, without later appends and drops. While that lives, no
  /// dropped row is freed. Null if it has finished.
  std::shared_ptr<const Source> await_rows();

  struct Part {
    /// Which of the join's columns the rows have. They ascend.
    std::vector<std::uint32_t> columns;
    Source rows;
  };
  /// Rows with at least these ascending columns, in any order. Empty if the whole run is done, or
  /// is the better choice.
  std::optional<Part> part_with(std::vector<std::uint32_t> columns, const QueryOptions& reader);
  /// A new join of just these columns. Null if the whole run has begun.
  std::shared_ptr<DeferredJoin> select(const std::vector<std::uint32_t>& columns);

 private:
  struct Sides {
    View left;
    View right;
  };

  /// Has each frame that the join reads finish it before being removed.
  static std::shared_ptr<DeferredJoin> announced(std::shared_ptr<DeferredJoin> join);
  /// Another reader holds the lock for as long as it runs the join, so this obeys the `stop`.
  std::unique_lock<Mutex> lock_for(const QueryOptions& reader);
  JoinSpec spec_of(const std::vector<std::uint32_t>& columns) const;
  static void run(Sides sides, JoinSpec spec, const ObjectSpace& into, const QueryOptions& reader);
  /// Appends to the result what the left side's rows before the `end`th add to it.
  void run_slice(std::uint64_t end, const QueryOptions& reader);

  const JoinSpec spec_;
  const ObjectSpace result_;
  /// How many unfinished joins lie beneath it, at most, in a line.
  const unsigned depth_;

  std::atomic<bool> finished_{false};
  Mutex mutex_;
  std::optional<Sides> sides_;
  /// How many of the left side's stored rows the result has been filled from.
  std::uint64_t left_rows_done_ = 0;
  std::weak_ptr<Source> awaited_rows_;
  std::optional<Part> part_;
  /// Why it failed on its last chance to run.
  std::exception_ptr failure_;
  /// The columns that partial runs have moved so far.
  std::size_t spent_ = 0;
};

}  // namespace farheap::frame
