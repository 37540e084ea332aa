#include "coordinator/coordinator.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/leader.hpp"
#include "coordinator/recovery/copied_disks.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Verdict;

/// Time for servers to redial a coordinator that has just started. Before it, a store that has lost
/// a heap cannot be told from one that never had it.
constexpr Duration kStartupGrace = 400ms;
/// A server that has sent more while etcd was silent is made to join again.
constexpr std::size_t kMostUnreadMessages = 64;
constexpr const char* kHasRival =
    "another coordinator leads these servers from a different store; give all coordinators the "
    "same `etcd` and `etcd_prefix`";

std::optional<std::uint64_t> request_id(const protocol::ControlMessage& message) {
  return std::visit(
      [](const auto& alternative) -> std::optional<std::uint64_t> {
        if constexpr (requires { alternative.request; }) return alternative.request;
        return std::nullopt;
      },
      message);
}

}  // namespace

Coordinator::Coordinator(const Policy& policy, std::string name, std::uint64_t seed, Instant now,
                         protocol::PoolHome home)
    : policy_(policy),
      name_(std::move(name)),
      started_at_(now),
      now_(now),
      random_(seed),
      roster_(policy_, actions_, now),
      election_(name_, random_(), now),
      membership_(std::move(home)) {}

Coordinator::~Coordinator() = default;

void Coordinator::link_opened(LinkId link, std::string tenant, bool only_reads) {
  links_[link] = {std::move(tenant), only_reads};
}

void Coordinator::link_closed(LinkId link, Instant now) {
  now_ = now;
  const auto node = links_.extract(link);
  if (node.empty()) return;
  awaiting_store_.erase(link);
  awaiting_twins_.erase(link);
  Server* server = roster_.find(node.mapped().server);
  if (server != nullptr && server->link == link) roster_.disconnect(*server, now);
  if (leader_) leader_->link_closed(link);
}

void Coordinator::host_closed(LinkId link) {
  if (leader_) leader_->host_closed(link);
}

void Coordinator::close(LinkId link) {
  actions_.closes.push_back(link);
  link_closed(link, now_);
}

std::optional<std::string> Coordinator::reason_not_to_lead() const {
  if (auto objection = membership_.objection_to_store(roll_call_.noted_servers())) return objection;
  if (roll_call_.rivalry().gives_way(now_)) return kHasRival;
  if (fitness_ > 0) return std::nullopt;
  const std::vector<std::string> refused = refused_.lines();
  if (refused.empty()) return std::nullopt;
  return "it hears no server of its own, and " + refused.front();
}

std::optional<protocol::OperatorReply> Coordinator::refusal() const {
  if (!election_.store_reachable(now_)) {
    return {{Verdict::kNotLeader, fmt::format("coordinator {} cannot reach etcd", name_)}};
  }
  if (const auto reason = reason_not_to_lead()) {
    return {{Verdict::kNotLeader, fmt::format("coordinator {} stands aside: {}", name_, *reason)}};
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
  if (found == links_.end() || std::holds_alternative<protocol::UnknownMessage>(message)) return;
  const std::string& tenant = found->second.tenant;
  const bool only_reads = found->second.only_reads;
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
  } else if (!request && (only_reads || !std::holds_alternative<protocol::OwnerPing>(message))) {
    close(link);
  } else if (only_reads && !protocol::is_readers_request(message)) {
    actions_.send(link,
                  protocol::HeapReply{request.value_or(0), Verdict::kDenied,
                                      "the key is read-only, and opens only published heaps"});
  } else if (auto refused = refusal(); !refused) {
    leader_->from_client(link, tenant, message);
  } else if (request) {
    actions_.send(link, protocol::HeapReply{*request, refused->verdict, std::move(refused->body)});
  }
}

bool Coordinator::receive_rest(LinkId link, protocol::Heartbeat rest, Instant now) {
  const auto found = links_.find(link);
  if (found == links_.end() || !found->second.unread.empty()) return false;
  Server* server = roster_.find(found->second.server);
  if (server == nullptr || server->link != link || !server->reported) return false;
  now_ = now;
  rest.fills = std::exchange(server->latest.fills, {});
  rest.copies = std::exchange(server->latest.copies, {});
  heartbeat(*server, std::move(rest));
  return true;
}

void Coordinator::from_node(LinkId id, Link& link, protocol::ControlMessage message) {
  if (link.is_refused) return;
  const auto* call = std::get_if<protocol::OperatorCall>(&message);
  if (call == nullptr) {
    if (link.unread.size() >= kMostUnreadMessages) return close(id);
    link.unread.push_back(std::move(message));
    return read(id);
  }
  Server* server = roster_.find(link.server);
  if (server != nullptr && call->command == "server.stop") server->wants_to_stop = true;
  if (auto refused = refusal()) {
    actions_.send(id, std::move(*refused));
  } else {
    leader_->desk().serve(id, *call, name_);
  }
}

void Coordinator::read(LinkId id) {
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  Link& link = found->second;
  while (!link.unread.empty() && (link.server == 0 ? join(id, link) : from_server(id, link))) {
    link.unread.pop_front();
  }
}

bool Coordinator::from_server(LinkId id, Link& link) {
  protocol::ControlMessage& message = link.unread.front();
  Server* server = roster_.find(link.server);
  if (server == nullptr || std::holds_alternative<protocol::Join>(message)) {
    close(id);
    return false;
  }
  if (auto* beat = std::get_if<protocol::Heartbeat>(&message)) {
    heartbeat(*server, std::move(*beat));
  } else if (const auto* answer = std::get_if<protocol::DiskProbeAnswer>(&message)) {
    Roster::note_probe_answer(*server, *answer, now_);
  } else if (auto* roll = std::get_if<protocol::Roll>(&message)) {
    // It may have joined with none, and have been given this one by another pool.
    Admission admission = membership_.admit(*roll);
    if (!is_admitted(id, {server->id(), server->about.address}, std::move(admission),
                     !server->heaps.empty())) {
      return false;
    }
    link.pool = roll->pool().id;
    roll_call_.remember(*server, std::move(*roll), now_, leader_ ? &leader_->pool() : nullptr);
  } else if (leader_) {
    leader_->from_server(*server, std::move(message));
  }
  return true;
}

// A link opens with a join, a roll if the server has one, and a heartbeat. They are judged
// together.
bool Coordinator::join(LinkId id, Link& link) {
  const auto& opening = link.unread;
  const auto* join = std::get_if<protocol::Join>(&opening.front());
  if (join == nullptr || join->server == 0 || join->capacity_bytes == 0 || join->address.empty()) {
    close(id);
    return false;
  }
  const protocol::ServerAddress named{join->server, join->address};
  const Server* known = roster_.find(named.server);
  const auto* roll = opening.size() > 1 ? std::get_if<protocol::Roll>(&opening[1]) : nullptr;
  const std::size_t beat_at = roll != nullptr ? 2 : 1;
  if (opening.size() <= beat_at) return false;
  const auto* beat = std::get_if<protocol::Heartbeat>(&opening[beat_at]);
  if (beat == nullptr) {
    close(id);
    return false;
  }

  const bool holds_heaps = !beat->heaps.empty();
  if (roll != nullptr) follow_successor(*roll);
  if (roll != nullptr && !is_admitted(id, named,
                                      membership_.admit_newcomer(named.server, *roll, holds_heaps,
                                                                 roll_call_.noted_servers()),
                                      holds_heaps)) {
    return false;
  }
  const std::uint64_t run = beat->run;
  if (!beat->is_restarting && roll != nullptr && refuse_if_followed(id, named, run, roll->number))
    return false;
  const bool is_new_run = run_of(named.server) != run;
  const bool has_twin =
      known != nullptr && known->audible && (known->about.address != named.address || is_new_run);
  // At one address that may be its former self, which has only just fallen silent.
  if (has_twin && known->about.address == named.address) {
    const auto [waiting, is_new] = awaiting_twins_.try_emplace(id, now_);
    if (is_new) actions_.send(known->link, protocol::Nudge{});
    if (!known->steadily_heard_since(waiting->second)) return false;
  }
  awaiting_twins_.erase(id);
  if (has_twin) {
    refuse(id, named,
           {fmt::format("it has a copy of the disk of the server at {}; restart "
                        "it with an empty `data_dir`",
                        known->about.address)});
    return false;
  }

  const LinkId earlier = known != nullptr ? known->link : 0;
  Server& server = roster_.join(id, *join, now_);
  // The address may still lead to the earlier process.
  if (is_new_run) server.reached = server.answered_dial = false;
  link.server = server.id();
  refused_.admitted(named.address);
  actions_.joins.emplace_back(id, named);
  if (leader_) roll_call_.greet(leader_->pool(), server);
  if (earlier != 0) close(earlier);
  return true;
}

void Coordinator::follow_successor(const protocol::Roll& roll) {
  if (leader_ || !membership_.may_be_successor(roll.pool())) return;
  std::vector<LinkId> own_pools_links;
  for (const auto& [id, link] : links_) {
    const Server* server = link.pool != 0 ? roster_.find(link.server) : nullptr;
    if (server == nullptr) continue;
    if (now_ - server->heard_at < policy_.server_timeout) return;
    own_pools_links.push_back(id);
  }
  for (const LinkId id : own_pools_links) close(id);
  actions_.events.push_back(
      fmt::format("pool {} has taken the place of pool {}, and this coordinator joins it",
                  hex_id(roll.pool().id), hex_id(membership_.identity().id)));
  membership_.recall(0);
  roll_call_.forget_pool();
  last_term_.reset();
}

bool Coordinator::is_admitted(LinkId id, const protocol::ServerAddress& server, Admission admission,
                              bool holds_heaps) {
  if (admission.kind == Admission::Kind::kAdmitted) return true;
  if (admission.kind == Admission::Kind::kAwaitsStore) {
    awaiting_store_.insert(id);
  } else {
    refuse(id, server, {std::move(admission.reason)},
           admission.kind == Admission::Kind::kNamesake && holds_heaps);
  }
  return false;
}

// The link stays open, or a server of 0.5 would dial again at once, and fill its log.
void Coordinator::refuse(LinkId id, const protocol::ServerAddress& server,
                         protocol::RefuseServer why, bool may_hide_heaps) {
  refused_.note(server, why.reason, may_hide_heaps, now_, actions_.events);
  actions_.send(id, std::move(why));
  Link& link = links_.at(id);
  if (Server* joined = roster_.find(link.server)) roster_.disconnect(*joined, now_);
  link = {.is_refused = true};
}

bool Coordinator::refuse_if_followed(LinkId id, const protocol::ServerAddress& process,
                                     std::uint64_t run, std::uint64_t roll) {
  // With a later roll than this leader's, it may have been briefed by another.
  if (!leader_ || roll > roll_call_.catalogs_number()) return false;
  const std::optional<std::string> successor =
      successor_of(leader_->pool(), process, run, roll_call_.has_checked_catalog());
  if (!successor) return false;
  Server& server = roster_.at(process.server);
  if (server.link == id) {
    server.about.address = *successor;
    server.reported = false;
  }
  refuse(id, process,
         {.reason = fmt::format(
              "the server at {} has taken its place, with a copy of its disk; give one of "
              "the two an empty `data_dir`",
              *successor),
          .is_replaced = true});
  return true;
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

void Coordinator::server_dialled(const protocol::ServerAddress& server, bool answered,
                                 Instant now) {
  now_ = now;
  Server* known = roster_.find(server.server);
  if (known != nullptr && known->about.address == server.address)
    roster_.note_dial(*known, answered, now);
}

std::uint64_t Coordinator::run_of(ServerId server) {
  const Server* known = roster_.find(server);
  return known != nullptr ? known->latest.run : 0;
}

void Coordinator::server_ended(ServerId server, Instant now) {
  now_ = now;
  if (Server* known = roster_.find(server)) roster_.note_ended(*known, now);
}

void Coordinator::store_answered(std::optional<StoreReply> reply, Instant now) {
  now_ = now;
  const bool has_answer = reply.has_value();
  const Election::Outcome outcome = election_.answered(std::move(reply), now);
  if (has_answer)
    membership_.store_shows(election_.identity(), election_.stamp().roll(), election_.claim());
  if (has_answer && !roll_call_.has_note() && election_.is_store_sound() &&
      !membership_.objection_to_store(roll_call_.noted_servers())) {
    roll_call_.start_note();
    election_.rely_on_note();
  }
  switch (outcome) {
    case Election::Outcome::kNothing:
      break;
    case Election::Outcome::kElected:
      roster_.take_changes();
      leader_ = std::make_unique<Leader>(policy_, roster_, actions_, random_, now_, refused_,
                                         election_.take_entries());
      leader_->pool().sync_counts.load(election_.sync_counts());
      actions_.events.push_back(
          fmt::format("leading, with {} heaps", leader_->pool().catalog.names().size()));
      restore_last_term();
      roll_call_.begin_term(leader_->pool(), election_.stamp());
      break;
    case Election::Outcome::kCommitted:
      roll_call_.stored(leader_->pool());
      leader_->desk().note_commit();
      break;
    case Election::Outcome::kDeposed:
      end_term("the claim in etcd has changed");
      break;
  }
  for (const LinkId id : std::exchange(awaiting_store_, {})) read(id);
}

void Coordinator::end_term(const std::string& reason) {
  if (!roll_call_.has_been_followed())
    last_term_ = {leader_->pool().catalog.settings(), roll_call_.stored_roll()};
  leader_.reset();
  actions_.events.push_back("no longer leading: " + reason);
  // Closing their links sends clients and operators to look for the new leader.
  for (const auto& [id, link] : std::map(links_)) {
    if (link.server == 0 && link.unread.empty()) close(id);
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
  if (!leader_ || leader_->pool().catalog.all_published()) roster_.drop_departed(now);
  fitness_ = roster_.fitness_to_lead();
  refused_.tick(now);
  const std::optional<std::string> objection =
      membership_.objection_to_store(roll_call_.noted_servers());
  if (std::exchange(logged_objection_, objection) != objection && objection) {
    actions_.events.push_back("this coordinator stands aside: " + *objection);
  }
  if (!leader_) return;
  roll_call_.tick(leader_->pool());
  leader_->pool().readers.tick(now, leader_->pool().standstill.empty() && !refusal());
  if (now >= rests_until_) leader_->tick();
  if (auto counts = leader_->pool().sync_counts.take_changed())
    election_.store_sync_counts(std::move(*counts));
}

Actions Coordinator::take_actions() {
  for (const auto& [id, since] : std::map(awaiting_twins_)) read(id);
  if (election_.accepts_writes() && roll_call_.rivalry().gives_way(now_)) {
    election_.resign();
    end_term(kHasRival);
  }
  std::vector<StoreEntry> writes;
  if (leader_) {
    Pool& pool = leader_->pool();
    if (!pool.catalog_checked) {
      // These joined before the records could be trusted, and must be sent none.
      for (const auto& [id, server] : roster_.servers()) {
        if (server.link == 0 || server.restarting) continue;
        refuse_if_followed(server.link, {id, server.about.address}, server.latest.run,
                           server.shown_roll.number);
      }
    }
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
  actions_.roll_number_to_note = roll_call_.take_number_to_note();
  actions_.pool_to_note = membership_.take_id_to_note();
  election_.identify(membership_.identity());
  election_.abstain(reason_not_to_lead().has_value());
  actions_.store = election_.next_request(std::move(writes), fitness_, now_);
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
