// All that the reader of a published heap says to the leader: it takes a lease on the current
// version, renews it, and ends it. The leader sends nothing unasked, so a renewal is also how a
// reader that meets a failed server gets the new record.
#pragma once

#include <optional>

#include "client/coordinator_link.hpp"
#include "protocol/published_heap.hpp"

namespace farheap::client {

class ReaderLease {
 public:
  ReaderLease(SessionContext& context, CoordinatorLink& coordinator,
              const protocol::OpenPublished& request, CoordinatorLink::OnReply decided);

  void advance();
  void end(CoordinatorLink::OnReply heard);
  Instant deadline_to_open() const { return deadline_to_open_; }
  /// Half of all readers do, so that both copies serve. Each still reads from few servers.
  bool prefers_second_copies() const { return (name_.token & 2) != 0; }

 private:
  SessionContext& context_;
  CoordinatorLink& coordinator_;
  const protocol::ReaderName name_;
  const Instant deadline_to_open_;
  /// Empty while a renewal is out.
  std::optional<Instant> answered_at_;
  bool was_renewed_ = true;
};

}  // namespace farheap::client
