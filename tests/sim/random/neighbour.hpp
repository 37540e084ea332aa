// Another heap in the same pool, with a program that keeps reopening it, and a model of its own.
//
// Nothing may ever destroy its data, so it needs faults that spare every saved write.
#pragma once

#include <memory>
#include <string>

#include "sim/simulation.hpp"

namespace farheap::sim {

class Neighbour {
 public:
  Neighbour(Simulation& simulation, std::size_t number);

  /// Its program closes the heap, and the next one starts after that time.
  void restart_after(Duration delay);
  void stop() { stopped_ = true; }
  /// Once the faults have ended: every copy must have what was saved, and take new writes. It then
  /// destroys the heap.
  void audit();

 private:
  void step();
  void make_call();
  void open();
  bool is_working() const { return owner_->opened() == Outcome::kOk && !owner_->ended(); }
  bool reopen_and_read();
  bool await(const std::string& goal, const std::function<bool()>& reached);

  Simulation& simulation_;
  World& world_;
  std::string name_;
  Model model_{world_};
  std::unique_ptr<Owner> owner_;
  Key key_count_;
  std::uint64_t write_percent_;
  Duration longest_life_;
  Instant ends_at_;
  bool is_between_programs_ = false;
  std::size_t opens_ = 0;
  bool stopped_ = false;
};

}  // namespace farheap::sim
