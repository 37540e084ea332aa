// Moves shards from fuller servers to emptier ones, which is also how a new server gets its share
// and how a heap that outgrows its servers widens.
//
// It moves all that a heap has on a server when it can, since that keeps the heap's width. Every
// move leaves its target emptier than its source was, so moves end.
#pragma once

#include <map>
#include <vector>

#include "coordinator/placement.hpp"
#include "coordinator/pool.hpp"

namespace farheap::coordinator {

class Balancer {
 public:
  explicit Balancer(Pool& pool) : pool_(pool) {}

  void tick();
  /// Starts moves off a server that has no room, however much they widen heaps. Returns whether any
  /// are under way.
  bool relieve(Server& server);
  /// Whether what keeps shards from moving off it will pass: a transfer, a late heartbeat or a
  /// fresh complaint.
  bool may_relieve_soon(const Server& server) const;

 private:
  /// Returns whether the source was relieved of anything.
  bool unload(Server& source, bool urgent);
  bool move_group(Server& source, Heap& heap, const std::vector<ShardIndex>& shards);
  bool move_singly(Server& source, Heap& heap, const std::vector<ShardIndex>& shards, bool urgent);
  std::size_t width_allowed(const Heap& heap, Role role) const;
  void make_room_for_repair();
  void survey();
  void leave_out_unsteady();

  Pool& pool_;
  Instant due_at_;
  std::map<ServerId, Streak> overloaded_;
  /// From the last survey: the servers that take shards, emptiest first, and their totals.
  std::vector<Server*> ranked_;
  std::size_t taker_count_ = 0;
  double total_bytes_ = 0;
  double mean_fullness_ = 0;
};

}  // namespace farheap::coordinator
