// The calls that the program makes on one container, each with what the model expects of it.
//
// To add a call, add a step to that container's file. To add a container, add a file with a
// `ListedMix`. A mix lasts for one run of the program, and its history for the whole seed.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "farheap/heap.hpp"
#include "farheap/migrate.hpp"
#include "program_sim/model/model.hpp"

namespace farheap::sim {

struct MixSetting {
  ProgramModel& model;
  Heap& heap;
  std::string name;  // Also that of its root.
  bool is_narrow = false;
};

class Mix {
 public:
  using Maker = std::function<std::unique_ptr<Mix>(const MixSetting&)>;
  static std::map<std::string, Maker>& makers();

  Mix(const Mix&) = delete;
  Mix& operator=(const Mix&) = delete;
  virtual ~Mix() = default;

  /// Checks what the last run has left. False if that could not be read, and it must be repeated.
  bool try_check_restart(bool may_skip);
  /// Takes one step, chosen at random. Any number of threads and tasks may be in here.
  void step();
  /// Migrates a root to its own type, beside any steps. If it returns true, its handles have ended.
  bool try_migrate();

 protected:
  using Result = ProgramModel::Result;

  /// The answer of a call that returns nothing, and of one that finds no such element.
  static constexpr Answer kDone = 0;
  static constexpr Answer kOutOfRange = 999'999'999;
  /// The call may give this, and is then held to its effect but to no answer.
  static constexpr Answer kUnchecked = UINT64_MAX;
  /// The step found that it could not make the call.
  static constexpr Answer kNotMade = UINT64_MAX - 1;
  /// The call may have had its effect, or none.
  static constexpr Answer kInDoubt = UINT64_MAX - 2;

  /// When a call has its effect. The first two have none if they throw, and no refused call has.
  enum class Timing : std::uint8_t { kAnyInstant, kBeforeAnyWait, kPerhapsIfItThrows };

  Mix(const MixSetting& setting, const State& initial);

  /// Reads the whole container, while nothing else uses it.
  virtual State read_all() = 0;
  /// Whether a restart may see that. By default, only a state that it has been in since its save.
  virtual bool may_survive(const State& seen) { return history().since_saved().contains(seen); }
  /// Whether `read_all` may give `seen` in that state.
  virtual bool fits(const State& seen, const State& state) const { return seen == state; }

  /// Each run leaves some steps out, so that the others meet more often.
  void add_step(std::uint64_t weight, std::function<void()> step);
  /// For calls that are not atomic. It waits for the container's other steps, and they for it.
  void add_lone_step(std::uint64_t weight, std::function<void()> step);

  /// Lets `try_migrate` migrate this root. `copy` fills the new one from the old one.
  template <class Root>
  void allow_migration(const std::string& root, auto copy, auto... arguments) {
    migrate_ = [=, this](std::uint64_t version, FunctionRef<void()> afterwards) {
      const auto convert = [&](Root& old, Root& fresh) {
        copy(old, fresh);
        afterwards();
      };
      return migrate_root<Root, Root>(heap_, root, version, convert, arguments...);
    };
  }
  static constexpr auto kCopyEntries = [](const auto& old, auto& fresh) {
    for (const auto& [key, value] : old) fresh.put(key, value);
  };

  /// Makes an atomic call, and checks its answer. False if it threw, and so changed nothing.
  bool call(const std::string& what, Effect effect, FunctionRef<Answer()> make,
            Timing timing = Timing::kAnyInstant);
  /// For calls that the model need not know of.
  bool attempt(const std::string& what, FunctionRef<void()> make);
  /// For a call whose callback throws `GivenUp`, and which must then change nothing.
  struct GivenUp {};
  void abandon(const std::string& what, FunctionRef<void()> make);
  void require(bool holds, std::string_view what);
  /// Lets others run, as the program's own work would.
  void linger();

  std::uint64_t below(std::uint64_t bound) {
    const Shield shield;
    return model_.world().below(bound);
  }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  Tag new_tag() { return model_.new_tag(); }
  /// One of the states that it may be in.
  State likely_state() { return *history_.since(next_moment()).begin(); }
  /// Whether to keep to a few elements, so that calls collide.
  bool is_narrow() const { return is_narrow_; }
  ProgramModel& model() { return model_; }
  History& history() { return history_; }
  Heap& heap() { return heap_; }

 private:
  void check_all();

  ProgramModel& model_;
  Heap& heap_;
  std::string name_;
  bool is_narrow_;
  History& history_;
  std::vector<std::function<void()>> steps_;
  std::function<bool(std::uint64_t version, FunctionRef<void()> afterwards)> migrate_;
  std::size_t steps_running_ = 0;
  bool is_reserved_ = false;
};

/// No seed picks these by itself, since that would change what every seed picks.
inline constexpr std::array kMixesOnlyByName{"loop", "dropped-calls", "key-order", "chains",
                                             "indexed-records"};

template <class Kind>
struct ListedMix {
  explicit ListedMix(const char* name) noexcept {
    Mix::makers()[name] = [](const MixSetting& setting) { return std::make_unique<Kind>(setting); };
  }
};

}  // namespace farheap::sim
