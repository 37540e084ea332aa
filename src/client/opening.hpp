// Asks the leader for a heap, until the session is its owner or is refused.
//
// It first asks only for a heap that is free. So it deposes an owner only once it has met one, and
// then only with `take_over`, when the wait is over or the owner has shown no sign of handing the
// heap over, or after the silence that the caller has stated.
#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <optional>
#include <string_view>

#include "client/coordinator_link.hpp"

namespace farheap::client {

class Opening {
 public:
  struct Manner {
    Duration wait_for_owner{};
    bool asks_for_handover = false;
    std::optional<Duration> replace_silent_owner_after;
    /// Whether this machine shows that the owner with that site and token has ended. May be empty.
    std::function<bool(std::string_view site, std::uint64_t token)> has_ended;
  };

  Opening(SessionContext& context, CoordinatorLink& coordinator, protocol::OpenHeap request,
          Manner manner, CoordinatorLink::OnReply decided);

  void advance();
  /// For the whole open. Time that is spent on waiting for the owner does not count.
  Instant deadline() const { return deadline_; }
  /// Whether an owner may have handed the heap over.
  bool was_heeded() const { return was_heeded_; }
  /// The error for an open that has failed, which says if an owner may have been fenced.
  std::exception_ptr explain(const std::exception_ptr& failure) const;

 private:
  bool is_time_to_take_over();
  bool has_just_seen_end(const protocol::HeapReply& reply);
  void ask_for_handover();
  void on_reply(const protocol::HeapReply& reply);

  SessionContext& context_;
  CoordinatorLink& coordinator_;
  protocol::OpenHeap request_;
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
  bool may_have_deposed_ = false;
};

}  // namespace farheap::client
