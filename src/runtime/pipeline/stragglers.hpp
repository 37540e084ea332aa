// The visits that have to wait: for a guard, for room, for a pool in trouble, or for a write that
// was dropped on another loop.
//
// A task for each batch makes them with the ordinary calls, which keep the time and throw the
// errors.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "farheap/detail/pipeline_core.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/pipeline/settled.hpp"

namespace farheap::runtime {

class Stragglers {
 public:
  Stragglers(const ObjectSpace& space, const detail::VisitorCalls& calls, const void* visitor,
             Settled& settled)
      : space_(space), calls_(calls), visitor_(visitor), settled_(settled) {}

  /// For a batch that is starting. Its visits must all be given up to these, which await the
  /// writes.
  void note_behind_dropped_writes(const detail::VisitBatch& batch);
  /// For a batch that has finished.
  void forget(const detail::VisitBatch& batch) {
    if (batch.follows_dropped_write) places_among_writes_.erase(&batch);
  }

  void take_on_given_up() {
    if (!settled_.given_up.empty() || !in_line_.empty()) take_on();
  }
  void poll() {
    if (any()) crew_->tasks.poll();
  }
  std::size_t tasks() const { return crew_->tasks.running(); }
  bool any() const { return tasks() != 0; }
  /// Whether none can go on until the caller releases a guard.
  bool all_wait_for_caller() const;
  /// For a batch that has expired: ends the wait of its task, if it has one.
  void cut_short(detail::VisitBatch& batch);
  void expire_all();
  /// For batches whose tasks have ended with their thread, and which would never finish.
  void expire_those_of_ended_tasks();
  /// For another thread than the tasks' own. Their batches expire, and they touch nothing here
  /// again.
  void dismiss_tasks();

 private:
  struct Waiting {
    std::vector<detail::VisitRequest*> requests;
    /// The first that has no outcome.
    std::size_t next = 0;
    Caller* task = nullptr;
  };

  /// The tasks, and what they still need once they are dismissed.
  struct Crew {
    static constexpr int kDismissed = -1;
    struct Dismissed {};

    /// Runs a step that may wait, during which the task may be dismissed. It then throws that.
    auto stand_by_for(auto step);

    /// How many are not standing by.
    std::atomic<int> working{0};
    TaskGroup tasks{TaskGroup::kDefaultStackBytes};
  };

  void take_on();
  void start_tasks();
  void serve_line();
  void serve(detail::VisitBatch& batch);
  void prefetch(std::span<detail::VisitRequest* const> requests) const;
  void await_dropped_writes(const detail::VisitRequest& request) const;
  VisitOutcome visit(detail::VisitRequest& request) const;

  const ObjectSpace& space_;
  const detail::VisitorCalls& calls_;
  const void* const visitor_;
  Settled& settled_;
  /// A batch is here while it has a task, or is in line for one.
  absl::node_hash_map<detail::VisitBatch*, Waiting> waiting_;
  std::deque<detail::VisitBatch*> in_line_;
  absl::flat_hash_map<const detail::VisitBatch*, std::uint64_t> places_among_writes_;
  std::unique_ptr<Crew> crew_ = std::make_unique<Crew>();
};

}  // namespace farheap::runtime
