// What goes wrong between the program and its pool. No fault costs the pool a saved write.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "program_sim/machine/machine.hpp"
#include "program_sim/model/cause.hpp"

namespace farheap::sim {

class Faults {
 public:
  /// A fault lasts up to twice `timeout`, so that some calls outlast it and some fail.
  Faults(Machine& machine, Duration timeout, Cause& outage);

  /// Starts one in a moment, so that it falls within the call that is about to be made.
  void strike_soon();
  /// Cuts one server off from the program, or pauses it, at once.
  void silence_one_server(Duration length);
  /// Crashes this run of the program, at a message or between two of its steps.
  void crash_soon();
  void crash_after(Duration delay);
  /// Some thread stops in the middle of a call, for longer than a flush takes.
  void freeze_thread_soon();
  /// Whether the program has lost power with the pool.
  bool has_blacked_out() const { return has_blacked_out_; }
  bool are_over() const { return running_ == 0; }

 private:
  using Fault = void (Faults::*)();

  void cut_off_program();
  void cut_one_link();
  void reset_streams();
  void pause_server();
  void pause_all_servers();
  void kill_server();
  void cut_power();
  void pause_coordinators();

  std::function<void()> crash();
  void restart_later(std::size_t server);
  Duration any_length() { return world_.up_to(world_.one_in(2) ? 50ms : 2 * timeout_); }
  void undo_after(Duration length, std::function<void()> undo);
  void block(const std::string& from, const std::string& to, Duration length);
  void pause(Process* process, Duration length);

  Machine& machine_;
  World& world_ = machine_.world;
  Simulation& pool_ = machine_.pool;
  Duration timeout_;
  Cause& outage_;
  std::vector<Fault> menu_;
  std::size_t running_ = 0;
  bool has_blacked_out_ = false;
};

}  // namespace farheap::sim
