// A local pool, with a record of what has been done to it, so that all of that can be undone.
//
// Within an episode at most one server loses its memory, and the next begins only when the pool
// says that every shard has two copies again. So no episode gives the pool a reason to lose data.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "cluster/launch_plan.hpp"
#include "faults/network.hpp"
#include "server/disk/disk_faults.hpp"
#include "workload/dice.hpp"

namespace farheap::chaos {

struct Node {
  cluster::NodeKind kind = cluster::NodeKind::kServer;
  std::size_t index = 0;

  std::string name() const { return cluster::node_name(kind, index); }
  auto operator<=>(const Node&) const = default;
};

class Stage {
 public:
  Stage(cluster::LocalCluster& pool, Network& network) : pool_(pool), network_(network) {}

  cluster::LocalCluster& pool() { return pool_; }
  Network& network() { return network_; }
  /// Every node of the kind, in a random order.
  std::vector<Node> shuffled(cluster::NodeKind kind, Dice& dice) const;

  bool may_lose_memory() const { return lost_servers_.empty(); }
  bool has_disks() const { return pool_.options().server.disk; }
  bool has_racks() const { return !pool_.options().uneven_servers.empty(); }
  server::DiskFaults disk_of(Node server) const {
    return server::DiskFaults(pool_.data_dir(server.index));
  }
  /// A server's disk loses what it has not synced.
  void kill(Node node);
  void restart(Node node);
  /// The server is listening again before any coordinator can find its port closed.
  void restart_unnoticed(Node server);
  /// SIGTERM. No server may lose its memory afterwards, since one with a disk may leave
  /// shards with one running copy.
  void ask_to_stop(Node server);
  /// Starts again each server that has stopped as asked. Returns whether any has yet to stop.
  bool restart_stopped();
  void pause(Node node);
  void resume(Node node);
  /// Until `wait_until_whole`. A pool that lacks the room refuses, which is no error.
  void start_draining(Node server);

  /// Until `wait_until_whole`, the pool has cause to wait for `pool recover`.
  void note_loss_of_etcd() { has_lost_etcd_ = true; }
  /// Runs that command for as long as the thread lives, but only if the faults so far are a cause.
  /// After any others, a pool that waits for it hangs.
  std::jthread attend_to_doubts() const;

  /// Ends every fault.
  void heal();
  /// Describes each node that has ended by itself.
  std::vector<std::string> crashes() const;
  /// Waits for two copies of everything. Throws `Unavailable` at the timeout.
  void wait_until_whole(Duration timeout);

 private:
  void call_drain(Node server, bool cancel, Duration timeout);

  cluster::LocalCluster& pool_;
  Network& network_;
  std::set<Node> paused_;
  std::set<Node> dead_;
  std::set<Node> stopping_;
  std::optional<Node> draining_;
  /// By address, the servers that were up when the pool was last whole.
  std::map<std::string, std::uint64_t> server_ids_;
  /// With when each last ended, or was asked to.
  std::map<std::uint64_t, Instant> lost_servers_;
  std::uint64_t power_cuts_ = 0;
  bool has_lost_etcd_ = false;
};

}  // namespace farheap::chaos
