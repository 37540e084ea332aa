// Keeps a heap open and busy with random calls, as a supervised program would.
#pragma once

#include "sim/simulation.hpp"

namespace farheap::sim {

class Workload {
 public:
  explicit Workload(Simulation& simulation);

  void stop() { stopped_ = true; }
  Key random_key() { return static_cast<Key>(world_.below(key_count_)); }
  /// From now on it also writes new keys, for as long as the pool takes them.
  void keep_pool_full();
  /// From now on each read is made of every copy that would answer it.
  void read_every_copy() { reads_every_copy_ = true; }
  /// From now on owners try to publish the heap, and once one has, several programs read it.
  void publish() { publishes_ = true; }
  void write_some(Owner& owner);
  /// The latest owner to have opened the heap. Null if none is running.
  Owner* current() const;

 private:
  void step();
  void supervise();
  void make_call(Owner& owner);

  Simulation& simulation_;
  World& world_;
  std::uint64_t key_count_;
  std::uint64_t write_percent_;
  Duration longest_gap_;
  unsigned restarts_ = 0;
  Duration timeout_;
  Key next_ballast_key_ = 1000;
  Ticket ballast_;
  std::string ballast_owner_;
  bool reads_every_copy_ = false;
  bool publishes_ = false;
  bool stopped_ = false;
};

}  // namespace farheap::sim
