#include "coordinator/coordinator.hpp"

#include <fmt/core.h>

#include <utility>

#include "coordinator/leader.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Verdict;

/// Time for servers to redial a coordinator that has just started. Before it, a store that has lost
/// a heap cannot be told from one that never had it.
constexpr Duration kStartupGrace = 400ms;

std::optional<std::uint64_t> request_id(const protocol::ControlMessage& message) {
  return std::visit(
      [](const auto& alternative) -> std::optional<std::uint64_t> {
        if constexpr (requires { alternative.request; }) return alternative.request;
        return std::nullopt;
      },
      message);
}

}  // namespace

Coordinator::Coordinator(const Policy& policy, std::string name, std::uint64_t seed, Instant now)
    : policy_(policy),
      name_(std::move(name)),
      started_at_(now),
      now_(now),
      random_(seed),
      roster_(policy_, actions_, now),
      election_(name_, random_(), now) {}

Coordinator::~Coordinator() = default;

void Coordinator::link_opened(LinkId link, std::string tenant) {
  links_[link] = {std::move(tenant)};
}

void Coordinator::link_closed(LinkId link, Instant now) {
  now_ = now;
  const auto node = links_.extract(link);
  if (node.empty()) return;
  Server* server = roster_.find(node.mapped().server);
  if (server != nullptr && server->link == link) roster_.disconnect(*server, now);
  if (leader_) leader_->link_closed(link);
}

void Coordinator::close(LinkId link) {
  actions_.closes.push_back(link);
  link_closed(link, now_);
}

std::optional<protocol::OperatorReply> Coordinator::refusal() const {
  if (!election_.store_reachable(now_)) {
    return {{Verdict::kNotLeader, fmt::format("coordinator {} cannot reach etcd", name_)}};
  }
  if (!leader_) {
    return {{Verdict::kNotLeader,
             fmt::format("coordinator {} is a standby for {}", name_, election_.leader())}};
  }
  if (now_ - started_at_ < kStartupGrace) {
    return {{Verdict::kRetry, fmt::format("coordinator {} is starting", name_)}};
  }
  return std::nullopt;
}

void Coordinator::receive(LinkId link, protocol::ControlMessage message, Instant now) {
  now_ = now;
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  const std::string& tenant = found->second.tenant;
  const std::optional<std::uint64_t> request = request_id(message);
  if (tenant.empty() && request) {
    actions_.send(link,
                  protocol::HeapReply{*request, Verdict::kDenied,
                                      "the key file holds the pool's secret; heaps are opened "
                                      "with a tenant's key, from `farheap tenant key`"});
  } else if (tenant.empty()) {
    from_node(link, found->second, std::move(message));
  } else if (std::holds_alternative<protocol::OperatorCall>(message)) {
    actions_.send(link, protocol::OperatorReply{
                            Verdict::kDenied, "this needs the pool's secret, not a tenant's key"});
  } else if (!request && !std::holds_alternative<protocol::OwnerPing>(message)) {
    close(link);
  } else if (auto refused = refusal(); !refused) {
    leader_->from_client(link, tenant, message);
  } else if (request) {
    actions_.send(link, protocol::HeapReply{*request, refused->verdict, std::move(refused->body)});
  }
}

void Coordinator::from_node(LinkId id, Link& link, protocol::ControlMessage message) {
  Server* server = roster_.find(link.server);
  if (const auto* call = std::get_if<protocol::OperatorCall>(&message)) {
    if (server != nullptr && call->command == "server.stop") server->wants_to_stop = true;
    if (auto refused = refusal()) {
      actions_.send(id, std::move(*refused));
    } else {
      leader_->desk().serve(id, *call, name_);
    }
  } else if (const auto* joining = std::get_if<protocol::Join>(&message)) {
    join(id, link, *joining);
  } else if (server == nullptr) {
    close(id);
  } else if (auto* beat = std::get_if<protocol::Heartbeat>(&message)) {
    heartbeat(*server, std::move(*beat));
  } else if (auto* roll = std::get_if<protocol::Roll>(&message)) {
    roll_call_.remember(*server, std::move(*roll), now_, leader_ ? &leader_->pool() : nullptr);
  } else if (leader_) {
    leader_->from_server(*server, std::move(message));
  }
}

void Coordinator::join(LinkId id, Link& link, const protocol::Join& join) {
  const Server* known = roster_.find(join.server);
  if (link.server != 0 || join.server == 0 || join.capacity_bytes == 0 || join.address.empty()) {
    close(id);
    return;
  }
  if (known != nullptr && known->is_too_old) {
    roster_.keep_watching({join.server, join.address},
                          now_);  // Or it would be forgotten, and let in.
    close(id);
    return;
  }
  if (known != nullptr && known->audible && known->about.address != join.address) {
    if (now_ >= twin_logged_until_) {
      actions_.events.push_back(
          fmt::format("server {} at {} is refused: it has a copy of the disk of the server at {}",
                      hex_id(join.server), join.address, known->about.address));
      twin_logged_until_ = now_ + 10s;
    }
    close(id);
    return;
  }
  const LinkId earlier = known != nullptr ? known->link : 0;
  const Server& server = roster_.join(id, join, now_);
  link.server = server.id();
  if (leader_) roll_call_.greet(leader_->pool(), server);
  if (earlier != 0) close(earlier);
}

void Coordinator::heartbeat(Server& server, protocol::Heartbeat heartbeat) {
  std::vector<HeapId> heaps;
  // A link's first heartbeat is a change to the server, which takes in all its heaps.
  if (leader_ && server.reported) {
    for (const protocol::HeapReport& report : heartbeat.heaps) heaps.push_back(report.heap);
  }
  roster_.heartbeat(server, std::move(heartbeat), now_);
  if (leader_) leader_->heard(server, heaps);
}

void Coordinator::probe_refused(ServerId server, Instant now) {
  now_ = now;
  if (Server* known = roster_.find(server)) roster_.declare_gone(*known, "its port is closed");
}

void Coordinator::server_ended(ServerId server, Instant now) {
  now_ = now;
  if (Server* known = roster_.find(server)) roster_.note_ended(*known, now);
}

void Coordinator::server_is_too_old(ServerId server, Instant now) {
  now_ = now;
  Server* known = roster_.find(server);
  if (known == nullptr || std::exchange(known->is_too_old, true)) return;
  actions_.events.push_back(
      fmt::format("server {} at {} is refused: it is of release 0.3 or earlier, and its pool must "
                  "be upgraded to 0.4 first",
                  hex_id(server), known->about.address));
  if (known->link != 0) close(known->link);
}

void Coordinator::store_answered(std::optional<StoreReply> reply, Instant now) {
  now_ = now;
  switch (election_.answered(std::move(reply), now)) {
    case Election::Outcome::kNothing:
      break;
    case Election::Outcome::kElected:
      roster_.take_changes();
      leader_ = std::make_unique<Leader>(policy_, roster_, actions_, random_, now_,
                                         election_.take_entries());
      actions_.events.push_back(
          fmt::format("leading, with {} heaps", leader_->pool().catalog.names().size()));
      restore_last_term();
      roll_call_.begin_term(leader_->pool(), election_.stamp());
      break;
    case Election::Outcome::kCommitted:
      roll_call_.stored(leader_->pool());
      break;
    case Election::Outcome::kDeposed:
      last_term_ = {leader_->pool().catalog.settings(), roll_call_.stored_roll()};
      leader_.reset();
      actions_.events.emplace_back("no longer leading: the claim in etcd has changed");
      // Closing their links sends clients and operators to look for the new leader.
      for (const auto& [id, link] : std::map(links_)) {
        if (link.server == 0) close(id);
      }
      break;
  }
}

void Coordinator::restore_last_term() {
  const std::optional<LastTerm> last = std::exchange(last_term_, std::nullopt);
  const protocol::Roll now = election_.stamp().roll();
  // Whoever has led since may have changed them.
  if (!last || roll_call_.highest_generation() > last->roll.generation()) return;
  if (std::pair(now.generation(), now.number) >=
      std::pair(last->roll.generation(), last->roll.number)) {
    return;
  }
  leader_->pool().catalog.restore(last->settings);
  leader_->review_servers();
}

void Coordinator::init_pool() {
  if (leader_) leader_->pool().init();
}

void Coordinator::tick(Instant now) {
  now_ = now;
  roster_.tick(now);
  audible_ = roster_.audible_count();
  if (!leader_) return;
  roll_call_.tick(leader_->pool());
  leader_->tick();
}

Actions Coordinator::take_actions() {
  std::vector<StoreEntry> writes;
  if (leader_) {
    Pool& pool = leader_->pool();
    if (roll_call_.advance(pool)) leader_->review_servers();
    leader_->settle();
    if (election_.accepts_writes() && roll_call_.accepts_writes()) {
      writes = pool.catalog.take_batch();
      if (auto stamp = roll_call_.stamp(pool, !writes.empty()))
        election_.restamp(std::move(*stamp));
    }
  } else {
    roster_.take_changes();
  }
  actions_.servers_to_note = roll_call_.take_servers_to_note();
  actions_.store = election_.next_request(std::move(writes), audible_, now_);
  return std::exchange(actions_, {});
}

PoolStatus Coordinator::status(Instant now) {
  now_ = now;
  PoolStatus status = leader_ ? survey_pool(leader_->pool()) : PoolStatus{};
  status.leading = leader_ != nullptr;
  status.etcd_reachable = election_.store_reachable(now);
  if (leader_) status.tenants = leader_->desk().tenants();
  if (leader_) status.busiest_heaps = leader_->desk().traffic().busiest_heaps();
  return status;
}

}  // namespace farheap::coordinator
