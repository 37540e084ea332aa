// One pipeline on one thread: its batches in progress, and its turns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "farheap/object_space.hpp"
#include "runtime/pipeline/circle.hpp"
#include "runtime/pipeline/dispatcher.hpp"
#include "runtime/pipeline/errands.hpp"
#include "runtime/pipeline/key_lines.hpp"
#include "runtime/pipeline/settled.hpp"
#include "runtime/pipeline/stragglers.hpp"

namespace farheap::runtime {

class CoreHeap;

class Batches final : private LineStarter {
 public:
  /// The handle must outlast it. `lines_of_loop` is null unless a loop polls it.
  Batches(const ObjectSpace& handle, const detail::VisitorCalls& calls, const void* visitor,
          const std::shared_ptr<KeyLines>& lines_of_loop);
  Batches(const Batches&) = delete;
  Batches& operator=(const Batches&) = delete;
  ~Batches() override;

  std::uint32_t thread_number() const { return thread_number_; }
  bool is_inherited() const { return process_.is_inherited(); }
  bool is_in_turn() const { return is_in_turn_; }
  bool has_tasks() const { return stragglers_.any(); }
  bool waits_only_for_caller() const {
    return !has_own_work() && stragglers_.all_wait_for_caller();
  }
  void expire_stragglers() {
    stragglers_.expire_all();
    withdraw_expired();
  }
  void expire_those_of_ended_tasks() { stragglers_.expire_those_of_ended_tasks(); }
  /// Another thread can neither run nor end this one's tasks.
  void dismiss_tasks_of_other_thread() {
    if (has_tasks() && thread_number_ != Caller::current().thread_number())
      stragglers_.dismiss_tasks();
  }
  /// Leaves every visit that is not running to the ordinary calls.
  void give_up_all();

  // As `PipelineCore`.
  void start(detail::VisitBatch& batch);
  void settle();
  detail::VisitBatch* take_finished();
  bool take_turn();
  bool rest();
  void step_out();
  void fall_asleep();
  void expire(detail::VisitBatch& batch);
  void withdraw_expired();

 private:
  void start_in_turn(detail::PlaceInLine& place) override;
  bool has_own_work() const;
  /// Awaits those of other loops, or says whether a task must.
  bool follows_dropped_write(const detail::VisitBatch& batch) const;
  void enter_lines(std::span<detail::VisitRequest> requests);
  Turn attend();
  void dispatch();

  const ProcessMark process_;
  CoreSpace& space_;
  CoreHeap& heap_;
  const std::uint32_t thread_number_;
  const Circle::Membership membership_;
  const bool is_in_loop_;
  const std::shared_ptr<KeyLines> lines_;
  /// What the dispatcher has had no room for yet.
  std::deque<std::span<detail::VisitRequest>> unsent_;
  Settled settled_;
  Dispatcher dispatcher_;
  Errands errands_;
  std::size_t handed_over_ = 0;
  Stragglers stragglers_;
  /// The start of the last turn.
  Instant turn_began_;
  bool was_idle_ = false;
  /// A visitor that waits lets the thread's other tasks run.
  bool is_in_turn_ = false;
};

}  // namespace farheap::runtime
