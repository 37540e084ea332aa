// One `Loop`: its operations and their deadlines, and when its thread may sleep.
//
// As everywhere in the runtime, a wait is a condition that is polled, so no other thread pays to
// wake this one. It naps as any waiter does, on an alarm that the program's own loop watches. See
// journal/event-loops.md.
//
// An operation is done only once nothing of it can still run. The program is resumed only at the
// end of a poll, where it may start or destroy anything.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "farheap/detail/loop_core.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/pipeline/alarm.hpp"
#include "runtime/pipeline/key_lines.hpp"

namespace farheap::runtime {

class LoopDriver final : public std::enable_shared_from_this<LoopDriver>,
                         public DroppedWrites::Source,
                         private LineStarter {
 public:
  using Work = detail::Work;
  using Kind = Work::Kind;

  // As `LoopCore`.
  int descriptor() const { return alarm_.descriptor(); }
  bool poll();
  std::size_t in_progress() const { return in_progress_.size(); }
  void close();
  void add(detail::LoopMember pipeline);
  void remove(detail::PipelineCore& pipeline);
  void start_call(const std::shared_ptr<Work>& work, Instant deadline);
  void start_write(const std::shared_ptr<Work>& work, Instant deadline, Work::Target target);
  void start_batch(const std::shared_ptr<Work>& work, Instant deadline,
                   detail::PipelineCore& pipeline, FunctionRef<detail::VisitBatch*()> start);

  // As `Work`.
  void set_waiter(Work& work, std::function<void()> waiter);
  void finish(Work& work);
  void cancel(Work& work);
  void drop(Work& work);

  bool has_dropped_write(const DroppedWrites::Use& use) const override;
  void advance_writes() override;

 private:
  struct Member : detail::LoopMember {
    /// How many of its batches in progress have expired.
    std::size_t expired = 0;
  };

  /// Throws unless the caller may use this loop, which is then its thread's.
  void enter();
  void admit(const std::shared_ptr<Work>& work, Instant deadline);
  Member& member_for(const detail::PipelineCore* pipeline);
  /// Lets nothing more of it begin. It is done soon after.
  void expire(Work& work);
  /// Expires those in progress that pass the test, and waits until they are done.
  void end_now_if(FunctionRef<bool(const Work&)> test);
  void await_expired(Work& work);
  /// For a loop that one of its own calls closes.
  void outlast_closing_call();
  void resume_nothing();

  void start_in_turn(detail::PlaceInLine& place) override;
  void leave_line(Work& write);
  void note_not_to_begin(const Work& work);
  static void report_if_failed(const Work& work);

  void expire_overdue(Instant now);
  void begin_calls();
  void run_call(Work& work);
  /// These two return whether any of this loop's operations may have moved.
  bool poll_pipelines();
  bool resume_waiters();
  void fall_asleep(Instant now);

  const ProcessMark process_;
  Alarm alarm_;
  std::uint32_t thread_number_ = 0;
  bool is_closed_ = false;
  const Work* closing_call_ = nullptr;
  bool is_polling_ = false;
  bool is_polling_pipelines_ = false;
  bool has_new_work_ = false;
  Instant moved_at_;

  std::list<Member> pipelines_;
  /// By deadline. One that has expired has none.
  std::map<std::pair<Instant, std::uint64_t>, std::shared_ptr<Work>> in_progress_;
  const std::shared_ptr<KeyLines> lines_ = std::make_shared<KeyLines>();
  /// By serial number.
  std::map<std::uint64_t, const Work*> dropped_writes_;
  std::set<std::uint64_t> dropped_calls_to_begin_;
  std::deque<std::shared_ptr<Work>> calls_to_begin_;
  std::deque<std::shared_ptr<Work>> to_resume_;
  TaskGroup calls_;
};

}  // namespace farheap::runtime
