#include "coordinator/recovery/catalog_check.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace farheap::coordinator {
namespace {

constexpr std::size_t kMostServersNamed = 8;
constexpr const char* kChecking = "etcd is being checked against the servers";

/// Whether the server has reported since it stopped obeying earlier leaders, and holds no record
/// that the catalog lacks.
bool accounted_for(const CatalogCheck& check, const Server& server) {
  const auto asked = check.pool.asked_for_records.lower_bound({server.id(), 0});
  if (asked != check.pool.asked_for_records.end() && asked->first == server.id()) return false;
  return server.shown_roll.term == check.term && server.reported &&
         server.heard_at > server.shown_roll.term_since &&
         std::ranges::all_of(server.heaps, [&](const auto& entry) {
           const Heap* heap = check.pool.catalog.find(entry.first);
           return (heap != nullptr && !contradicts(server, heap->record)) ||
                  check.pool.disputed.held_by(server, entry.first) != nullptr;
         });
}

bool most_witnesses_follow(const CatalogCheck& check) {
  std::set<ServerId> followers;
  for (const auto& [id, server] : check.pool.roster.servers()) {
    if (server.shown_roll.term == check.term) followers.insert(id);
  }
  return Witnesses::of(check.newest()).most_are(followers);
}

ServerList possible_holders(const CatalogCheck& check) {
  ServerList holders = check.newest().servers;
  // Later rolls may have died with the witnesses, and have listed servers that this one lacks.
  if (!most_witnesses_follow(check) || check.is_behind_note()) {
    for (const protocol::ServerAddress& named : check.noted) {
      if (!lists(holders, named.server)) holders.push_back(named);
    }
  }
  // An old etcd names servers that gave up their shards long ago.
  if (check.etcd_went_back()) return holders;
  for (const auto& [id, server] : check.pool.roster.servers()) {
    if (server.assigned.copies > 0 && !lists(holders, id)) {
      holders.push_back({id, server.about.address});
    }
  }
  return holders;
}

/// The servers that could be hiding a record that matters.
ServerList unheard_holders(const CatalogCheck& check) {
  Pool& pool = check.pool;
  ServerList unheard = possible_holders(check);
  keep_watching(pool, unheard);
  const auto server = [&](const auto& named) -> const Server& {
    return pool.roster.at(named.server);
  };
  std::erase_if(unheard, [&](const auto& named) { return accounted_for(check, server(named)); });
  // Nothing is saved under a record until two servers hold it.
  const bool whole = check.catalog_matches() && !check.is_behind_note();
  if (unheard.size() == 1 && (whole || server(unheard.front()).given_up())) return {};
  std::erase_if(unheard, [&](const auto& named) { return server(named).forgotten; });
  // The dead will never answer, so they need an operator only if something is missing.
  return whole && std::ranges::all_of(unheard, &Server::dead, server) ? ServerList{} : unheard;
}

/// The servers that could show that a pool which looks new is not.
ServerList unheard_since_noted(const CatalogCheck& check) {
  ServerList unheard = check.noted;
  keep_watching(check.pool, unheard);
  std::erase_if(unheard, [&](const auto& named) {
    const Server& server = check.pool.roster.at(named.server);
    return (server.reported && !server.dead()) || server.forgotten;
  });
  // Two that have died may have taken a heap with them, which only an operator may give up.
  const bool is_harmless = unheard.size() == 1 && check.pool.roster.at(unheard[0].server).dead();
  return is_harmless ? ServerList{} : unheard;
}

std::string name_servers(const ServerList& servers) {
  std::string names;
  for (std::size_t index = 0; index < std::min(servers.size(), kMostServersNamed); ++index) {
    names += fmt::format("{}{} at {}", index == 0 ? "" : ", ", hex_id(servers[index].server),
                         servers[index].address);
  }
  if (servers.size() > kMostServersNamed) {
    names += fmt::format(" and {} more", servers.size() - kMostServersNamed);
  }
  return names;
}

Wait wait_for_servers(const std::string& cause, const ServerList& servers) {
  return {describe_wait(cause, servers, "pool recover --force"), servers};
}

}  // namespace

bool CatalogCheck::is_etcd_behind() const {
  const bool knows_nothing = stored.servers.empty();
  return etcd_went_back() || is_behind_note() ||
         (knows_nothing && (!noted.empty() || pool.catalog.digest() != 0));
}

ServerList CatalogCheck::missing() const {
  ServerList known = possible_holders(*this);
  for (const protocol::ServerAddress& named : noted) {
    if (!lists(known, named.server)) known.push_back(named);
  }
  keep_watching(pool, known);
  std::erase_if(known, [&](const auto& named) { return pool.roster.at(named.server).audible; });
  return known;
}

bool CatalogCheck::has_heard_out_running_servers() const {
  return pool.has_heard_every_server() && pool.catalog.all_taken() &&
         std::ranges::all_of(pool.roster.servers(), [&](const auto& entry) {
           return !entry.second.audible || accounted_for(*this, entry.second);
         });
}

bool CatalogCheck::catalog_matches() const {
  return pool.catalog.all_taken() &&
         pool.catalog.digest() == newest().note(protocol::Roll::Note::kDigest);
}

bool CatalogCheck::may_have_missed_a_rollback() const {
  return !looks_new() && !most_witnesses_follow(*this);
}

bool CatalogCheck::has_heard_last_published_roll() const {
  if (may_have_missed_a_rollback() || is_behind_note()) return false;
  return heard.number >= stored.number ||
         (heard.number + 1 == stored.number && last_roll_is_unpublished());
}

bool CatalogCheck::last_roll_is_unpublished() const {
  if (heard.number >= stored.number || is_behind_note()) return false;
  const auto follows = [&](const Server& one) { return one.shown_roll.term == term; };
  const auto most_follow = [&](const ServerList& group) {
    return Poll(pool.roster, group, follows).most();
  };
  const Witnesses witnesses = Witnesses::of(stored);
  return most_follow(witnesses.present) &&
         (witnesses.former.empty() || most_follow(witnesses.former));
}

ServerList CatalogCheck::unaccounted(ServerList servers) const {
  std::erase_if(servers, [&](const protocol::ServerAddress& named) {
    const Server* server = pool.roster.find(named.server);
    return server != nullptr && accounted_for(*this, *server);
  });
  return servers;
}

ServerList CatalogCheck::missed() const { return unaccounted(possible_holders(*this)); }

std::optional<Wait> CatalogCheck::reason_to_wait(bool thorough) const {
  const std::string cause =
      etcd_went_back() ? "etcd has gone back, and servers that may hold newer records have not "
                         "reported"
                       : "a new leader cannot tell whether etcd has gone back until more of these "
                         "servers answer";
  const Witnesses witnesses = Witnesses::of(newest());
  // With no witnesses on record this is a new pool, unless a server soon says otherwise.
  if (witnesses.present.empty() && !pool.has_heard_every_server()) return Wait{kChecking};
  if (witnesses.present.empty() || is_behind_note()) {
    if (const ServerList unheard = unheard_since_noted(*this); !unheard.empty()) {
      return wait_for_servers("etcd has gone back, and servers that held heaps have not reported",
                              unheard);
    }
  }
  // Records with no witnesses may be what an earlier leader had begun to rebuild.
  bool vouched = witnesses.present.empty() ? !etcd_went_back() && pool.catalog.digest() == 0
                                           : !etcd_went_back() || catalog_matches();
  for (const ServerList* group : {&witnesses.present, &witnesses.former}) {
    keep_watching(pool, *group);
    const Poll poll(pool.roster, *group,
                    [&](const Server& one) { return one.shown_roll.term == term; });
    if (group->empty() || poll.most()) continue;
    if (!poll.silent.empty()) return wait_for_servers(cause, poll.silent);
    vouched = false;
  }
  if (vouched && (witnesses.present.empty() || !is_behind_note())) return std::nullopt;
  if (!thorough || !pool.catalog.all_taken()) return Wait{pool.standstill};
  const ServerList unheard = unheard_holders(*this);
  return unheard.empty() ? std::nullopt : std::optional(wait_for_servers(cause, unheard));
}

bool CatalogCheck::looks_new() const {
  return Witnesses::of(newest()).present.empty() && noted.empty() && pool.catalog.digest() == 0;
}

void keep_watching(Pool& pool, const ServerList& servers) {
  for (const protocol::ServerAddress& named : servers) pool.roster.keep_watching(named, pool.now);
}

std::string describe_wait(const std::string& cause, const ServerList& servers,
                          const std::string& command) {
  return fmt::format("{}: {}; bring them back, or give up what they hold with `farheap {}`", cause,
                     name_servers(servers), command);
}

std::string describe_wait_for_recovery(const Recovery& recovery) {
  const std::string missing =
      recovery.missing.empty() ? "" : "; not heard: " + name_servers(recovery.missing);
  return fmt::format(
      "{}{}; let every server that still exists reach the coordinators, and then run `farheap pool "
      "recover`",
      describe_doubt(recovery.doubt), missing);
}

}  // namespace farheap::coordinator
