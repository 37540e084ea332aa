// A session's link to whichever coordinator leads.
//
// Requests outlive links: each is repeated, here or at the next address, until it has an answer.
// Once the heap is ours, every new link starts with a `Watch`, so records and pings keep coming.
// A link with nothing to ask sends heartbeats, or it would stay for ever with a leader that hangs.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "client/session_context.hpp"
#include "protocol/control.hpp"

namespace farheap::client {

/// Null for `kOk`.
std::exception_ptr error_in(const protocol::HeapReply& reply);

class CoordinatorLink {
 public:
  using OnReply = std::function<void(const protocol::HeapReply&)>;
  using OnRecord = std::function<void(const protocol::HeapRecord&)>;

  CoordinatorLink(SessionContext& context, std::vector<std::string> addresses, OnRecord on_record);

  /// Repeats the request through `kRetry` too.
  template <class Request>
  void insist(Request request, OnReply on_reply) {
    submit(std::move(request), std::move(on_reply), /*is_insistent=*/true);
  }

  /// Passes `kRetry` on.
  template <class Request>
  void ask(Request request, OnReply on_reply) {
    submit(std::move(request), std::move(on_reply), /*is_insistent=*/false);
  }

  protocol::Ownership ownership() const;
  /// The error for a request that timed out. It says why the last attempt got nowhere.
  std::exception_ptr unavailable(const std::string& what) const;

  /// Whether no leader has been heard lately. Asking wakes the session when that could change.
  bool out_of_touch();

  /// Zero while there is none.
  LinkId link() const { return link_; }
  bool owns(LinkId link) const { return link == link_; }
  void on_frame(std::string_view frame);
  void on_end(const LinkEnd& end);
  void advance();
  /// Forgets every request, without calling back.
  void forget_requests();
  void hang_up();

 private:
  struct Pending {
    std::string frame;
    OnReply on_reply;
    bool insistent = false;
    bool sent = false;
    Instant when;  // It was sent, or may be.
  };

  template <class Request>
  void submit(Request request, OnReply on_reply, bool is_insistent) {
    // A reader reports no server. Where an owner would, it only asks whether the record has
    // changed.
    if (requires { request.owner; } && context_.only_reads) {
      context_.record_is_stale = true;
      return on_reply({});
    }
    request.request = ++last_request_;
    pending_[last_request_] = {protocol::encode_control(request), std::move(on_reply),
                               is_insistent};
  }

  void on_reply(const protocol::HeapReply& reply);
  void note_refusal(const LinkEnd& end);
  void heed_handover_notice();
  void watch_if_needed();
  void beat_if_idle();
  /// Nothing waits but a heartbeat, so there is no hurry.
  bool only_beating() const { return pending_.size() == 1 && pending_.contains(heartbeat_); }
  Duration patience() const;
  Instant dial_at() const;
  void move_on(std::string trouble);

  SessionContext& context_;
  std::vector<std::string> addresses_;
  OnRecord on_record_;

  std::size_t address_ = 0;
  LinkId link_ = 0;
  Instant moved_on_at_;
  Instant leader_heard_at_;
  Instant heard_at_;       // Or the link was dialled. Answers to heartbeats do not count.
  unsigned failures_ = 0;  // Since a leader last answered, as is the next.
  unsigned timeouts_ = 0;
  std::string trouble_;

  // Until a coordinator has accepted this client, a refusal may be the fault of either.
  bool accepted_ = false;
  std::set<std::string> refusers_;
  std::exception_ptr refusal_;

  std::map<std::uint64_t, Pending> pending_;
  std::uint64_t last_request_ = 0;
  std::uint64_t heartbeat_ = 0;  // The last one's request.
  bool watch_pending_ = false;
  Instant watch_at_;
};

}  // namespace farheap::client
