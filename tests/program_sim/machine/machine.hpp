// The computer that the program runs on, and the pool that it can reach. A process has one.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "program_sim/machine/host.hpp"
#include "program_sim/machine/threads.hpp"
#include "sim/simulation.hpp"

namespace farheap::sim {

class Machine {
 public:
  explicit Machine(std::uint64_t seed);
  static Machine& get() { return *instance; }

  /// Runs `program` as a new process would, until it returns or `crash` is called. Only the first
  /// thread may call this.
  void run_program(std::function<void()> program);
  /// `kill -9`, for the world's events.
  void crash();
  /// `exit` and `on_exit`, as glibc has them. Other threads run until the process has gone.
  [[noreturn]] void exit(int status);
  using ExitHandler = void (*)(int, void*);
  bool try_add_exit_handler(ExitHandler handler);
  /// That of the last program, if it got to the end of an `exit`.
  std::optional<int> exit_status() const { return exit_status_; }
  /// Null unless a program is running.
  Host* host() { return host_.get(); }

  /// What `pthread_atfork` was given for the child.
  static void add_child_handler(void (*handler)());
  /// What `on_exit` was given before `main`, and so is in every program.
  static inline constinit ExitHandler first_exit_handler = nullptr;

  Simulation pool;
  World& world = pool.world;
  const std::size_t cores;
  Threads threads;
  /// It reads its disk ahead on a thread, which must run at once: no event of the world can wait.
  bool is_starting_a_server = false;
  /// When each timer's descriptor turns readable.
  std::map<int, Instant> alarms;

 private:
  /// Null once none is left.
  ExitHandler take_exit_handler();

  static inline Machine* instance = nullptr;

  std::unique_ptr<Host> host_;
  std::size_t programs_started_ = 0;
  std::vector<ExitHandler> exit_handlers_;
  bool has_run_exit_handlers_ = false;
  std::optional<int> exit_status_;
};

}  // namespace farheap::sim
