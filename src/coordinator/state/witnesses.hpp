// The servers that vouch for a roll: who they are, and how many of them are enough.
//
// A leader goes on once half of the witnesses hold its roll, and a new one starts once more than
// half have shown it theirs, so the two groups always share a server. While the witnesses change,
// both rules apply to the former ones too.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {

using ServerList = std::vector<protocol::ServerAddress>;

bool lists(const ServerList& servers, ServerId id);

struct Witnesses {
  ServerList present;
  ServerList former;

  static Witnesses of(const protocol::Roll& roll);
  /// A roll that lists these servers alone.
  protocol::Roll roll() const;
  /// Whether there are any, and more than half of each group are among these.
  bool most_are(const std::set<ServerId>& servers) const;
};

/// What the witnesses should become. `present` ones stay while they are up and not about to end,
/// and others are taken from the servers that follow `term`, evenly over the failure domains.
ServerList choose_witnesses(Roster& roster, const ServerList& present, std::uint64_t term);

/// How a group of witnesses has answered.
struct Poll {
  std::size_t agreed = 0;
  /// One, if any of those has just started from its disk. That may be old, with an old roll.
  std::size_t unsure = 0;
  std::size_t gone = 0;  // Given up, or let go. A refusal alone could be a firewall's.
  ServerList silent;

  /// Every server must be on the roster.
  Poll(Roster& roster, const ServerList& group, const std::function<bool(const Server&)>& agrees);

  bool half_of_the_living() const { return agreed >= silent.size(); }
  bool most() const { return agreed - unsure > silent.size() + gone + unsure; }
};

}  // namespace farheap::coordinator
