// The sync count that each disk has last reported, for the briefing after its next start.
// protocol/restart.hpp has the rule.
//
// No count is ever above what its disk has synced, since each is the word of a running server. So
// an etcd that is old or empty, or a node of 0.6, can only let an old disk go unnoticed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {

class SyncCounts {
 public:
  /// Takes what `take_changed` has given any leader.
  void load(const std::string& stored);
  void update(Roster& roster);
  /// Call it only while the roster has every server that a record names.
  void forget_departed(Roster& roster);
  /// All of them, for the store, if any has changed since the last call.
  std::optional<std::string> take_changed();
  /// Zero if it has none.
  std::uint64_t of(ServerId server) const;

 private:
  std::map<ServerId, std::uint64_t> counts_;
  bool has_changed_ = false;
};

}  // namespace farheap::coordinator
