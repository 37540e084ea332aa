#include "client/session_context.hpp"

#include "farheap/errors.hpp"

namespace farheap::client {

void SessionContext::heed(protocol::DataStatus status) {
  using protocol::DataStatus;
  if (status == DataStatus::kFenced) fence();
  if (status == DataStatus::kStale || status == DataStatus::kNotServed) record_is_stale = true;
}

void SessionContext::heed(const protocol::SaveNotice& other) {
  if (other.saved_below_epoch.size() != shard_count()) return;
  save_notice.closed_by = std::max(save_notice.closed_by, other.closed_by);
  std::ranges::transform(save_notice.saved_below_epoch, other.saved_below_epoch,
                         save_notice.saved_below_epoch.begin(), std::ranges::max);
}

void SessionContext::fence() {
  if (only_reads) {
    return fail(make_error<Fenced>("heap '" + record.name +
                                   "' has been removed; open the current version instead"));
  }
  fail(make_error<Fenced>("heap '" + record.name +
                          "' was taken over by another process, or removed; stop using this "
                          "handle, and open the heap again if it is still wanted"));
}

void SessionContext::heed(const LinkEnd& end) {
  if (opening && end.kind == LinkEnd::Kind::kNoDescriptor) {
    fail(make_error<Unavailable>("cannot open heap '" + record.name + "': " + end.message));
  }
}

}  // namespace farheap::client
