// Finds the value with owning fields that a write guard shows at an address, since any thread may
// use a guard. Thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>

#include "base/spin_lock.hpp"

namespace farheap::containers {

class OpenValue;

class GuardedValues {
 public:
  void add(std::span<const char> bytes, OpenValue& value) {
    if (bytes.empty()) return;
    const std::uintptr_t begin = address_of(bytes.data());
    const std::lock_guard lock(lock_);
    by_end_[begin + bytes.size()] = {begin, &value};
    if (begin < lowest_) lowest_ = begin;
    if (begin + bytes.size() > highest_) highest_ = begin + bytes.size();
  }
  /// Call it before the bytes are let go.
  void remove(std::span<const char> bytes) {
    if (bytes.empty()) return;
    const std::lock_guard lock(lock_);
    by_end_.erase(address_of(bytes.data()) + bytes.size());
  }
  /// Null if there is none.
  OpenValue* around(const void* field) {
    const std::uintptr_t address = address_of(field);
    if (address < lowest_ || address >= highest_) return nullptr;
    const std::lock_guard lock(lock_);
    const auto found = by_end_.upper_bound(address);
    return found != by_end_.end() && found->second.begin <= address ? found->second.value : nullptr;
  }

 private:
  struct Shown {
    std::uintptr_t begin = 0;
    OpenValue* value = nullptr;
  };

  static std::uintptr_t address_of(const void* at) { return reinterpret_cast<std::uintptr_t>(at); }

  /// Of all that there have been, so that few local variables need the lock.
  std::atomic<std::uintptr_t> lowest_{UINTPTR_MAX};
  std::atomic<std::uintptr_t> highest_{0};
  SpinLock lock_;
  absl::btree_map<std::uintptr_t, Shown> by_end_;
};

}  // namespace farheap::containers
