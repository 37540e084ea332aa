// The holders of pins that are waiting for the pool. Thread-safe.
//
// A writer that waits for an object holds off its new readers. It stops that while it is waiting
// for such a holder, or they would all wait for the pool too.
#pragma once

#include <cstdint>

#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

class StalledReaders {
 public:
  /// Lasts for one of the caller's waits for the pool.
  class Wait {
   public:
    explicit Wait(const PinTable& pins);
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait();

   private:
    std::uint64_t serial_ = 0;
  };

  /// Whether one that has waited far longer than a sound pool takes may be reading the entry. Only
  /// its address is used.
  static bool hold_up(const Entry& entry);
};

}  // namespace farheap::runtime
