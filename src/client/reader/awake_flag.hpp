// A link's bit among those of its lane, so that a poll need not look at links that doze.
#pragma once

#include <atomic>
#include <cstdint>

namespace farheap::client {

struct AwakeFlag {
  bool is_set() const { return (word->load(std::memory_order_relaxed) & bit) != 0; }
  void set() const {
    if (!is_set()) *word |= bit;
  }
  void clear() const { *word &= ~bit; }

  std::atomic<std::uint32_t>* word = nullptr;
  std::uint32_t bit = 0;
};

}  // namespace farheap::client
