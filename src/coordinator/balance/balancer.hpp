// Moves shards from fuller servers to emptier ones, which is also how a new server gets its share
// and how a heap that slowly outgrows its servers widens.
//
// It moves all that a heap has on a server when it can, and otherwise single shards among the
// heap's home servers, since both keep its width. Every move leaves its target emptier than its
// source was, so moves end.
#pragma once

#include <map>
#include <vector>

#include "coordinator/balance/gatherer.hpp"
#include "coordinator/balance/widener.hpp"
#include "coordinator/placement/placement.hpp"
#include "coordinator/state/pool.hpp"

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
  /// The kinds of move, from the most to the least welcome.
  enum class Pass : std::uint8_t { kGroups, kWithinHomes, kWidening, kJoiningPartners };

  void even_out();
  /// Returns whether the source was relieved of anything. With `urgent`, somebody waits for it.
  bool unload(Server& source, bool urgent);
  bool move_group(Server& source, Heap& heap, const std::vector<ShardIndex>& shards);
  bool move_singly(Server& source, Heap& heap, const std::vector<ShardIndex>& shards, Pass pass,
                   bool urgent);
  /// The fullness at which a pass stops.
  static double goal_of(Pass pass, bool urgent, const PoolFullness& levels);
  bool has_vacant_server() const;
  void make_room_for_repair();
  /// Whether no server has had a transfer lately.
  bool is_steady();
  void survey();
  void leave_out_unsteady();

  Pool& pool_;
  Gatherer gatherer_{pool_};
  Widener widener_{pool_};
  Instant due_at_;
  std::map<ServerId, Streak> overloaded_;
  /// From the last survey. The servers that take shards, emptiest first.
  std::vector<Server*> ranked_;
  PoolFullness levels_{pool_.roster};
};

}  // namespace farheap::coordinator
