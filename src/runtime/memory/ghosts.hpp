// One bucket's memory of the objects that left after a single use, and of how often each did.
//
// Every call is thread-safe. A race loses a ghost or makes up one, which does no harm.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace farheap::runtime {

class Ghosts {
 public:
  static constexpr unsigned kMostLeavings = 3;

  unsigned leavings_of(std::uint64_t hash) const {
    const std::uint64_t all = load();
    return leavings_at(all, first_of(with_print(all, hash) | kPastLast));
  }
  /// A new ghost displaces a random one, so that keys which come in turn are not always forgotten.
  void note_leaving(std::uint64_t hash) {
    const std::uint64_t all = load();
    const std::uint64_t own = with_print(all, hash);
    const std::uint64_t unused = ~(all | all >> 1) & kMarks;
    const std::uint64_t any = kMark << (((all ^ hash) * kGoldenRatio >> 62) * kBitsEach);
    const std::array<std::uint64_t, 4> choices = {any, unused, own, own};
    const unsigned leavings = leavings_at(all, first_of(own | kPastLast)) + 1;
    store(all, first_of(choices[(own != 0 ? 2 : 0) + (unused != 0 ? 1 : 0)]),
          print_of(hash) + (std::min(leavings, kMostLeavings) * kMark));
  }
  void forget(std::uint64_t hash) {
    const std::uint64_t all = load();
    if (const std::uint64_t own = with_print(all, hash)) store(all, first_of(own), 0);
  }

 private:
  // There are four, each a fingerprint with its count above it. A set of them is written as the
  // lowest bits of their counts.
  static constexpr int kPrintBits = 10;
  static constexpr int kBitsEach = 12;
  static constexpr std::uint64_t kEach = 0x001'001'001'001;
  static constexpr std::uint64_t kMark = 1U << kPrintBits;
  static constexpr std::uint64_t kMarks = kEach * kMark;
  static constexpr std::uint64_t kPastLast = kMark << 4 * kBitsEach;
  static constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;

  // The index takes a hash's low bits, and shards its top ones.
  static std::uint64_t print_of(std::uint64_t hash) { return (hash >> 40) % kMark; }
  static std::uint64_t with_print(std::uint64_t all, std::uint64_t hash) {
    constexpr std::uint64_t kPrints = kMarks - kEach;
    return ~(((all ^ print_of(hash) * kEach) & kPrints) + kPrints) & kMarks;
  }
  static int first_of(std::uint64_t set) { return std::countr_zero(set) - kPrintBits; }
  static unsigned leavings_at(std::uint64_t all, int shift) {
    return all >> (shift + kPrintBits) & kMostLeavings;
  }
  std::uint64_t load() const {
    const auto part = [this](std::size_t i) {
      return std::uint64_t{parts_[i].load(std::memory_order_relaxed)} << 16 * i;
    };
    return part(0) | part(1) | part(2);
  }
  void store(std::uint64_t all, int shift, std::uint64_t ghost) {
    all = (all & ~(((std::uint64_t{1} << kBitsEach) - 1) << shift)) | ghost << shift;
    parts_[0].store(static_cast<std::uint16_t>(all), std::memory_order_relaxed);
    parts_[1].store(static_cast<std::uint16_t>(all >> 16), std::memory_order_relaxed);
    parts_[2].store(static_cast<std::uint16_t>(all >> 32), std::memory_order_relaxed);
  }

  std::array<std::atomic<std::uint16_t>, 3> parts_;
};

}  // namespace farheap::runtime
