#include "program_sim/mix/mix.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "runtime/api/process_heaps.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::sim {
namespace {

bool is_gate_shut() {
  using Gate = runtime::HeapGate;
  const auto heaps = runtime::copy_of_open_heaps();
  const std::array keepers{Gate::Keeper::kHandover, Gate::Keeper::kClose, Gate::Keeper::kMigration,
                           Gate::Keeper::kExit};
  return heaps.empty() || std::ranges::any_of(keepers, [&](Gate::Keeper keeper) {
           return heaps.front()->gate().stage(keeper) > Gate::Stage::kUnchanged;
         });
}

// Far more than interruptions add up to, and less than an outage.
Instant soon() {
  return Machine::get().threads.unfrozen_now() + 5ms +
         (20 * Machine::get().threads.longest_stall());
}

// A freeze does not count, since it may stop the caller, or a thread whose lock the caller needs.
// The time starts again while the heap's gate is shut, since every new write then waits.
void require_applied_by(Instant unfrozen, const ProgramModel& model, History& history,
                        Moment call) {
  const Duration next_look = std::min<Duration>(Machine::get().threads.time_until(unfrozen), 500us);
  Machine::get().host()->after(next_look, [=, &model, &history] {
    const Instant due = (model.run.is_ending() || model.migration.is_running()) && is_gate_shut()
                            ? soon()
                            : unfrozen;
    if (Machine::get().threads.unfrozen_now() >= due) return history.note_applied(call);
    require_applied_by(due, model, history, call);
  });
}

}  // namespace

std::map<std::string, Mix::Maker>& Mix::makers() {
  static std::map<std::string, Maker> all;
  return all;
}

Mix::Mix(const MixSetting& setting, const State& initial)
    : model_(setting.model),
      heap_(setting.heap),
      name_(setting.name),
      is_narrow_(setting.is_narrow),
      history_(model_.histories.try_emplace(name_, initial).first->second) {
  add_lone_step(1, [this] { check_all(); });
}

bool Mix::try_check_restart(bool may_skip) {
  const States allowed = history_.since_saved();
  // To read it all makes it resident, and calls must also meet a container that is not.
  if (may_skip && allowed.size() == 1) {
    history_.reset(*allowed.begin());
    return true;
  }
  State seen;
  if (!attempt("read after a restart", [&] { seen = read_all(); })) return false;
  model_.world().trace("{} restarts with {}", name_, seen);
  if (!may_survive(seen)) {
    for (const State& state : allowed) model_.world().trace("  since its save, it held {}", state);
    model_.fail(fmt::format("{} cannot restart with {}", name_, seen));
  }
  history_.reset(seen);
  return true;
}

void Mix::check_all() {
  State seen;
  if (!attempt("read all", [&] { seen = read_all(); })) return;
  if (!history_.narrow([&](const State& state) { return fits(seen, state); })) {
    model_.fail(fmt::format("{} holds {}, and not {}", name_, seen, likely_state()));
  }
}

void Mix::add_step(std::uint64_t weight, std::function<void()> step) {
  constexpr std::uint64_t kSureWeight = 10;
  if (steps_.empty()) return steps_.push_back(std::move(step));
  if (is_narrow_ ? below(kSureWeight) > weight : one_in(4)) return;
  steps_.insert(steps_.end(), is_narrow_ ? 10 + weight : weight * (one_in(4) ? 4 : 1), step);
}

void Mix::add_lone_step(std::uint64_t weight, std::function<void()> step) {
  add_step(weight, [this, step = std::move(step)] {
    is_reserved_ = true;
    ProgramModel::await([this] { return steps_running_ == 1; });
    step();
    is_reserved_ = false;
  });
}

void Mix::step() {
  ProgramModel::await([this] { return !is_reserved_ && !history_.is_crowded(); });
  ++steps_running_;
  model_.world().pick(steps_)();
  --steps_running_;
}

bool Mix::try_migrate() {
  if (!migrate_) return false;
  const auto linger_or_give_up = [this] {
    linger();
    if (one_in(4)) throw GivenUp{};  // NOLINT(*-exception-baseclass)
  };
  model_.world().trace("{} is migrated on thread {}", name_, Threads::self()->number);
  model_.migrated_mix = &history_;
  bool is_migrated = false;
  attempt("migrate", [&] {
    try {
      Machine::get().threads.note_call();
      is_migrated = migrate_(new_tag(), linger_or_give_up);
      require(is_migrated, "a migration to a new version did nothing");
    } catch (const GivenUp&) {  // NOLINT(bugprone-empty-catch): the old root goes on.
    }
  });
  model_.world().trace("{} has {} root", name_, is_migrated ? "a new" : "its old");
  return is_migrated;
}

bool Mix::call(const std::string& what, Effect effect, FunctionRef<Answer()> make, Timing timing) {
  const Moment call = history_.begin(std::move(effect));
  if (timing == Timing::kBeforeAnyWait) require_applied_by(soon(), model_, history_, call);
  model_.world().trace("#{} on thread {}: {} {}", call, Threads::self()->number, name_, what);
  Answer answer = kOutOfRange;
  const bool must_throw = model_.run.has_let_go;
  const auto answer_it = [&] {
    try {
      Machine::get().threads.note_call();
      answer = make();
    } catch (const std::out_of_range&) {  // NOLINT(bugprone-empty-catch): that is the answer.
    }
  };
  const Result result =
      model_.result_of(fmt::format("{} #{} {}", name_, call, what), answer_it, &history_);
  if (result == Result::kFailed && timing == Timing::kPerhapsIfItThrows) {
    return history_.end_in_doubt(call), false;
  }
  if (result != Result::kReturned || answer == kNotMade) {
    require(history_.cancel(call), fmt::format("#{} {} threw, but had an effect", call, what));
    return false;
  }
  model_.world().trace("#{} gave {}", call, answer);
  if (answer == kInDoubt) return history_.end_in_doubt(call), true;
  if (must_throw && answer != kUnchecked)
    model_.fail(fmt::format("{} #{} {} returned, though the heap had gone", name_, call, what));
  std::set<Answer> allowed;
  if (!history_.end(call, answer == kUnchecked ? std::nullopt : std::optional(answer), allowed)) {
    model_.fail(fmt::format("{} #{} {} gave {}, and not {}", name_, call, what, answer, allowed));
  }
  return true;
}

bool Mix::attempt(const std::string& what, FunctionRef<void()> make) {
  return model_.result_of(fmt::format("{} {}", name_, what), make, &history_) == Result::kReturned;
}

void Mix::abandon(const std::string& what, FunctionRef<void()> make) {
  call(
      what, [](State&) { return kDone; },
      [&] {
        try {
          make();
        } catch (const GivenUp&) {
          return kDone;
        }
        return kTorn;
      });
}

void Mix::require(bool holds, std::string_view what) {
  if (!holds) model_.fail(fmt::format("{}: {}", name_, what));
}

void Mix::linger() {
  if (std::exchange(model_.next_linger_is_long, false)) return ProgramModel::rest(100ms);
  if (one_in(2)) ProgramModel::rest(std::chrono::microseconds(below(one_in(4) ? 10'000 : 200)));
}

}  // namespace farheap::sim
