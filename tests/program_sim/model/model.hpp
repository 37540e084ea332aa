// What outlasts the program's runs: each container's history, and what has been done to the pool.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/function_ref.hpp"
#include "program_sim/machine/machine.hpp"
#include "program_sim/model/history.hpp"

namespace farheap::sim {

class ProgramModel {
 public:
  explicit ProgramModel(World& world) : world_(world) {}

  World& world() { return world_; }
  Tag new_tag() {
    const Shield shield;
    return ++last_tag_;
  }
  /// Prints the violation, and ends the process.
  [[noreturn]] void fail(const std::string& what);

  /// Runs calls of the library. False if they threw an error that the seed's faults explain.
  bool attempt(std::string_view what, FunctionRef<void()> calls);
  /// The model's own waits. Other tasks of the thread run meanwhile.
  static void rest(Duration duration);
  static void await(FunctionRef<bool()> ready);
  /// Everything that had ended by then is saved.
  void note_saved(Moment moment);

  std::map<std::string, History> histories;
  std::set<std::uint64_t> object_numbers;

  /// For the program's own work under a guard, which then outlasts a flush.
  bool next_linger_is_long = false;
  bool may_be_unavailable = false;
  bool may_be_full = false;
  /// A call that throws `HandedOver` then never ends, as if a crash had cut it short.
  bool may_be_handed_over = false;
  /// Only a crash or a failed call excuses an object that nothing reaches.
  bool may_have_leaked = false;

 private:
  World& world_;
  Tag last_tag_ = 1000;
};

/// While it lives, the thread may be interrupted wherever the library can be, or else nowhere.
class InLibrary {
 public:
  explicit InLibrary(bool is_in) : was_in_(exchange(is_in)) {}
  InLibrary(const InLibrary&) = delete;
  InLibrary& operator=(const InLibrary&) = delete;
  ~InLibrary() { exchange(was_in_); }

 private:
  static bool exchange(bool is_in) {
    const Shield shield;
    return std::exchange(Threads::self()->is_in_library, is_in);
  }

  bool was_in_;
};

}  // namespace farheap::sim
