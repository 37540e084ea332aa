// Asks the leader for a heap, until the session is its owner or is refused.
//
// While it waits for an owner that answers, it asks only for a heap that is free. So it deposes
// such an owner only with `take_over`, once the wait is over or the owner has shown no sign of
// handing the heap over.
#pragma once

#include <cstdint>
#include <optional>

#include "client/coordinator_link.hpp"

namespace farheap::client {

class Opening {
 public:
  struct Manner {
    Duration wait_for_owner{};
    bool asks_for_handover = false;
  };

  Opening(SessionContext& context, CoordinatorLink& coordinator, protocol::OpenHeap request,
          Manner manner, CoordinatorLink::OnReply decided);

  void advance();
  /// For the whole open. Time that is spent on waiting for the owner does not count.
  Instant deadline() const { return deadline_; }
  /// Whether an owner may have handed the heap over.
  bool was_heeded() const { return was_heeded_; }

 private:
  void insist();
  void ask_for_handover();
  void on_reply(const protocol::HeapReply& reply);

  SessionContext& context_;
  CoordinatorLink& coordinator_;
  const protocol::OpenHeap request_;
  const Manner manner_;
  const CoordinatorLink::OnReply decided_;

  const Instant wait_ends_;
  Instant deadline_;
  /// Empty while a request is out.
  std::optional<Instant> next_try_;
  /// By when an owner that answers must heed the request.
  std::optional<Instant> heed_by_;
  std::int64_t unheeding_answers_ = 0;
  bool has_met_owner_ = false;
  bool was_heeded_ = false;
  bool is_ignored_ = false;
};

}  // namespace farheap::client
