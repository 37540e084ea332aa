#include "runtime/pipeline/settled.hpp"

#include <utility>

#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

using detail::VisitRequest;

void Settled::give_up(VisitRequest& request) {
  request.earlier == nullptr ? given_up.push_back(&request) : lines.wait(request);
}

void Settled::fail_overdue_in_line(Duration timeout, const std::exception_ptr& error) {
  const Instant now = Clock::now();
  for (KeyLines::Place* place : lines.waiting_of(starter)) {
    if (now - place->waits_since < timeout) continue;
    auto& request = static_cast<VisitRequest&>(*place);
    request.batch->note_error(error);
    finish(request, VisitOutcome::kFailed);
  }
}

bool Settled::try_expire(VisitRequest& request) {
  detail::VisitBatch& batch = *request.batch;
  if (!batch.has_expired) return false;
  if (!batch.error) {
    batch.error = deadline_error();
    batch.error_is_deadline = true;
  }
  finish(request, VisitOutcome::kExpired);
  return true;
}

// The one that finishes may wake another, which may join the list.
void Settled::drop_expired(std::vector<VisitRequest*>& requests) {
  for (VisitRequest* request : std::exchange(requests, {})) {
    if (!try_expire(*request)) requests.push_back(request);
  }
}

void Settled::drop_expired_in_line() {
  for (KeyLines::Place* place : lines.waiting_of(starter))
    try_expire(static_cast<VisitRequest&>(*place));
}

}  // namespace farheap::runtime
