#include "server/store/leaf.hpp"

#include <bit>
#include <chrono>
#include <thread>

#include "base/check.hpp"

namespace farheap::server {

// The sum is wrong while the writer is between an entry and it, or has lost its core there.
std::uint64_t Leaf::mend(Entry& entry, std::size_t capacity) {
  for (int tries_left = 5000;; --tries_left) {
    std::uint64_t word = entry.load();
    if (!has_odd_parity(word)) return word;
    std::uint64_t flipped = sum.load();
    for (std::size_t i = 0; i < capacity; ++i) flipped ^= entries()[i].load();
    if (std::has_single_bit(flipped) && entry.compare_exchange_strong(word, word ^ flipped)) {
      return word ^ flipped;
    }
    const bool leaf_has_one_flipped_bit = tries_left > 0;
    FARHEAP_CHECK(leaf_has_one_flipped_bit);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace farheap::server
