// Unsaved objects that a thread or task was changing when `exit` ended it.
//
// Their bytes may be half written, so they stay locked, and a barrier would wait for them for ever.
#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/fork.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

class UnfinishedWrites {
 public:
  /// Lets go of what a barrier may save, and notes what it must not.
  static void abandon(const PinTable& pins) {
    pins.abandon_writes([](const Entry& entry) {
      if (!entry.has(State::kDirty)) return;
      auto& writes = per_process<UnfinishedWrites>();
      const std::lock_guard lock(writes.mutex_);
      writes.entries_.push_back(&entry);
    });
  }
  /// An entry's runtime may have ended, so `matches` must check its address first.
  static bool any_of(FunctionRef<bool(const Entry*)> matches) {
    auto& writes = per_process<UnfinishedWrites>();
    const std::lock_guard lock(writes.mutex_);
    return std::ranges::any_of(writes.entries_, matches);
  }

 private:
  std::mutex mutex_;
  std::vector<const Entry*> entries_;
};

}  // namespace farheap::runtime
