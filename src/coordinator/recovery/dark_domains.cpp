#include "coordinator/recovery/dark_domains.hpp"

#include <set>
#include <string_view>
#include <vector>

namespace farheap::coordinator {
namespace {

struct DarkServer {
  protocol::ServerAddress named;
  std::string domain;
  FARHEAP_FIELDS(named, domain)
};

bool stands_for_its_domain(const Server& server) {
  return !server.about.failure_domain.empty() && !server.forgotten &&
         (server.up() || !server.superseded) && !server.assigned.draining;
}

std::vector<DarkServer> list_dark_servers(Pool& pool) {
  std::vector<DarkServer> dark;
  if (pool.spans_domains) return dark;
  std::set<std::string_view> lit;
  for (const auto& [id, server] : pool.roster.servers()) {
    if (server.up() && server.reported) lit.insert(server.about.failure_domain);
  }
  for (const auto& [id, server] : pool.roster.servers()) {
    const bool has_retired = server.wants_to_stop && !server.assigned.steps_out;
    if (stands_for_its_domain(server) && !has_retired && !lit.contains(server.about.failure_domain))
      dark.push_back({{id, server.about.address}, server.about.failure_domain});
  }
  return dark;
}

}  // namespace

bool has_several_domains(Roster& roster) {
  std::set<std::string_view> domains;
  for (const auto& [id, server] : roster.servers()) {
    if (stands_for_its_domain(server)) domains.insert(server.about.failure_domain);
    if (domains.size() > 1) return true;
  }
  return false;
}

void watch_dark_domains(Pool& pool) {
  for (const DarkServer& dark : list_dark_servers(pool))
    pool.roster.keep_watching(dark.named, pool.now);
}

void attach_dark_domains(Pool& pool, protocol::Roll& roll) {
  if (const auto dark = list_dark_servers(pool); !dark.empty())
    roll.attach(protocol::Roll::kDarkDomains, protocol::encode(dark));
}

void learn_dark_domains(Pool& pool, const protocol::Roll& newest) {
  const auto listed =
      protocol::decode<std::vector<DarkServer>>(newest.attached(protocol::Roll::kDarkDomains));
  if (!listed) return;
  for (const auto& [named, domain] : *listed) {
    const bool is_unknown = pool.roster.find(named.server) == nullptr;
    pool.roster.keep_watching(named, pool.now);
    Server& server = pool.roster.at(named.server);
    if (is_unknown) server.liveness = Liveness::kDown;
    if (server.about.failure_domain.empty()) server.about.failure_domain = domain;
  }
}

}  // namespace farheap::coordinator
