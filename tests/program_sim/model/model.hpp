// What outlasts the program's runs: each container's history, and what has been done to the pool.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/function_ref.hpp"
#include "program_sim/machine/machine.hpp"
#include "program_sim/model/cause.hpp"
#include "program_sim/model/history.hpp"

namespace farheap::sim {

class ProgramModel {
  World& world_;

 public:
  enum class Result : std::uint8_t {
    kReturned,
    /// For an outage or a full pool.
    kFailed,
    /// The heap is handed over or closed, so the call has changed nothing.
    kRefused,
    /// A flush or a close has saved all, and thrown `UnseenFailure`.
    kReported,
  };
  /// What each run of the program starts without.
  struct Run {
    bool is_asked_for_heap = false;
    bool is_closing = false;
    bool is_exiting = false;
    Instant exit_began;
    /// The heap is known to be handed over or closed, so no call on it may return.
    bool has_let_go = false;
    bool has_closed = false;
    std::size_t saves_running = 0;
    /// How many calls have thrown `UnseenFailure`.
    std::uint64_t reports_heard = 0;
    /// What else follows from an exit with status 0.
    std::function<void()> after_clean_exit;

    bool is_ending() const { return is_asked_for_heap || is_closing || is_exiting; }
  };

  explicit ProgramModel(World& world) : world_(world) {}

  World& world() { return world_; }
  Tag new_tag() {
    const Shield shield;
    return ++last_tag_;
  }
  /// Prints the violation, and ends the process.
  [[noreturn]] void fail(const std::string& what);

  /// Runs calls of the library. An error is a violation unless its cause was in force meanwhile.
  /// `mix` is the history of the mix that makes them, if one does.
  Result result_of(std::string_view what, FunctionRef<void()> calls, const History* mix = nullptr);
  bool attempt(std::string_view what, FunctionRef<void()> calls) {
    return result_of(what, calls) == Result::kReturned;
  }
  /// The same for a flush or a close, and it notes what that has saved.
  Result save(std::string_view what, FunctionRef<void()> call);
  /// The model's own waits. Other tasks of the thread run meanwhile.
  static void rest(Duration duration);
  static void await(FunctionRef<bool()> ready);
  /// Everything that had ended by then is saved.
  void note_saved(Moment moment);
  /// The process has ended in an `exit`.
  void note_exit(int status);

  std::map<std::string, History> histories;
  std::set<std::uint64_t> object_numbers;

  /// For the program's own work under a guard, which then outlasts a flush.
  bool next_linger_is_long = false;
  /// For the pool to notice, and for the program to dial or ask again.
  static constexpr Duration kAftermath = 1s;
  Cause outage{world_, kAftermath};
  /// It explains a timeout too, since it can take the pool 3 s to find that it is full.
  Cause full_pool{world_, kAftermath};
  Cause handover{world_, kAftermath};
  Cause dropped_call{world_, 0s};
  /// It lasts until the old root's handles have gone.
  Cause migration{world_, 0s};
  /// The mix of the latest migration. Only its calls may find their root removed.
  const History* migrated_mix = nullptr;
  /// Otherwise no fault outlasts it.
  bool has_short_timeout = false;
  Run run;
  /// Only a crash or a failed call excuses an object that nothing reaches.
  bool may_have_leaked = false;

 private:
  /// Empty if nothing explains it.
  std::optional<Result> explain(const std::exception& error, Instant began, std::uint64_t losses,
                                const History* mix) const;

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
