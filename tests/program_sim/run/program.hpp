// One run of the simulated program: it opens the heap, checks what the last run left, and works.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "farheap/heap.hpp"
#include "program_sim/mix/mix.hpp"
#include "program_sim/run/faults.hpp"
#include "transport/event_loop.hpp"

namespace farheap::sim {

enum class Ending : std::uint8_t { kHandover, kClose, kExit };

/// What a seed has chosen for all of its runs. Odds are for each step, and zero means never.
struct Plan {
  HeapOptions options;
  std::size_t budget_bytes = 0;
  std::vector<std::string> mixes;
  std::uint64_t flush_odds = 0;
  std::uint64_t fault_odds = 0;
  std::uint64_t pressure_odds = 0;
  std::uint64_t migration_odds = 0;
  bool fills_pool = false;
  bool has_storms = false;
  /// Several threads make a few kinds of call on a few elements, and do not rest.
  bool races = false;
  /// How a run may be cut short. With none, it crashes.
  std::vector<Ending> endings;
};

class Program {
 public:
  Program(const Plan& plan, ProgramModel& model, Faults& faults);

  /// Takes that many steps on several threads and tasks, and closes the heap, unless it crashes.
  void work(std::uint64_t steps, std::optional<std::uint64_t> crash_at_step);
  /// Collects the heap, and then reads all of it.
  void audit();

 private:
  void persist(const std::string& what, FunctionRef<void()> calls);
  std::unique_ptr<Mix> make_mix(const std::string& name);
  void open(bool reads_all);
  void close();
  void close_heap();
  void work_on_thread();
  void take_steps();
  bool chance(std::uint64_t odds) { return odds != 0 && world_.one_in(odds); }
  void step_in_any_mix();
  void raise_storm();
  void migrate();
  void flush();
  void crash();
  void end_beside_threads();
  void hand_over();
  [[noreturn]] void exit();
  void press_on_budget();
  void fill_or_empty_pool();

  const Plan& plan_;
  ProgramModel& model_;
  World& world_ = model_.world();
  Faults& faults_;
  HeapOptions options_ = plan_.options;
  std::optional<Heap> heap_;
  transport::EventLoop* loop_ = nullptr;
  /// When the ballast was cleared, unless it has grown since.
  Moment emptied_at_ = UINT64_MAX;
  std::vector<std::unique_ptr<Mix>> mixes_;
  std::uint64_t steps_left_ = 0;
  std::optional<std::uint64_t> crash_at_step_;
  Duration longest_rest_ = plan_.races ? 0us : world_.pick<Duration>({0us, 0us, 100us, 2ms});
  std::size_t steps_in_mixes_ = 0;
  bool is_pressing_ = false;
  /// The other threads' steps wait for it, or they would all be over before it is filled.
  bool is_storm_gathering_ = plan_.has_storms;
  bool is_migrating_ = false;
  bool is_reopening_ = false;  // No step of a mix starts meanwhile.
  bool is_quiet_ = false;      // No step starts meanwhile.
};

}  // namespace farheap::sim
