// Keeps taking and reading snapshots of the heap, and now and then kills, stops or cuts off a
// reader.
#pragma once

#include "sim/random/workload.hpp"

namespace farheap::sim {

class Cloners {
 public:
  Cloners(Simulation& simulation, Workload& workload);

  void stop() { stopped_ = true; }
  /// For when the faults have ended. Every reader must end, and leave nothing on the servers.
  void audit();
  std::uint64_t checked() const { return checked_; }
  std::uint64_t failed() const { return failed_; }

 private:
  void step();
  /// Each write follows the saving of the last, so that a snapshot of two instants would show.
  void write_in_turn(Instant until, const Ticket& last);
  void disturb(Reader& reader);
  void count_ended();

  Simulation& simulation_;
  World& world_;
  Workload& workload_;
  std::vector<std::unique_ptr<Reader>> readers_;
  std::uint64_t checked_ = 0;
  std::uint64_t failed_ = 0;
  bool stopped_ = false;
};

}  // namespace farheap::sim
