// Compares the leader's verdict on copies with what their servers really hold.
#pragma once

#include <optional>
#include <string>

#include "sim/simulation.hpp"

namespace farheap::sim {

/// It is a violation for a member that is complete on record, and whose server has no doubt of it,
/// to lack a saved write. No read need meet it.
class ContentWatch {
 public:
  explicit ContentWatch(Simulation& simulation) : simulation_(simulation) { look(); }
  void stop() { stopped_ = true; }
  void report();

 private:
  void look();
  void check(Key key, const protocol::Member& member);

  Simulation& simulation_;
  std::optional<std::string> first_finding_;
  bool stopped_ = false;
};

}  // namespace farheap::sim
