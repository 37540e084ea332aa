#include "coordinator/recovery/forgotten_servers.hpp"

#include <map>

namespace farheap::coordinator {
namespace {

/// Each with its `written_off`.
using ForgottenServers = std::map<ServerId, bool>;

}  // namespace

void forget(Roster& roster, Server& server) {
  roster.declare_gone(server, "an operator said so");
  server.forgotten = true;
  server.written_off = server.holds_up_others;
}

std::string list_forgotten(Roster& roster) {
  ForgottenServers forgotten;
  for (const auto& [id, server] : roster.servers()) {
    if (server.forgotten) forgotten[id] = server.written_off;
  }
  return forgotten.empty() ? "" : protocol::encode(forgotten);
}

void forget_again(Roster& roster, const protocol::Roll& newest) {
  const auto forgotten =
      protocol::decode<ForgottenServers>(newest.attached(protocol::Roll::kForgotten));
  if (!forgotten) return;
  for (const auto& [id, written_off] : *forgotten) {
    Server* server = roster.find(id);
    if (server == nullptr || server->audible || server->forgotten) continue;
    server->holds_up_others = written_off;
    forget(roster, *server);
  }
}

}  // namespace farheap::coordinator
