// What a waiter needs to see changed before it is worth asking whether its wait is over.
#pragma once

#include <atomic>
#include <cstdint>

namespace farheap::runtime {

/// A counter, and the value that it had.
struct Watch {
  bool is_unchanged() const {
    return word != nullptr && word->load(std::memory_order_relaxed) == seen;
  }

  const std::atomic<std::uint32_t>* word = nullptr;
  std::uint32_t seen = 0;
};

}  // namespace farheap::runtime
