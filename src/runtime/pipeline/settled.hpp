// Where one pipeline's visits go when they end, or cannot run promptly.
#pragma once

#include <exception>
#include <vector>

#include "base/clock.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "runtime/pipeline/key_lines.hpp"

namespace farheap::runtime {

struct Settled {
  Settled(KeyLines& own_lines, LineStarter& own_starter) : lines(own_lines), starter(own_starter) {}

  void finish(detail::VisitRequest& request, VisitOutcome outcome) {
    lines.leave(request);
    request.outcome = outcome;
    if (--request.batch->unfinished == 0) batches.push_back(request.batch);
  }
  /// Leaves it to the ordinary call, or else to wait for its turn.
  void give_up(detail::VisitRequest& request);
  /// Fails those that have waited in line for the heap's timeout, so that the visits of one key do
  /// not add up their timeouts.
  void fail_overdue_in_line(Duration timeout, const std::exception_ptr& error);

  /// For visits that have not begun: these finish those whose batch has expired.
  bool try_expire(detail::VisitRequest& request);
  void drop_expired(std::vector<detail::VisitRequest*>& requests);
  void drop_expired_in_line();

  KeyLines& lines;
  LineStarter& starter;
  /// The owner empties these two.
  std::vector<detail::VisitBatch*> batches;
  /// Each is the first of its line.
  std::vector<detail::VisitRequest*> given_up;
};

}  // namespace farheap::runtime
