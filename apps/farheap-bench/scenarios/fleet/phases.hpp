// The things that `fleet` does to a loaded pool, each of which reports its own figures.
#pragma once

#include <csignal>
#include <functional>

#include "cluster/local_cluster.hpp"
#include "scenarios/fleet/clients.hpp"

namespace farheap::bench::fleet {

class Phases {
 public:
  /// A pool that has not finished moving shards after `patience` is reported as it stands.
  Phases(const Workload& workload, cluster::LocalCluster& pool, Clients& clients, Duration patience)
      : workload_(workload), pool_(pool), clients_(clients), patience_(patience) {}

  Report balance();
  Report idle();
  Report serve();
  Report kill() { return fail(SIGKILL); }
  /// The server falls silent, as if its machine had vanished.
  Report pause() { return fail(SIGSTOP); }
  /// The busiest server's rack falls silent, with the leader and a member of etcd.
  Report lose_rack();
  /// Every node is killed at once and started again. The page cache outlasts that, unlike a power
  /// cut.
  Report blackout();
  Report join();
  Report drain();
  Report fill();
  Report crowd();
  /// How many servers the heaps read from, and how full the pool is.
  Report widths() const;

 private:
  using Test = std::function<bool(const cluster::ClusterStatus&)>;

  Report fail(int signal);
  /// How long the saves of `serve_through` take with no fault.
  Report rehearse();
  /// Serves through a fault, just after which every heap saves to all of its servers.
  Outcome serve_through(const std::function<void()>& fault, Instant at, Report& report);
  /// Serves until the pool passes the test. Sets `name` to the seconds since `since`, if it does.
  Outcome serve_until(const Test& test, Instant since, const char* name, Report& report);
  /// The CPUs that each kind of process keeps busy during `work`.
  Report cores_during(const std::function<void()>& work) const;

  const Workload& workload_;
  cluster::LocalCluster& pool_;
  Clients& clients_;
  Duration patience_;
  /// In a heap of average weight.
  double objects_ = static_cast<double>(workload_.heap_bytes) / kValueBytes;
};

}  // namespace farheap::bench::fleet
