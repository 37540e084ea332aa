// Hazard pointers: how a thread looks at an entry that it has not yet pinned, and how it pins a
// biased entry without writing to it.
//
// A thread publishes the address, then checks that the index still holds it. Memory is reused only
// after its entries have left the index and no slot names them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

using HazardSlot = std::atomic<Entry*>;

class PinTable;

class ThreadHazards {
 public:
  static constexpr std::uint32_t kSlots = 8;
  /// Held only for the moment of a lookup. The others hold pins.
  static constexpr std::uint32_t kLookupSlot = 0;

  /// Records outlive their threads, and are handed on to new ones.
  static ThreadHazards& acquire();
  void release() { in_use_.store(false, std::memory_order_release); }

  /// Whether any slot of any thread holds an entry that `matches` accepts.
  static bool any(FunctionRef<bool(const ThreadHazards&, std::uint32_t slot, Entry*)> matches);

  /// Small, and different for threads that run at the same time.
  std::uint32_t thread_number() const { return number_; }

  alignas(kCacheLineBytes) std::array<HazardSlot, kSlots> slots{};
  /// Whose pin each full slot is. Only the record's own thread uses this.
  alignas(kCacheLineBytes) std::array<const PinTable*, kSlots> holders{};

 private:
  std::uint32_t number_ = 0;
  alignas(kCacheLineBytes) std::atomic<bool> in_use_{true};
  ThreadHazards* next_ = nullptr;
};

/// Clears a slot at the end of a scope.
class HazardScope {
 public:
  explicit HazardScope(HazardSlot& slot) : slot_(slot) {}
  HazardScope(const HazardScope&) = delete;
  HazardScope& operator=(const HazardScope&) = delete;
  ~HazardScope() { slot_.store(nullptr, std::memory_order_release); }

  HazardSlot& slot() const { return slot_; }

 private:
  HazardSlot& slot_;
};

}  // namespace farheap::runtime
