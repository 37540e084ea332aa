// Checks the leader's word that the pool is healthy against what the servers really hold.
#pragma once

#include <string>

#include "sim/simulation.hpp"

namespace farheap::sim {

class HealthWatch {
 public:
  /// It watches for as long as the world runs.
  HealthWatch(Simulation& simulation, std::size_t racks);

  /// For when the faults have ended.
  void await_health();

 private:
  void watch();
  /// Why a leader that calls the pool healthy is wrong, or nothing.
  std::string find_false_claim() const;
  std::string find_flaw(bool has_second_rack) const;

  Simulation& simulation_;
  World& world_;
  const std::size_t racks_;
  Instant truthful_at_;
};

}  // namespace farheap::sim
