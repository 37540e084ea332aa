// One coordinator as a state machine: messages, ticks and the store's answers go in, and actions
// come out. It does no I/O, reads no clock, and draws all its randomness from its seed.
//
// Every coordinator hears every server, so a standby is ready to lead at once. Only the leader
// changes records or talks to clients.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>

#include "coordinator/operator/status.hpp"
#include "coordinator/recovery/election.hpp"
#include "coordinator/recovery/membership.hpp"
#include "coordinator/recovery/roll_call.hpp"
#include "coordinator/state/actions.hpp"
#include "coordinator/state/policy.hpp"
#include "coordinator/state/refused_servers.hpp"
#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {

class Leader;

inline constexpr Duration kTickInterval = std::chrono::milliseconds(50);

class Coordinator {
 public:
  /// `name` is its address. The seed must differ for each start.
  Coordinator(const Policy& policy, std::string name, std::uint64_t seed, Instant now,
              protocol::PoolHome home = {});
  ~Coordinator();
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;

  /// Before any other call: the last `Actions::servers_to_note` of an earlier run, and its number.
  /// Leave it out if there was none.
  void recall_servers(ServerList servers, std::uint64_t roll_number) {
    roll_call_.recall(std::move(servers), roll_number);
    election_.rely_on_note();
  }
  void recall_pool(PoolId id) { membership_.recall(id); }

  /// `tenant` is the one whose key the peer proved, or empty for the pool secret. With
  /// `only_reads`, that was its read-only key.
  void link_opened(LinkId link, std::string tenant, bool only_reads = false);
  void link_closed(LinkId link, Instant now);
  /// Comes before that if the peer's host has closed the link in good order.
  void host_closed(LinkId link);
  void receive(LinkId link, protocol::ControlMessage message, Instant now);
  /// Receives a heartbeat that has the lists of the link's last one (heartbeat_lists.hpp). If it
  /// returns false, it needs the whole message.
  bool receive_rest(LinkId link, protocol::Heartbeat rest, Instant now);
  /// A probe's connection was refused. Any other result needs no report.
  void probe_refused(ServerId server, Instant now);
  /// Whether a server of `Actions::joins` has answered a connection to its address. It gets no
  /// shard until one has, so try again after a failure.
  void server_dialled(const protocol::ServerAddress& server, bool answered, Instant now);
  /// The run ID that such an answer must carry. With another, it is a twin's.
  std::uint64_t run_of(ServerId server);
  /// There is proof that the server's process has ended.
  void server_ended(ServerId server, Instant now);
  /// Empty if the request failed or timed out. Throws `Error` if the store holds what this version
  /// cannot read.
  void store_answered(std::optional<StoreReply> reply, Instant now);
  /// The same as `farheap pool init`. It does nothing unless the leader awaits that.
  void init_pool();
  /// Call it every `kTickInterval`.
  void tick(Instant now);
  /// Puts off the leader's periodic walks over its heaps, so that messages get their turn.
  void rest_until(Instant end) { rests_until_ = end; }

  /// Call it after any of the above, or after several.
  Actions take_actions();

  /// On a standby, only the fields about the coordinator itself are set.
  PoolStatus status(Instant now);

 private:
  struct Link {
    std::string tenant;
    bool only_reads = false;
    ServerId server = 0;  // Once it has joined.
    /// What a server has sent that cannot be believed until it is known to be this pool's.
    std::deque<protocol::ControlMessage> unread;
    bool is_refused = false;
    PoolId pool = 0;  // In the last roll that it has shown.
  };

  /// What this coordinator knew when it last led, and the roll that etcd then had.
  struct LastTerm {
    Settings settings;
    protocol::Roll roll;
  };

  /// Stores again what etcd has lost of the last term, and servers may not know.
  void restore_last_term();
  void end_term(const std::string& reason);
  void from_node(LinkId id, Link& link, protocol::ControlMessage message);
  /// Takes in as much of what is unread as can be judged.
  void read(LinkId id);
  /// Each of these judges the first unread message, and returns whether it has been taken in.
  bool join(LinkId id, Link& link);
  bool from_server(LinkId id, Link& link);
  /// Goes over to the pool of this roll, if that has taken the place of its own.
  void follow_successor(const protocol::Roll& roll);
  /// Refuses the server, or lets it wait for etcd, unless it is.
  bool is_admitted(LinkId id, const protocol::ServerAddress& server, Admission admission,
                   bool holds_heaps);
  /// Tells the server why, and hears no more on the link.
  void refuse(LinkId id, const protocol::ServerAddress& server, protocol::RefuseServer why,
              bool may_hide_heaps = false);
  /// Refuses a process that another with a copy of its disk has followed. Returns whether it has.
  bool refuse_if_followed(LinkId id, const protocol::ServerAddress& process, std::uint64_t run,
                          std::uint64_t roll);
  /// Why this coordinator seems to have been given another pool's settings, if it does.
  std::optional<std::string> reason_not_to_lead() const;
  void heartbeat(Server& server, protocol::Heartbeat heartbeat);
  void close(LinkId link);
  /// Why requests cannot be served here now, if they cannot.
  std::optional<protocol::OperatorReply> refusal() const;

  Policy policy_;
  std::string name_;
  Instant started_at_;
  Instant rests_until_;
  std::optional<std::string> logged_objection_;
  Instant now_;
  std::mt19937_64 random_;
  Actions actions_;
  Roster roster_;
  Election election_;
  Membership membership_;
  RefusedServers refused_;
  RollCall roll_call_{membership_};
  std::unique_ptr<Leader> leader_;
  std::optional<LastTerm> last_term_;
  std::map<LinkId, Link> links_;
  std::set<LinkId> awaiting_store_;  // Their servers cannot be judged until etcd has answered.
  /// Joins that wait to see whether another process with their disk goes on, and since when.
  std::map<LinkId, Instant> awaiting_twins_;
  std::size_t fitness_ = 0;  // As of the last tick.
};

}  // namespace farheap::coordinator
