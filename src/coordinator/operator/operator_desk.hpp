// Answers the command line's calls. docs/internals/control-protocol.md lists them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/capacity/allowances.hpp"
#include "coordinator/operator/status.hpp"
#include "coordinator/operator/traffic_board.hpp"
#include "coordinator/repair/repair.hpp"
#include "coordinator/repair/twin_checks.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class OperatorDesk {
 public:
  OperatorDesk(Pool& pool, Repairer& repairer, Allowances& allowances)
      : pool_(pool), repairer_(repairer), allowances_(allowances), twin_checks_(pool) {}

  /// `leader` is this coordinator's address.
  void serve(LinkId link, const protocol::OperatorCall& call, const std::string& leader);
  void digest_arrived(const Server& server, const protocol::Digest& digest);
  void tick();
  /// A transaction has gone through, which only the leader's can.
  void note_commit();
  void link_closed(LinkId link) { comparisons_.erase(link); }

  std::vector<TenantStatus> tenants() const;
  TrafficBoard& traffic() { return traffic_; }

 private:
  class Call;

  /// The digests of one shard's copies, as they come in.
  struct Comparison {
    protocol::WantDigest asked;
    Instant caller_told_at;
    std::map<ServerId, LinkId> awaited;               // With the link that each was asked on.
    std::map<std::string, protocol::Digest> digests;  // By address.
  };

  struct HeldReply {
    Outgoing reply;
    std::uint64_t due_at_commit = 0;
  };

  using Forget = std::pair<LinkId, ServerId>;

  /// A leader that has been deposed may not know it, so this waits until etcd has shown otherwise.
  void reply_as_leader(LinkId link, protocol::OperatorReply reply);
  void send_held_reply(std::uint64_t number);
  /// Answers those that wait for no more digests.
  void finish_comparisons();
  /// Unless it has been answered already.
  void answer_forget(Forget asked, bool is_stored);
  void answer_stop(LinkId link, ServerId id);

  Pool& pool_;
  Repairer& repairer_;
  Allowances& allowances_;
  TwinChecks twin_checks_;
  TrafficBoard traffic_{pool_};
  std::map<LinkId, Comparison> comparisons_;
  std::set<Forget> unanswered_forgets_;
  std::map<std::uint64_t, HeldReply> held_replies_;
  std::uint64_t last_held_ = 0;
  std::uint64_t commits_ = 0;
};

}  // namespace farheap::coordinator
