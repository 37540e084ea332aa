// Moves reads away from hot servers, by the load that they measure.
//
// It first makes second copies the preferred ones, which moves no data. Only a server that stays
// hot after that has shards moved off it. It widens only published heaps, and every other change
// leaves its recipients cooler than the hot server was, so changes end.
#pragma once

#include <map>
#include <vector>

#include "coordinator/placement/placement.hpp"

namespace farheap::coordinator {

class LoadSpreader {
 public:
  explicit LoadSpreader(Pool& pool) : pool_(pool) {}

  void note(const Server& server, protocol::LoadReport load);
  void tick();

 private:
  struct HotServer {
    std::vector<protocol::HeapLoad> heaps;  // The busiest first. Empty once acted on.
    Streak hot;
    Instant changed_at;  // Reports soon after this still show the load from before.
  };

  /// Cores of work that each server would gain, or lose.
  using Shift = std::map<ServerId, double>;

  void cool(Server& server, HotServer& state);
  /// Returns whether it has. `scale` turns the heaps' estimated loads into measured ones.
  bool widen_a_version(const Server& server, const HotServer& state, double scale);
  // Each of these returns whether it changed anything. `shard_cores` is the load of one shard.
  bool swap_within_homes(Server& server, Heap& heap, double shard_cores);
  bool swap_every_shard(Server& server, Heap& heap, double shard_cores);
  bool move_preferred_copies(Server& server, Heap& heap, double shard_cores);
  /// Counts the shift as made, unless a recipient would get nearly as hot as `server` is.
  bool try_shift(const Server& server, const Shift& shift);

  Pool& pool_;
  std::map<ServerId, HotServer> hot_;
};

}  // namespace farheap::coordinator
