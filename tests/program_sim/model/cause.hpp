// Something that explains an error, but only for a call that it overlaps.
#pragma once

#include <cstddef>

#include "sim/world/world.hpp"

namespace farheap::sim {

class Cause {
 public:
  /// It stays in force for `aftermath` once it has ended.
  Cause(const World& world, Duration aftermath) : world_(world), aftermath_(aftermath) {}

  /// Several may overlap.
  void begin() { ++running_; }
  void end() {
    --running_;
    over_at_ = world_.now() + aftermath_;
  }
  void end_all() {
    while (is_running()) end();
  }
  bool is_running() const { return running_ != 0; }
  bool was_in_force_since(Instant time) const { return is_running() || over_at_ >= time; }

 private:
  const World& world_;
  Duration aftermath_;
  std::size_t running_ = 0;
  Instant over_at_ = Instant::min();
};

}  // namespace farheap::sim
