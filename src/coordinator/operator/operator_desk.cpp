#include "coordinator/operator/operator_desk.hpp"

#include <utility>

#include "coordinator/operator/operator_call.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/repair/departure.hpp"

namespace farheap::coordinator {
namespace {

using protocol::OperatorReply;
using protocol::Verdict;

/// How often the caller of a long comparison hears that it goes on.
constexpr Duration kStillWalkingInterval = std::chrono::milliseconds(250);

}  // namespace

void OperatorDesk::serve(LinkId link, const protocol::OperatorCall& call,
                         const std::string& leader) {
  try {
    Call(*this, link, call.arguments).run(call.command, leader);
  } catch (const Refusal& refusal) {
    if (call.command.starts_with("heap.") && refusal.reply().verdict == Verdict::kNotFound)
      return reply_as_leader(link, refusal.reply());
    pool_.actions.send(link, refusal.reply());
  } catch (const Json::exception& error) {
    pool_.actions.send(link, OperatorReply{Verdict::kInvalid, error.what()});
  }
}

void OperatorDesk::reply_as_leader(LinkId link, OperatorReply reply) {
  // The transaction that is under way may be older than the call, so it takes the next too.
  held_replies_[++last_held_] = {{link, std::move(reply)}, commits_ + 2};
  // A write is quicker than renewals of the claim, unless a standstill holds it up.
  if (pool_.standstill.empty())
    pool_.catalog.when_still_leading([this, number = last_held_] { send_held_reply(number); });
}

void OperatorDesk::note_commit() {
  ++commits_;
  while (!held_replies_.empty() && held_replies_.begin()->second.due_at_commit <= commits_)
    send_held_reply(held_replies_.begin()->first);
}

void OperatorDesk::send_held_reply(std::uint64_t number) {
  if (auto held = held_replies_.extract(number))
    pool_.actions.sends.push_back(std::move(held.mapped().reply));
}

void OperatorDesk::digest_arrived(const Server& server, const protocol::Digest& digest) {
  twin_checks_.digest_arrived(server, digest);
  for (auto& [link, comparison] : comparisons_) {
    if (digest.answers(comparison.asked) && comparison.awaited.erase(server.id()) > 0) {
      comparison.digests[server.about.address] = digest;
    }
  }
  finish_comparisons();
}

void OperatorDesk::answer_forget(Forget asked, bool is_stored) {
  if (unanswered_forgets_.erase(asked) == 0) return;
  const auto [link, server] = asked;
  const Json body{{"id", hex_id(server)}, {"stored", is_stored}};
  pool_.actions.send(link, OperatorReply{.body = to_text(body)});
}

// The store may have taken any time, so the pool is judged again.
void OperatorDesk::answer_stop(LinkId link, ServerId id) {
  Server* server = pool_.roster.find(id);
  if (server == nullptr) return;
  const std::string reason = advance_departure(pool_, repairer_, twin_checks_, *server);
  if (reason.empty()) server->assigned.told_on = link;
  pool_.actions.send(link, reason.empty() ? OperatorReply{.body = to_text(Json::object())}
                                          : OperatorReply{Verdict::kRetry, reason});
}

void OperatorDesk::tick() {
  // A standstill may take several forgets to end, and none is stored until it has.
  while (!pool_.standstill.empty() && !unanswered_forgets_.empty()) {
    answer_forget(*unanswered_forgets_.begin(), /*is_stored=*/false);
  }
  twin_checks_.tick();
  for (auto& [link, comparison] : comparisons_) {
    std::erase_if(comparison.awaited, [&](const auto& asked) {
      const Server* holder = pool_.roster.find(asked.first);
      return holder == nullptr || !holder->up() || holder->link != asked.second;
    });
  }
  finish_comparisons();
  for (auto& [link, comparison] : comparisons_) {
    if (pool_.now - comparison.caller_told_at < kStillWalkingInterval) continue;
    comparison.caller_told_at = pool_.now;
    pool_.actions.send(link, OperatorReply{Verdict::kRetry, "servers are still reading a shard"});
  }
}

void OperatorDesk::finish_comparisons() {
  std::erase_if(comparisons_, [&](const auto& entry) {
    const auto& [link, comparison] = entry;
    if (!comparison.awaited.empty()) return false;
    Json copies = Json::array();
    for (const auto& [address, digest] : comparison.digests) {
      copies.push_back(digest_json(address, digest));
    }
    pool_.actions.send(link, OperatorReply{.body = to_text(copies)});
    return true;
  });
}

std::vector<TenantStatus> OperatorDesk::tenants() const {
  std::map<std::string, TenantStatus> by_name;
  for (const auto& [name, id] : pool_.catalog.names()) ++by_name[name.first].heaps;
  for (const auto& [name, bytes] : pool_.catalog.quotas()) by_name[name].quota_bytes = bytes;
  for (const auto& [name, traffic] : traffic_.by_tenant()) by_name[name].traffic = traffic;
  std::vector<TenantStatus> tenants;
  for (auto& [name, tenant] : by_name) {
    tenant.name = name;
    tenant.committed_bytes = allowances_.committed_bytes(name);
    tenants.push_back(std::move(tenant));
  }
  return tenants;
}

}  // namespace farheap::coordinator
