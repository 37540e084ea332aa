// Checks each record that reaches etcd against the rule that the pool never gives up a copy that
// could be a shard's last.
//
// An order can be long on its way, and the servers that it counts on may die meanwhile. The whole
// copy that it displaced must then stay on record. The pool must also go back to that copy, unless
// the owner has gone, who alone could say that nothing was saved without it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/heap_record.hpp"
#include "sim/world/world.hpp"

namespace farheap::sim {

using ShardSet = std::set<protocol::ShardIndex>;

class CopyWatch {
 public:
  /// Whether a server still has its copy of a shard.
  using Keeps = std::function<bool(protocol::ShardIndex, protocol::ServerId)>;
  CopyWatch(World& world, Keeps keeps) : world_(world), keeps_(std::move(keeps)) {}

  void check(const protocol::HeapRecord& before, const protocol::HeapRecord& after);
  /// For a run in which an operator may give up any copy.
  void stop() { stopped_ = true; }
  /// An operator gives up the lost shards, and no owner is left to show any of them to be whole.
  /// That excuses only the doubts of the moment.
  void give_up_lost_shards() {
    for (auto& [shard, doubt] : doubts_) doubt.is_given_up = true;
  }
  /// Whether this record calls the shard lost while its whole copy is displaced, and the owner who
  /// knew that copy to be whole has gone.
  bool is_beyond_telling(const protocol::HeapRecord& record, protocol::ShardIndex shard) const;
  /// Whether some shard still waits for the word of this owner, or of any.
  bool awaits_word(std::optional<protocol::Epoch> owner_epoch = {}) const;
  ShardSet shards_in_doubt() const;

 private:
  struct Doubt {
    protocol::Epoch since = 0;
    protocol::Epoch owner_epoch = 0;
    bool is_given_up = false;
  };

  /// Whether running servers hold the whole shard, if nothing was saved from that epoch on.
  bool is_kept(protocol::ShardIndex index, protocol::Shard shard, protocol::Epoch idle_since) const;

  World& world_;
  Keeps keeps_;
  std::map<protocol::ShardIndex, Doubt> doubts_;
  bool stopped_ = false;
};

}  // namespace farheap::sim
