// A session's links to the servers that are members of its heap's shards.
//
// It dials, greets and redials them, matches replies to requests, and judges which have gone quiet.
// It tells the coordinator of those, because the coordinator's own view may differ.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/coordinator_link.hpp"
#include "client/download_rate.hpp"
#include "client/lag_watch.hpp"
#include "client/session_context.hpp"
#include "protocol/container_drop.hpp"
#include "protocol/data_messages.hpp"

namespace farheap::client {

class ServerLinks {
 public:
  /// Runs once: with the reply, or with null when the link has ended.
  using OnReply = std::function<void(const protocol::DataReply::Body*)>;

  ServerLinks(SessionContext& context, CoordinatorLink& coordinator)
      : context_(context), coordinator_(coordinator) {}

  /// Requests may go only to a server that is ready: it has welcomed this owner.
  bool ready(protocol::ServerId server) const;
  /// The link over which it has, or zero.
  LinkId ready_link(protocol::ServerId server) const;
  /// Ready, and not overdue with a sign of life. Asking wakes the session when that could change.
  bool responsive(protocol::ServerId server) const;
  /// Overdue with an answer for long enough to be reported. It may only be waiting for its disk.
  bool unreachable(protocol::ServerId server) const;
  /// That, and it answers no ping either, so it is of no use for reads.
  bool silent(protocol::ServerId server) const;
  /// Whether a leader has just answered a report of that.
  bool leader_knows_of(protocol::ServerId server) const;
  /// Whether it has passed over a request, and lately answered no write. Only reads go round a disk
  /// that does not sync.
  bool withholds_answer(protocol::ServerId server) const;
  /// Whether one answer has been arriving for a second, at a rate that no sound link has.
  bool crawls(protocol::ServerId server) const;
  /// Whether `slow` crawls, and nothing shows that `other` would, as on a slow link of our own.
  bool may_outpace(protocol::ServerId other, protocol::ServerId slow) const;
  /// The only way to stop an answer. Its requests end as on any broken link.
  void redial(protocol::ServerId server) { disconnect(peers_.at(server)); }
  std::size_t unanswered_requests(protocol::ServerId server) const;
  std::size_t unanswered_bytes(protocol::ServerId server) const;

  void request(protocol::ServerId server, protocol::DataRequest::Body body, OnReply on_reply);
  /// The same for a request whose answer waits on a third server. Its delay blames nobody.
  void request_relayed(protocol::ServerId server, protocol::DataRequest::Body body,
                       OnReply on_reply);
  /// For a frame that the caller has encoded, under an ID from `next_request_id()`.
  void request(protocol::ServerId server, std::uint64_t id,
               std::span<const transport::SharedBytes> frame, OnReply on_reply);
  std::uint64_t next_request_id() { return ++last_request_; }
  /// Makes the server owe an answer, so that its silence will be noticed.
  void probe(protocol::ServerId server);

  /// A server that stays behind cannot hear the coordinator, and is as useless as a silent one.
  void note_behind(protocol::ServerId server);
  /// Its datagrams vanish. If its stream keeps answering meanwhile, the coordinator is told.
  void note_bad_path(protocol::ServerId server, bool only_large);

  std::vector<RouteTable::Server> ready_servers() const;
  /// The error for something that timed out. It names a server that is out of reach, if one is.
  std::exception_ptr unavailable(const std::string& what) const;

  void follow_record();
  void on_frame(LinkId link, std::string_view frame);
  void on_end(LinkId link, const LinkEnd& end);
  /// `connect` runs before the parts that make requests, and `watch` after them.
  void connect();
  void watch();
  /// Forgets every request, without calling back.
  void hang_up();

 private:
  struct Pending {
    OnReply on_reply;
    std::size_t bytes = 0;
    Instant asked_at;
    bool in_turn = true;           // The server answers it before it reads the next.
    bool only_shows_life = false;  // A ping behind requests that may be waiting for a disk.
  };

  struct Peer {
    protocol::ServerId server = 0;
    std::string address;
    LinkId link = 0;
    bool welcomed = false;
    std::vector<protocol::ChannelOffer> channels;
    std::map<std::uint64_t, Pending> pending;
    std::size_t unanswered_bytes = 0;
    std::uint64_t newest_answered = 0;
    Instant answered_write_at;
    /// Since when it has owed us a welcome, or else any answer that shows more than life.
    Instant owing_since;
    std::uint64_t received_bytes = 0;  // As of then.
    DownloadRate download;
    std::uint64_t taken_bytes = 0;
    bool uploading = false;  // As of the last look.
    bool pinged = false;
    Instant greet_at;
    Duration backoff{};
    Instant dialled_at;
    Duration greeting_time{};  // From dialling to the welcome.
    Instant heard_at;
    /// The link had been idle when it was last asked, and no byte has come since.
    bool may_be_forgotten = false;
    /// Why this process could not even dial, if the fault was its own.
    std::string local_trouble;
    /// Why it turned this client away. A coordinator has not, so the server is to blame.
    std::string refusal;
    Instant behind_since;
    Instant last_behind;
    Instant report_at;
    Instant known_until;
    bool report_pending = false;
    Instant timed_from;
    Instant report_slow_at;
    bool slow_report_pending = false;
    Instant bad_path_noted_at;
    /// How many notes in a row have each followed an answer on the stream.
    int bad_path_notes = 0;
    bool path_report_pending = false;
  };

  const Peer* find(protocol::ServerId server) const;
  Peer* find_link(LinkId link);
  static bool owes(const Peer& peer) { return !peer.welcomed || !peer.pending.empty(); }
  static Instant overdue_at(const Peer& peer, Duration limit);
  /// The same, for any sign of life.
  static Instant silent_at(const Peer& peer, Duration limit);

  /// It stands still while this process is stopped, which no server is blamed for.
  Instant waking_time() const { return context_.now - context_.overslept; }
  bool needs_new_link(const Peer& peer);
  void greet(protocol::ServerId server, Peer& peer);
  void on_greeted(Peer& peer, const protocol::DataReply::Body& reply);
  void back_off(Peer& peer) const;
  void disconnect(Peer& peer);
  void ping(protocol::ServerId server, Peer& peer);
  bool is_taking_a_request(Peer& peer) const;
  void seek_life(protocol::ServerId server, Peer& peer);
  void report(protocol::ServerId server, Peer& peer);
  void time_answer(Peer& peer, const Pending& answered, std::size_t reply_bytes);
  bool is_outpaced(const Peer& peer) const;
  void report_slow(Peer& peer);

  SessionContext& context_;
  CoordinatorLink& coordinator_;
  std::map<protocol::ServerId, Peer> peers_;
  LagWatch lag_;
  std::uint64_t last_request_ = 0;
};

/// The reply, if there is one and it is an `Answer`.
template <class Answer>
const Answer* answer_in(const protocol::DataReply::Body* reply) {
  return std::get_if<Answer>(reply);
}

}  // namespace farheap::client
