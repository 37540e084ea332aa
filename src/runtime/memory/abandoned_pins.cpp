#include "runtime/memory/abandoned_pins.hpp"

#include <cxxabi.h>
#include <gnu/libc-version.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "base/per_thread.hpp"

namespace farheap::runtime {
namespace {

// An exit handler may be about to release the pin, or may be waiting for the thread that wants it.
constexpr Duration kTimeForExitHandlers = std::chrono::seconds(1);

struct AbandonedTables {
  struct Table {
    std::shared_ptr<PinTable> pins;
    bool is_of_task;
    /// Since when its thread is known to be in `exit`.
    std::optional<Instant> since;
    std::thread::id thread = std::this_thread::get_id();

    bool is_own() const { return thread == std::this_thread::get_id(); }
  };

  std::atomic<bool> any{false};
  std::atomic<bool> is_exiting{false};
  std::atomic<bool> has_lost_write{false};
  std::mutex mutex;
  std::vector<Table> tables;
};

void abandon_table(std::shared_ptr<PinTable> pins, bool is_of_task) {
  pins->abandon();
  auto& all = per_process<AbandonedTables>();
  const std::lock_guard lock(all.mutex);
  // The first thread's objects end only at the exit, or just before it leaves its tables.
  const bool is_for_good = is_of_task || gettid() == getpid();
  all.tables.push_back(
      {std::move(pins), is_of_task, is_for_good ? std::optional(Clock::now()) : std::nullopt});
  all.any = true;
}

// Names this thread's exit handler, so that it can be removed.
constinit thread_local char exit_handler_tag = 0;

void leave_own_tables() {
  auto& all = per_process<AbandonedTables>();
  const std::lock_guard lock(all.mutex);
  std::erase_if(all.tables, [](const AbandonedTables::Table& table) {
    if (!table.is_own() || table.is_of_task) return false;
    PinTable::leave(table.pins);
    table.pins->thread().release();
    return true;
  });
  all.any = !all.tables.empty();
}

void end_thread() {
  leave_own_tables();
  // An older glibc keeps a lock that this needs while a fork waits. The handler does no harm.
  if (strverscmp(gnu_get_libc_version(), "2.36") < 0) return;
  const NoFork no_fork;
  pause_point("pins.removing_exit_handler");
  abi::__cxa_finalize(&exit_handler_tag);
}

}  // namespace

void AbandonedPins::add(std::shared_ptr<PinTable> pins) {
  abandon_table(std::move(pins), false);
  const NoFork no_fork;  // A child would find the list of exit handlers locked for good.
  pause_point("pins.adding_exit_handler");
  // Which of the two runs tells `exit` from a thread's end. The newest exit handler runs first.
  abi::__cxa_atexit([](void*) { note_exit(); }, nullptr, &exit_handler_tag);
  static constinit thread_local AtThreadEnd unless_at_exit(&end_thread);
  unless_at_exit.arm();
}

void AbandonedPins::add_of_task(std::shared_ptr<PinTable> pins) {
  pins->revoke(/*reads_too=*/true, [](const Entry&) { return true; });
  pins->leave_gates(Caller::kAllGates);
  abandon_table(std::move(pins), true);
}

void AbandonedPins::revoke(Kind kind, Matches matches) {
  auto& all = per_process<AbandonedTables>();
  if (!all.any) return;
  const std::lock_guard lock(all.mutex);
  for (const AbandonedTables::Table& table : all.tables) {
    if (!table.since) continue;
    if (!table.is_own() && Clock::now() < *table.since + kTimeForExitHandlers) continue;
    table.pins->revoke(kind == Kind::kAll, matches);
  }
}

bool AbandonedPins::has_own(Matches matches) {
  auto& all = per_process<AbandonedTables>();
  if (!all.any) return false;
  const std::lock_guard lock(all.mutex);
  return std::ranges::any_of(all.tables, [&](const AbandonedTables::Table& table) {
    return table.is_own() && table.pins->holds_any_of(matches);
  });
}

void AbandonedPins::note_exit() {
  auto& all = per_process<AbandonedTables>();
  all.is_exiting = true;
  const std::lock_guard lock(all.mutex);
  for (AbandonedTables::Table& table : all.tables) {
    if (table.is_own() && !table.since) table.since = Clock::now();
  }
}

bool AbandonedPins::is_exiting() { return per_process<AbandonedTables>().is_exiting; }

bool AbandonedPins::is_left_by_exit(const PinTable& pins) {
  auto& all = per_process<AbandonedTables>();
  if (!all.is_exiting) return false;
  const std::lock_guard lock(all.mutex);
  return std::ranges::any_of(all.tables, [&](const AbandonedTables::Table& table) {
    return table.pins.get() == &pins && table.since;
  });
}

void AbandonedPins::note_lost_write() { per_process<AbandonedTables>().has_lost_write = true; }

bool AbandonedPins::has_lost_write() { return per_process<AbandonedTables>().has_lost_write; }

}  // namespace farheap::runtime
