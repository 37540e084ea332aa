// For each disk that has been started more than once, the process that was last briefed, and so may
// serve from it. Each roll carries the list, and no briefing is sent until witnesses have that.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "coordinator/state/roster.hpp"
#include "protocol/roll.hpp"

namespace farheap::coordinator {

class BriefedRuns {
 public:
  /// Takes that roll's list in place of its own, but for the briefings that are under way.
  void learn_from(const protocol::Roll& roll, Roster& roster);
  void note_briefing(const Server& server);
  /// Notes who is running, and drops those that have left the pool.
  void update(Roster& roster);
  void attach_to(protocol::Roll& roll) const;

  /// Whether another process is known to have been briefed since this one.
  bool has_successor(ServerId server, std::uint64_t run) const;

 private:
  struct Listed {
    std::map<ServerId, std::uint64_t> runs;
    FARHEAP_FIELDS(runs)
  };

  Listed listed_;
  std::set<ServerId> seen_;  // The disks from which this leader has known a process to run.
};

}  // namespace farheap::coordinator
