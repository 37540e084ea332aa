// An operator who gives up on servers and copies that are only away, at random moments.
//
// A shard may then count as lost. Its reads must throw or be right, and unless the loss was
// accepted, it must be whole again once the servers are back.
#pragma once

#include "sim/simulation.hpp"

namespace farheap::sim {

class HastyOperator {
 public:
  HastyOperator(Simulation& simulation, bool accepts_losses);

  void stop() { stopped_ = true; }
  bool has_accepted() const { return has_accepted_; }

 private:
  void act();

  Simulation& simulation_;
  World& world_;
  bool accepts_losses_;
  Duration longest_gap_;
  bool stopped_ = false;
  bool has_accepted_ = false;
};

}  // namespace farheap::sim
