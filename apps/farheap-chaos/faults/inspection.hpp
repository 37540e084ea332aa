// Checks that are made on the pool itself, as an operator or another program would, not on a
// history.
#pragma once

#include <string>
#include <vector>

#include "check/report.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/heap.hpp"

namespace farheap::chaos {

/// Opens a heap in this process, with a small runtime of its own unless `options` has one.
Heap open_here(cluster::LocalCluster& pool, const std::string& name, HeapOptions options);

/// `Heap::collect`, in this process.
void collect_here(cluster::LocalCluster& pool, const std::string& name);

struct CommandResult {
  int status = 0;
  /// The last line of it.
  std::string output;
};
/// Runs the `farheap` program as an operator of this pool.
CommandResult run_farheap(cluster::LocalCluster& pool, std::vector<std::string> arguments);

/// Repeats `call` while it throws `Unavailable`, for as long as a recovery may take.
void repeat_while_unavailable(FunctionRef<void()> call);

/// The heap's owner must be alive, so that an open has to fail.
void expect_in_use(cluster::LocalCluster& pool, const std::string& heap, Report& report);

/// `PoolFull` has just come, which it may not while the pool has much room. Credit counts as taken
/// only as far as the clients could have spent it, on `unsaved_bytes`.
void expect_nearly_full(cluster::LocalCluster& pool, std::uint64_t unsaved_bytes, Report& report);
/// A whole pool stores no more than leaves its repair headroom.
void expect_within_limit(cluster::LocalCluster& pool, Report& report);

/// The rest need every heap to be closed, and no fault to be in force.
/// No credit is held, and the servers store nothing but the heaps' own copies.
void expect_only_heaps_take_room(cluster::LocalCluster& pool, Report& report);
/// The same, and each shard's copies are equal.
void inspect_closed_heaps(cluster::LocalCluster& pool, Report& report);
/// Frees all that a program can find in the heap, which must leave next to nothing.
void empty_and_destroy(cluster::LocalCluster& pool, const std::string& heap, Report& report);

}  // namespace farheap::chaos
