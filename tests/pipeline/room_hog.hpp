// Uses up a runtime's local room, for tests of what waits for it.
#pragma once

#include <cstddef>
#include <vector>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::testing {

/// Keeps all the room that it is given. Eviction may free more at any time.
class RoomHog {
 public:
  RoomHog() = default;
  RoomHog(const RoomHog&) = delete;
  RoomHog& operator=(const RoomHog&) = delete;
  ~RoomHog() { give_back(); }

  void take_all(runtime::CoreSpace& space, runtime::Urgency urgency) {
    using runtime::Queue;
    for (const std::size_t bytes : {1000U, 0U}) {
      for (const Queue queue : {Queue::kProbation, Queue::kMain}) {
        const runtime::Allocation wanted{queue, urgency, space.index(), "eight by", bytes};
        while (auto* entry = space.heap().engine().try_allocate(wanted)) held_.push_back(entry);
      }
    }
  }
  void give_back() {
    for (runtime::Entry* entry : held_) runtime::Store::discard(*entry);
    held_.clear();
  }

 private:
  std::vector<runtime::Entry*> held_;
};

}  // namespace farheap::testing
