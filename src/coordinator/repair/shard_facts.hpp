// What the leader knows of one shard and its servers. Nothing here changes anything.
#pragma once

#include "coordinator/placement/placement.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// How long complaints about a server that the coordinator hears must last to be believed.
inline constexpr Duration kComplaintsBelievedAfter = std::chrono::seconds(2);

class ShardFacts {
 public:
  ShardFacts(const Pool& pool, const Heap& heap, ShardIndex index)
      : pool(pool), heap(heap), index(index) {}

  const protocol::Shard& shard() const { return heap.record.shards[index]; }
  const Server& server(ServerId id) const { return pool.roster.at(id); }
  /// The epoch of the record that a change would go into.
  Epoch next_epoch() const { return heap.next_epoch(); }
  std::uint64_t bytes() const { return pool.shard_bytes(heap, index); }
  std::uint64_t bytes_on(ServerId id) const { return server(id).bytes_in(heap.id(), index); }
  /// What the server would have to pull to hold the whole shard.
  std::uint64_t growth_on(ServerId id) const;
  /// Whether the server has reported a record of that epoch or a later one.
  bool has_reported(ServerId id, Epoch epoch) const;

  bool is_gone(ServerId id) const { return server(id).liveness == Liveness::kGone; }
  bool is_slow(ServerId id) const;
  bool is_cut_off(ServerId id) const { return has_lasted(heap.complaints, id); }
  bool has_stalled(ServerId id) const { return has_lasted(heap.stalls, id); }
  bool is_in_doubt(ServerId id) const { return doubts_copy(server(id), heap, index); }
  bool has_stuck_check(ServerId id) const;
  bool has_failed(const protocol::Member& member) const;
  /// Whether nothing is wrong with a member that has failed, but the time that its syncs take.
  bool only_waits_for_disk(ServerId id) const;
  Need need_to_leave(ServerId id) const;

  bool needs_repair() const;
  /// The first epoch from which nothing can have been saved.
  Epoch idle_since() const;
  /// If so, a new member lacks nothing.
  bool was_never_written() const;

  const Pool& pool;
  const Heap& heap;
  const ShardIndex index;

 private:
  bool has_lasted(const std::map<ServerId, Streak>& streaks, ServerId id) const;
  bool is_absent(ServerId id) const;
};

}  // namespace farheap::coordinator
