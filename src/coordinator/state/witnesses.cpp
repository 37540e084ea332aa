#include "coordinator/state/witnesses.hpp"

#include <algorithm>
#include <map>
#include <string>
#include <tuple>

namespace farheap::coordinator {
namespace {

using Note = protocol::Roll::Note;

/// Each of them is sent a roll with every transaction. Even, so that two domains can have half
/// each.
constexpr std::size_t kMostWitnesses = 16;

ServerList marked(const protocol::Roll& roll, Note key) {
  ServerList servers;
  std::uint64_t bits = roll.note(key);
  for (std::size_t index = 0; bits != 0 && index < roll.servers.size(); ++index, bits >>= 1) {
    if ((bits & 1) != 0) servers.push_back(roll.servers[index]);
  }
  std::ranges::sort(servers, {}, &protocol::ServerAddress::server);
  servers.resize(std::min(servers.size(), kMostWitnesses));
  return servers;
}

void mark(protocol::Roll& roll, Note key, const ServerList& servers) {
  for (const protocol::ServerAddress& server : servers) {
    const auto index = std::ranges::find(roll.servers, server) - roll.servers.begin();
    if (index == std::ssize(roll.servers)) roll.servers.push_back(server);
    roll.notes[key] |= std::uint64_t{1} << index;
  }
}

struct Candidate {
  std::size_t place_in_domain = 0;
  bool newcomer = false;
  const Server* server = nullptr;
};

/// Leaves one domain of three or more fewer than half, so that a new leader can outlive its loss.
/// One of two keeps half, which the present leader can outlive, if that leaves at least four.
void trim_largest_domain(std::vector<Candidate>& chosen, std::size_t domains) {
  if (chosen.empty()) return;
  const Server& largest = *chosen.back().server;
  const auto others = static_cast<std::size_t>(std::ranges::count_if(
      chosen, [&](const Candidate& one) { return !one.server->shares_domain(largest); }));
  if (others >= 2) chosen.resize(std::min(chosen.size(), (2 * others) - (domains >= 3 ? 1 : 0)));
}

}  // namespace

bool lists(const ServerList& servers, ServerId id) {
  return std::ranges::count(servers, id, &protocol::ServerAddress::server) > 0;
}

Witnesses Witnesses::of(const protocol::Roll& roll) {
  return {marked(roll, Note::kWitnesses), marked(roll, Note::kFormerWitnesses)};
}

protocol::Roll Witnesses::roll() const {
  protocol::Roll roll;
  mark(roll, Note::kWitnesses, present);
  mark(roll, Note::kFormerWitnesses, former);
  return roll;
}

bool Witnesses::most_are(const std::set<ServerId>& servers) const {
  const auto most = [&](const ServerList& group) {
    const auto is_among = [&](const auto& named) { return servers.contains(named.server); };
    return 2 * std::ranges::count_if(group, is_among) > std::ssize(group);
  };
  return most(present) && (former.empty() || most(former));
}

ServerList choose_witnesses(Roster& roster, const ServerList& present, std::uint64_t term) {
  std::vector<Candidate> chosen;
  std::map<std::string, std::size_t> in_domain;
  for (const bool newcomer : {false, true}) {
    for (const auto& [id, server] : roster.servers()) {
      const bool serving = lists(present, id);
      const bool fit = serving
                           ? server.up()
                           : server.audible && !server.restarting && server.shown_roll.term == term;
      const bool may_end =
          server.assigned.let_go || (server.assigned.draining && server.assigned.copies == 0);
      if (!fit || may_end || serving == newcomer) continue;
      chosen.push_back({in_domain[server.about.failure_domain]++, newcomer, &server});
    }
  }
  std::ranges::stable_sort(chosen, {}, [](const Candidate& one) {
    return std::tuple(one.place_in_domain, one.newcomer);
  });
  chosen.resize(std::min(chosen.size(), kMostWitnesses));
  trim_largest_domain(chosen, in_domain.size());
  ServerList servers;
  for (const Candidate& one : chosen)
    servers.push_back({one.server->id(), one.server->about.address});
  std::ranges::sort(servers, {}, &protocol::ServerAddress::server);
  return servers;
}

Poll::Poll(Roster& roster, const ServerList& group,
           const std::function<bool(const Server&)>& agrees) {
  for (const protocol::ServerAddress& named : group) {
    const Server& server = roster.at(named.server);
    if (agrees(server)) {
      ++agreed;
      if (server.restarting || (server.has_disk() && !server.reported)) unsure = 1;
    } else if (server.given_up() ||
               (server.assigned.let_go && server.liveness == Liveness::kGone)) {
      ++gone;
    } else {
      silent.push_back(named);
    }
  }
}

}  // namespace farheap::coordinator
