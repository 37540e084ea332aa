#include "runtime/memory/abandoned_pins.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/fork.hpp"

namespace farheap::runtime {
namespace {

// An exit handler may be about to release the pin, or may be waiting for the thread that wants it.
constexpr Duration kTimeForExitHandlers = std::chrono::seconds(1);

struct AbandonedTables {
  struct Table {
    PinTable* pins;
    std::thread::id thread = std::this_thread::get_id();
    Instant since = Clock::now();

    bool is_own() const { return thread == std::this_thread::get_id(); }
  };

  std::atomic<bool> any{false};
  std::atomic<bool> has_lost_write{false};
  std::mutex mutex;
  std::vector<Table> tables;
};

}  // namespace

void AbandonedPins::add(PinTable& pins) {
  pins.abandon();
  auto& all = per_process<AbandonedTables>();
  const std::lock_guard lock(all.mutex);
  all.tables.push_back({&pins});
  all.any = true;
}

void AbandonedPins::add_of_task(PinTable& pins) {
  const auto all = [](const Entry&) { return true; };
  pins.revoke_reads(all);
  pins.revoke_writes(all);
  add(pins);
}

void AbandonedPins::revoke(Kind kind, Matches matches) {
  auto& all = per_process<AbandonedTables>();
  if (!all.any) return;
  const std::lock_guard lock(all.mutex);
  for (const AbandonedTables::Table& table : all.tables) {
    if (!table.is_own() && Clock::now() < table.since + kTimeForExitHandlers) continue;
    if (kind == Kind::kAll) table.pins->revoke_reads(matches);
    table.pins->revoke_writes(matches);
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

bool AbandonedPins::try_keep(PinTable& pins, PinTable::Pin pin) {
  const std::lock_guard lock(per_process<AbandonedTables>().mutex);
  return pins.try_keep(pin);
}

void AbandonedPins::note_lost_write() { per_process<AbandonedTables>().has_lost_write = true; }

bool AbandonedPins::has_lost_write() { return per_process<AbandonedTables>().has_lost_write; }

}  // namespace farheap::runtime
