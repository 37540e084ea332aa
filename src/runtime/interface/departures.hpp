// Which of a container's keys have left local memory since a given moment.
//
// Only a resident object changes, and it is saved before it leaves. So if an object is not resident
// now, and has not left since a request to the pool was made, the answer is still true. Look in
// that order. Keys share slots, so it may name one that has not left. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

class Departures {
 public:
  /// A container's own part. It records only while someone holds the result of `share`.
  class Recorder {
   public:
    std::shared_ptr<Departures> share() {
      auto made = std::make_shared<Departures>();
      const std::lock_guard lock(lock_);
      if (std::shared_ptr<Departures> existing = wanted_.lock()) return existing;
      wanted_ = made;
      is_wanted_ = true;
      return made;
    }
    /// Before they leave the index.
    void note(const auto& leavers) {
      if (!is_wanted_) return;
      const std::lock_guard lock(lock_);
      const std::shared_ptr<Departures> departures = wanted_.lock();
      if (!departures) {
        is_wanted_ = false;
        return wanted_.reset();
      }
      const Instant now = Clock::now();
      for (const auto& leaver : leavers) {
        if (leaver.was_unread) continue;
        departures->slots_[leaver.hash % kSlots].store(now, std::memory_order_release);
      }
    }

   private:
    std::atomic<bool> is_wanted_{false};
    SpinLock lock_;
    std::weak_ptr<Departures> wanted_;
  };

  bool may_have_left(std::uint64_t hash, Instant since) const {
    return slots_[hash % kSlots].load() >= since;
  }

 private:
  static constexpr std::size_t kSlots = 8192;

  std::array<std::atomic<Instant>, kSlots> slots_{};
};

}  // namespace farheap::runtime
