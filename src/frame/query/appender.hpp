// One append to a dataframe. Nothing shows until `commit`, and without it the rows are dropped.
//
// It holds the frame's turn to append for its whole life. `add` is thread-safe.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "farheap/task.hpp"
#include "frame/query/frame_state.hpp"
#include "frame/query/group_writer.hpp"
#include "frame/query/job.hpp"
#include "frame/query/table.hpp"

namespace farheap::frame {

class Appender {
 public:
  /// Throws `TypeMismatch` if the frame has another schema.
  Appender(const ObjectSpace& space, const Schema& schema, const Resources& query = {});
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;
  ~Appender();

  void add(const agents::Columns& rows);
  void add(PackedRows rows);
  /// Adds a job's rows in order.
  void add(const Job& job);
  void commit();

 private:
  void before_put(const Extent& stored, std::span<const Bounds> bounds);
  void put_index_page();
  void require_sound_shards() const;

  ObjectSpace space_;
  QueryStop stop_;
  std::shared_ptr<FrameState> state_;
  FrameState::Turn turn_;
  Header header_;

  Mutex writing_;
  std::optional<GroupWriter> writer_;
  IndexPage page_;
  std::uint64_t page_number_ = 0;
  std::uint64_t reserved_groups_ = 0;
  bool committed_ = false;
};

/// Erases the groups of an append that never ended. The caller has the frame's turn.
void erase_lost_append(const ObjectSpace& space, const Extent& stored);
/// The same for a root's first handle. What it cannot erase waits for a large append or a drop.
void erase_lost_append_on_opening(const ObjectSpace& space);

/// Adds a few rows to the frame's tail, which is much cheaper than an `Appender`. Returns false,
/// having done nothing, if they do not fit there or the frame does not have this schema.
bool try_append_to_tail(const ObjectSpace& space, const Batch& rows);

/// Commits an append or a drop. No wait comes between its last look at `stop` and the change, so a
/// call that was stopped while it waited never takes effect later.
void put_header(const ObjectSpace& frame, std::string_view bytes, const QueryStop& stop);

/// A new temporary frame beside the job's source, with the rows that `fill` adds.
ObjectSpace make_result(const Job& job, const Schema& schema, FunctionRef<void(Appender&)> fill);
/// The same, in a temporary container that is empty.
void fill_result(const Job& job, const ObjectSpace& space, const Schema& schema,
                 FunctionRef<void(Appender&)> fill);

}  // namespace farheap::frame
