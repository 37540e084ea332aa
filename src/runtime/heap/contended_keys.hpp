// The keys that this thread has lately found guarded by another. It is only a hint.
//
// Such a key's cache lines go from core to core, and the time for that bounds all threads together.
// See journal/hot-keys.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace farheap::runtime {

class ContendedKeys {
 public:
  static constinit thread_local ContendedKeys of_this_thread;

  void add(std::uint64_t hash) {
    hashes_[hash % kPlaces] = hash;
    has_any_ = true;
  }
  /// A bit for each of up to 64 hashes.
  std::uint64_t among(std::span<const std::uint64_t> hashes) const {
    std::uint64_t bits = 0;
    for (std::size_t i = 0; has_any_ && i < hashes.size(); ++i) {
      bits |= static_cast<std::uint64_t>(hashes_[hashes[i] % kPlaces] == hashes[i]) << i;
    }
    return bits;
  }

 private:
  static constexpr std::size_t kPlaces = 32;

  bool has_any_ = false;
  std::array<std::uint64_t, kPlaces> hashes_{};
};

inline constinit thread_local ContendedKeys ContendedKeys::of_this_thread{};

}  // namespace farheap::runtime
