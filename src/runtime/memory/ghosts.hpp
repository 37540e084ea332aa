// Remembers which objects were evicted lately, in two bytes each. One that comes back soon skips
// probation. A newer ghost overwrites an older one, so memories fade by themselves.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

class Ghosts {
 public:
  using Print = std::atomic<std::uint16_t>;

  Ghosts(std::size_t max_count, Mapping::Pages pages)
      : memory_(max_count * sizeof(Print), pages, Mapping::Use::kAddresses) {}

  /// Faults in the memory for a later `resize`.
  void prepare(std::size_t count) {
    const std::size_t end = std::min(count * sizeof(Print), memory_.size());
    const std::size_t start = std::min(count_ * sizeof(Print), end);
    open_.extend_to(end);
    memory_.populate(start, end - start);
  }
  /// Forgets most of what it knew.
  void resize(std::size_t count) {
    count = std::min(count, memory_.size() / sizeof(Print));
    open_.extend_to(count * sizeof(Print));
    const std::size_t before = count_.exchange(count);
    if (count < before) memory_.release(count * sizeof(Print), (before - count) * sizeof(Print));
  }

  void prefetch(std::uint64_t hash) const { prefetch_for_write(&cell(hash)); }
  void add(std::uint64_t hash) const { cell(hash).store(print(hash), std::memory_order_relaxed); }
  bool take(std::uint64_t hash) const {
    Print& found = cell(hash);
    if (found.load(std::memory_order_relaxed) != print(hash)) return false;
    found.store(0, std::memory_order_relaxed);
    return true;
  }

 private:
  static std::uint16_t print(std::uint64_t hash) { return static_cast<std::uint16_t>(hash) | 1U; }
  Print& cell(std::uint64_t hash) const {
    const std::size_t at = (hash >> 32) * count_.load(std::memory_order_relaxed) >> 32;
    return reinterpret_cast<Print*>(memory_.data())[at];
  }

  Mapping memory_;
  OpenRange open_{memory_};
  std::atomic<std::size_t> count_{0};
};

}  // namespace farheap::runtime
