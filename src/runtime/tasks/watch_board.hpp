// Where threads that take turns on a core show what they are waiting for.
//
// One that sees that another's answer has come hands over the core at once, and leaves the packets
// to a core with nothing better to do. It is only a hint, since threads move.
#pragma once

#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "runtime/tasks/watch.hpp"

namespace farheap::runtime {

/// Each word that is shown must last for as long as the board, since a thread may still be reading
/// it after its notice has gone.
class WatchBoard {
  struct Place {
    std::atomic<const std::atomic<std::uint32_t>*> word{nullptr};
    std::atomic<std::uint32_t> seen{0};
  };
  struct alignas(kCacheLineBytes) Core {
    std::array<Place, 8> places;
  };

 public:
  /// Shows a watch on the caller's core, if there is room.
  class Notice {
   public:
    Notice(WatchBoard& board, Watch watch)
        : core_(board.cores_[static_cast<std::size_t>(sched_getcpu()) % board.cores_.size()]) {
      for (Place& place : core_.places) {
        const std::atomic<std::uint32_t>* none = place.word.load(kHint);
        if (none != nullptr || !place.word.compare_exchange_strong(none, watch.word)) continue;
        place.seen.store(watch.seen, kHint);
        place_ = &place;
        return;
      }
    }
    Notice(const Notice&) = delete;
    Notice& operator=(const Notice&) = delete;
    ~Notice() {
      if (place_ != nullptr) place_->word.store(nullptr, kHint);
    }

    bool another_can_go_on() const {
      return std::ranges::any_of(core_.places, [this](const Place& place) {
        const Watch watch{place.word.load(std::memory_order_acquire), place.seen.load(kHint)};
        return &place != place_ && watch.word != nullptr && !watch.is_unchanged();
      });
    }

   private:
    Core& core_;
    Place* place_ = nullptr;
  };

 private:
  static constexpr std::memory_order kHint = std::memory_order_relaxed;

  std::array<Core, 64> cores_;
};

}  // namespace farheap::runtime
