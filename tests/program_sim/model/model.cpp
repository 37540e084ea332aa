#include "program_sim/model/model.hpp"

#include <cstdio>
#include <cstdlib>

#include "farheap/errors.hpp"
#include "farheap/task.hpp"

namespace farheap::sim {

void ProgramModel::fail(const std::string& what) {
  const Shield shield;
  world_.violate(what);
  std::fflush(stdout);
  std::_Exit(EXIT_FAILURE);
}

bool ProgramModel::attempt(std::string_view what, FunctionRef<void()> calls) {
  try {
    const InLibrary interruptible(true);
    calls();
    return true;
  } catch (const HandedOver& error) {
    if (!may_be_handed_over) fail(fmt::format("{} threw: {}", what, error.what()));
  } catch (const std::exception& error) {
    const bool is_excused =
        (may_be_unavailable && dynamic_cast<const Unavailable*>(&error) != nullptr) ||
        (may_be_unavailable && dynamic_cast<const OutcomeUnknown*>(&error) != nullptr) ||
        (may_be_full && dynamic_cast<const PoolFull*>(&error) != nullptr);
    if (!is_excused) fail(fmt::format("{} threw: {}", what, error.what()));
    world_.trace("{} threw: {}", what, error.what());
    may_have_leaked = true;
    return false;
  }
  while (true) rest(std::chrono::hours(1));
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

}  // namespace farheap::sim
