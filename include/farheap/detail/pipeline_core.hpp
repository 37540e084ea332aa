// What a `Pipeline` is, without its types.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "farheap/object_space.hpp"

namespace farheap {

namespace runtime {
class Batches;
class KeyLines;
class LineStarter;
}  // namespace runtime

/// What became of one of a `Pipeline`'s visits.
enum class VisitOutcome : std::uint8_t {
  /// It has changed nothing, and its batch has the error.
  kFailed,
  kVisited,
  /// The key is not in the map, so the visitor was not called.
  kAbsent,
  /// Its batch's deadline came first, so the visitor was not called, and never will be.
  kExpired,
};

namespace detail {

struct VisitBatch;

/// A visit's or a write's place among its thread's calls on one key. Only the runtime uses it.
struct PlaceInLine {
  enum class Stage : std::uint8_t {
    /// Its starter has it in hand.
    kFree,
    kWaiting,
    kSent,
  };

  std::uint64_t line = 0;
  PlaceInLine* earlier = nullptr;
  PlaceInLine* later = nullptr;
  /// For the last of a line: the last of the next line in its bucket.
  PlaceInLine* next_line = nullptr;
  runtime::LineStarter* starter = nullptr;
  std::chrono::steady_clock::time_point waits_since;
  /// These two are a sent visit's: its place on a ring, and whom that leads to.
  std::uint16_t ring_place = 0;
  std::uint8_t sent_to = 0;
  Stage stage = Stage::kFree;
};

struct VisitRequest : PlaceInLine {
  bool writes = false;
  VisitOutcome outcome = VisitOutcome::kFailed;
  std::string_view key;
  /// The note, or the address of one that does not fit.
  std::uint64_t note = 0;
  VisitBatch* batch = nullptr;
};

struct VisitBatch {
  void note_error(std::exception_ptr thrown) {
    if (std::exchange(error_is_deadline, false) || !error) error = std::move(thrown);
  }
  bool has_write_that_is(VisitOutcome outcome) const {
    return std::ranges::any_of(
        requests, [=](const VisitRequest& each) { return each.writes && each.outcome == outcome; });
  }
  bool has_unmade_write() const {
    return has_write_that_is(VisitOutcome::kFailed) || has_write_that_is(VisitOutcome::kExpired);
  }

  std::span<VisitRequest> requests;
  std::exception_ptr error;
  std::size_t unfinished = 0;
  /// Its visits must wait for writes that were dropped on another loop, which takes a task.
  bool follows_dropped_write = false;
  bool has_timed_out = false;
  bool has_expired = false;
  /// Such an error gives way to any other, since the outcomes tell of it too.
  bool error_is_deadline = false;
};

/// There is one for each type of pipeline.
struct VisitorCalls {
  void (*visit)(const void* visitor, std::string_view key, std::span<char> value, bool writes,
                std::uint64_t& note);
  /// It may be null.
  void (*prefetch)(const void* visitor, std::uint64_t note, bool writes);
};

class PipelineCore {
 public:
  PipelineCore(ObjectSpace space, const VisitorCalls& calls, const void* visitor);
  PipelineCore(const PipelineCore&) = delete;
  PipelineCore& operator=(const PipelineCore&) = delete;
  ~PipelineCore();

  /// Before the first batch. The loop then runs its tasks too.
  void join_loop(std::shared_ptr<runtime::KeyLines> lines) { lines_of_loop_ = std::move(lines); }
  bool has_tasks() const;

  /// The batch must stay where it is until `take_finished` gives it back.
  void start(VisitBatch& batch);
  /// Hears what has become of the visits, which may finish batches.
  void settle();
  VisitBatch* take_finished();
  /// True if there was anything to do.
  bool take_turn();
  /// For a waiter whose turn was idle. False if no batch can ever finish, as during `exit`.
  /// Throws `UsageError` if only the caller's own guards are in the way.
  bool rest();
  /// Tells the other threads that this one may be away for a while.
  void step_out();
  /// The same for a thread that will make no call at all, so that others send its reads too.
  void fall_asleep();
  /// From the next `try_withdraw_expired`, none of the batch's visits begins.
  void expire(VisitBatch& batch);
  /// Call it until those batches have finished. False if they never can, as during `exit`.
  bool try_withdraw_expired();
  std::size_t in_progress() const { return in_progress_; }

 private:
  runtime::Batches& of_this_thread();

  ObjectSpace space_;
  const VisitorCalls& calls_;
  const void* visitor_;
  std::size_t in_progress_ = 0;
  int exceptions_in_flight_ = std::uncaught_exceptions();
  std::shared_ptr<runtime::KeyLines> lines_of_loop_;
  std::shared_ptr<runtime::Batches> batches_;
};

}  // namespace detail
}  // namespace farheap
