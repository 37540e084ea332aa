#include "coordinator/state/briefed_runs.hpp"

#include <algorithm>
#include <utility>

#include "protocol/restart.hpp"

namespace farheap::coordinator {

void BriefedRuns::learn_from(const protocol::Roll& roll, Roster& roster) {
  const Listed own = std::exchange(
      listed_,
      protocol::decode<Listed>(roll.attached(protocol::Roll::kBriefedRuns)).value_or(Listed{}));
  for (const auto& [id, run] : own.runs) {
    const Server* server = roster.find(id);
    if (server != nullptr && server->restarting && server->latest.run == run)
      listed_.runs[id] = run;
  }
}

void BriefedRuns::note_briefing(const Server& server) {
  const bool is_first_start = seen_.insert(server.id()).second && server.heaps.empty() &&
                              server.assigned.copies == 0 && !listed_.runs.contains(server.id());
  if (!is_first_start) listed_.runs[server.id()] = server.latest.run;
}

void BriefedRuns::update(Roster& roster) {
  for (const auto& [id, server] : roster.servers()) {
    if (server.has_disk() && server.reported && !server.restarting) seen_.insert(id);
  }
  std::erase_if(listed_.runs,
                [&](const auto& entry) { return roster.find(entry.first) == nullptr; });
}

void BriefedRuns::attach_to(protocol::Roll& roll) const {
  if (!listed_.runs.empty()) roll.attach(protocol::Roll::kBriefedRuns, protocol::encode(listed_));
}

bool BriefedRuns::has_successor(ServerId server, std::uint64_t run) const {
  const auto found = listed_.runs.find(server);
  return found != listed_.runs.end() && found->second != run;
}

}  // namespace farheap::coordinator
