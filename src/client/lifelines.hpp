// Keeps an owner's lifelines (protocol/owner_lifeline.hpp), and has the heap's record say so.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "client/coordinator_link.hpp"
#include "client/server_links.hpp"

namespace farheap::client {

class Lifelines {
 public:
  Lifelines(SessionContext& context, CoordinatorLink& coordinator, const ServerLinks& links)
      : context_(context), coordinator_(coordinator), links_(links) {}

  /// These return whether the link is a lifeline.
  bool on_frame(LinkId link, std::string_view frame);
  bool on_end(LinkId link, const LinkEnd& end);
  void advance();
  /// Whether the leader has heard of one, or no server in reach takes any.
  bool are_settled() const;
  /// It tells the pool that the session has ended.
  void hang_up();

 private:
  struct Lifeline {
    enum class State : std::uint8_t { kGreeting, kHeld, kBroken, kUnsupported };
    State state = State::kGreeting;
    LinkId link = 0;
    LinkId checked_beside = 0;  // The session's link to that server, at the last greeting.
    Instant redial_at;
  };

  Lifeline* find(LinkId link);
  void drop(Lifeline& lifeline, Lifeline::State state);
  void dial(const protocol::ServerAddress& server);
  void greet(protocol::ServerId server, Lifeline& lifeline);
  void check(protocol::ServerId server, Lifeline& lifeline);
  void tell_leader();

  SessionContext& context_;
  CoordinatorLink& coordinator_;
  const ServerLinks& links_;
  std::map<protocol::ServerId, Lifeline> by_server_;
  bool is_telling_ = false;
  bool has_told_ = false;
  Instant tell_at_;
};

}  // namespace farheap::client
