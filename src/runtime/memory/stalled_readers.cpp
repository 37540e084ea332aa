#include "runtime/memory/stalled_readers.hpp"

#include <chrono>
#include <map>
#include <memory>
#include <mutex>

#include "base/fork.hpp"

namespace farheap::runtime {
namespace {

struct PinnedWaits {
  struct Item {
    std::shared_ptr<const PinTable> pins;
    Instant since;
  };

  /// It comes before a table's lock.
  SpinLock lock;
  std::uint64_t last_serial = 0;
  std::map<std::uint64_t, Item> by_serial;
};

}  // namespace

StalledReaders::Wait::Wait(const PinTable& pins) {
  if (!pins.holds_any() || pins.read_pins() == 0) return;
  auto& waits = per_process<PinnedWaits>();
  const std::lock_guard lock(waits.lock);
  serial_ = ++waits.last_serial;
  waits.by_serial[serial_] = {pins.shared_from_this(), Clock::now()};
}

StalledReaders::Wait::~Wait() {
  if (serial_ == 0) return;
  auto& waits = per_process<PinnedWaits>();
  const std::lock_guard lock(waits.lock);
  waits.by_serial.erase(serial_);
}

bool StalledReaders::hold_up(const Entry& entry) {
  const Instant stalled_since = Clock::now() - std::chrono::milliseconds(100);
  auto& waits = per_process<PinnedWaits>();
  const std::lock_guard lock(waits.lock);
  for (const auto& [serial, wait] : waits.by_serial) {
    if (wait.since > stalled_since) break;
    if (wait.pins->may_hold(entry)) return true;
  }
  return false;
}

}  // namespace farheap::runtime
