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
  /// Held only for the moment of a lookup. The others hold pins. It is searched last, so it can
  /// take over from one of them.
  static constexpr std::uint32_t kLookupSlot = 0;

  /// Records outlive their threads, and the one with the lowest number is handed on first. One
  /// whose thread has left pins in it waits until they have ended.
  static ThreadHazards& acquire();
  void release();
  /// Of the threads that have a record now.
  static std::uint32_t count() { return count_.load(std::memory_order_relaxed); }

  /// Whether any slot of any thread holds an entry that `matches` accepts.
  static bool any(FunctionRef<bool(const ThreadHazards&, std::uint32_t slot, Entry*)> matches);
  /// Whether any thread may have a biased pin on the entry.
  static bool any_pins(const Entry& entry);

  /// Small, and different for threads that run at the same time.
  std::uint32_t thread_number() const { return number_; }

  alignas(kCacheLineBytes) std::array<HazardSlot, kSlots> slots{};
  /// Whose pin each full slot is. Only the record's own thread uses this.
  alignas(kCacheLineBytes) std::array<const PinTable*, kSlots> holders{};

 private:
  static std::atomic<std::uint32_t> count_;

  std::uint32_t number_ = 0;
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
