#include "program_sim/model/model.hpp"

#include <absl/strings/match.h>
#include <sysexits.h>

#include <cstdio>
#include <cstdlib>

#include "farheap/errors.hpp"
#include "farheap/task.hpp"

namespace farheap::sim {
namespace {

// A read waits longer after each loss, so this many can take it past a timeout of 300 ms.
constexpr std::uint64_t kLossesToTimeOut = 3;

std::uint64_t datagrams_lost() { return Machine::get().pool.network.datagrams_lost(); }

template <class Kind>
bool is_a(const std::exception& error) {
  return dynamic_cast<const Kind*>(&error) != nullptr;
}

}  // namespace

void ProgramModel::fail(const std::string& what) {
  const Shield shield;
  world_.violate(what);
  std::fflush(stdout);
  std::_Exit(EXIT_FAILURE);
}

std::optional<ProgramModel::Result> ProgramModel::explain(const std::exception& error,
                                                          Instant began, std::uint64_t losses,
                                                          const History* mix) const {
  const bool says_closed = is_a<Forked>(error) || absl::StrContains(error.what(), "closed") ||
                           absl::StrContains(error.what(), "not open");
  if (is_a<HandedOver>(error) && run.is_asked_for_heap) return Result::kRefused;
  if (is_a<UsageError>(error) && says_closed && run.is_closing) return Result::kRefused;
  const bool is_migrated = mix != nullptr && mix == migrated_mix;
  const bool says_migrated = absl::StrContains(error.what(), "migrate_root") ||
                             (is_migrated && absl::StrContains(error.what(), "removed"));
  if (is_a<UsageError>(error) && says_migrated && migration.was_in_force_since(began))
    return Result::kRefused;
  if (is_a<UnseenFailure>(error) && dropped_call.was_in_force_since(began))
    return Result::kReported;
  if (is_a<PoolFull>(error) && full_pool.was_in_force_since(began)) return Result::kFailed;
  // After a fault or a request for a handover, an open gives the last owner time to dial again.
  const Instant contested = began - coordinator::Policy().owner_timeout;
  const bool awaits_owner =
      absl::StrContains(error.what(), "cannot open") &&
      (outage.was_in_force_since(contested) || handover.was_in_force_since(contested));
  const bool may_time_out = outage.was_in_force_since(began) ||
                            full_pool.was_in_force_since(began) || losses >= kLossesToTimeOut ||
                            world_.slow_disk_until() >= began - kAftermath || awaits_owner;
  if ((is_a<Unavailable>(error) || is_a<OutcomeUnknown>(error)) && has_short_timeout &&
      may_time_out)
    return Result::kFailed;
  return std::nullopt;
}

ProgramModel::Result ProgramModel::result_of(std::string_view what, FunctionRef<void()> calls,
                                             const History* mix) {
  const Instant began = world_.now();
  const std::uint64_t lost_before = datagrams_lost();
  try {
    const InLibrary interruptible(true);
    calls();
    return Result::kReturned;
  } catch (const std::exception& error) {
    const Shield shield;
    const std::optional<Result> result = explain(error, began, datagrams_lost() - lost_before, mix);
    if (!result) fail(fmt::format("{} threw with no cause: {}", what, error.what()));
    world_.trace("{} threw: {}", what, error.what());
    may_have_leaked = true;
    if (result == Result::kReported) ++run.reports_heard;
    return *result;
  }
}

ProgramModel::Result ProgramModel::save(std::string_view what, FunctionRef<void()> call) {
  const Moment began = next_moment();
  world_.trace("#{} {}", began, what);
  ++run.saves_running;
  const Result result = result_of(what, call);
  --run.saves_running;
  if (result == Result::kReturned || result == Result::kReported) {
    world_.trace("#{} has saved", began);
    note_saved(began);
  }
  return result;
}

void ProgramModel::rest(Duration duration) {
  const InLibrary interruptible(true);
  sleep_for(duration);
}

void ProgramModel::await(FunctionRef<bool()> ready) {
  while (!ready()) {
    const InLibrary interruptible(true);
    wait_until(ready);
  }
}

void ProgramModel::note_saved(Moment moment) {
  for (auto& [name, history] : histories) history.note_saved(moment);
}

void ProgramModel::note_exit(int status) {
  const Instant began = run.exit_began;
  world_.trace("the program has exited with status {}", status);
  if (status == EXIT_SUCCESS) {
    if (run.after_clean_exit) run.after_clean_exit();
    for (auto& [name, history] : histories) history.note_ended_calls_saved();
  } else if (status != EX_IOERR ||
             !(outage.was_in_force_since(began) || dropped_call.was_in_force_since(began))) {
    fail(fmt::format("the exit had status {}, with no cause", status));
  }
}

}  // namespace farheap::sim
