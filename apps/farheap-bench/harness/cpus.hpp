// Shares out the CPUs that this process may use, and runs threads on them.
#pragma once

#include <functional>
#include <stop_token>

#include "base/cpus.hpp"

namespace farheap::bench {

/// Confines every thread that this process has now.
void pin_process(const Cpus& cpus);

/// The CPU time that the calling thread has used.
double thread_cpu_s();
double process_cpu_s();

/// Spins at the lowest priority, so that a server that sleeps never pays for waking an idle core.
void keep_awake(const std::stop_token& stop, int cpu);

struct CpuPlan {
  /// Gives the first allowed CPUs to the process, the next to the servers, and the rest (or else
  /// the servers') to etcd and coordinators. With too few, both sides get fewer, in proportion.
  /// With under four, everything shares them all.
  static CpuPlan share_out(unsigned process_cores, unsigned server_cores);

  Cpus process;
  Cpus servers;
  Cpus control;
};

/// Runs `body(index)` on `count` new threads, waits for all, and rethrows the first exception.
/// They take one of `cpus` each, wrapping round, unless it is empty.
void run_threads(unsigned count, const Cpus& cpus, const std::function<void(unsigned)>& body);

}  // namespace farheap::bench
