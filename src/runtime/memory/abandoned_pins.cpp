#include "runtime/memory/abandoned_pins.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "base/per_thread.hpp"

namespace farheap::runtime {
namespace {

// An exit handler may be about to release the pin, or may be waiting for the thread that wants it.
constexpr Duration kTimeForExitHandlers = std::chrono::seconds(1);

struct AbandonedTables {
  struct Table {
    std::shared_ptr<PinTable> pins;
    bool is_of_task;
    std::thread::id thread = std::this_thread::get_id();
    Instant since = Clock::now();

    bool is_own() const { return thread == std::this_thread::get_id(); }
  };

  std::atomic<bool> any{false};
  std::atomic<bool> has_lost_write{false};
  std::mutex mutex;
  std::vector<Table> tables;
};

void abandon_table(std::shared_ptr<PinTable> pins, bool is_of_task) {
  pins->abandon();
  auto& all = per_process<AbandonedTables>();
  const std::lock_guard lock(all.mutex);
  all.tables.push_back({std::move(pins), is_of_task});
  all.any = true;
}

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

}  // namespace

void AbandonedPins::add(std::shared_ptr<PinTable> pins) {
  abandon_table(std::move(pins), false);
  static constinit thread_local AtThreadEnd unless_at_exit(&leave_own_tables);
  unless_at_exit.arm();
}

void AbandonedPins::add_of_task(std::shared_ptr<PinTable> pins) {
  pins->revoke(/*reads_too=*/true, [](const Entry&) { return true; });
  abandon_table(std::move(pins), true);
}

void AbandonedPins::revoke(Kind kind, Matches matches) {
  auto& all = per_process<AbandonedTables>();
  if (!all.any) return;
  const std::lock_guard lock(all.mutex);
  for (const AbandonedTables::Table& table : all.tables) {
    if (!table.is_own() && Clock::now() < table.since + kTimeForExitHandlers) continue;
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

void AbandonedPins::note_lost_write() { per_process<AbandonedTables>().has_lost_write = true; }

bool AbandonedPins::has_lost_write() { return per_process<AbandonedTables>().has_lost_write; }

}  // namespace farheap::runtime
