// Carries visits from one pipeline to another, and their outcomes back in the same cache lines.
//
// Each visit has a state word. The receiver must change that before it runs the visit or reads its
// key, and the sender before it takes the visit back. So a visit runs once, and only one that is
// running needs the receiver.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"

namespace farheap::runtime {

enum class VisitStage : std::uint8_t {
  kQueued,
  kRunning,
  // The rest are final.
  kVisited,
  kAbsent,
  /// The note's place has the address of an `exception_ptr`, which the sender frees.
  kThrew,
  /// The receiver could not run it without waiting.
  kReturned,
  kTakenBack,
};

/// The parts of a visit's state word. Its lap tells it from later visits in the same place.
struct VisitState {
  static constexpr std::uint32_t kStage = 7;
  static constexpr std::uint32_t kWrites = 8;
  static constexpr int kKeyShift = 4;
  static constexpr int kLapShift = 15;
  static_assert(kMaxKeyBytes < 1U << (kLapShift - kKeyShift));

  static constexpr std::uint32_t queued(std::uint32_t lap, std::size_t key_bytes, bool writes) {
    return lap << kLapShift | static_cast<std::uint32_t>(key_bytes) << kKeyShift |
           (writes ? kWrites : 0);
  }
  static constexpr std::uint32_t at(VisitStage stage, std::uint32_t queued) {
    return queued | static_cast<std::uint32_t>(stage);
  }
  static constexpr VisitStage stage(std::uint32_t state) {
    return static_cast<VisitStage>(state & kStage);
  }
  static constexpr std::size_t key_bytes(std::uint32_t state) {
    return (state & ((1U << kLapShift) - 1)) >> kKeyShift;
  }
};

struct alignas(kCacheLineBytes) VisitLine {
  static constexpr std::uint32_t kVisits = 3;
  /// A longer key's place has its address.
  static constexpr std::size_t kShortKeyBytes = sizeof(std::uint64_t);

  static constexpr std::uint32_t header_of(std::uint32_t number, std::uint32_t visits) {
    return (number + 1) << 2 | visits;
  }

  /// It is written last. A line whose visits are still open is passed over with a count of none.
  std::atomic<std::uint32_t> header{0};
  std::array<std::atomic<std::uint32_t>, kVisits> states{};
  std::array<std::atomic<std::uint64_t>, kVisits> keys{};
  std::array<std::atomic<std::uint64_t>, kVisits> notes{};
};
static_assert(sizeof(VisitLine) == kCacheLineBytes);

struct VisitRing {
  static constexpr std::uint32_t kLines = 128;

  VisitLine& line(std::uint32_t number) { return lines[number % kLines]; }

  std::array<VisitLine, kLines> lines;

  // The sender's own.
  alignas(2 * kCacheLineBytes) std::uint32_t sent = 0;
  std::uint32_t known_taken = 0;
  std::uint32_t open_lines = 0;
  std::array<bool, kLines> is_open{};

  /// How many lines the receiver has looked at. The sender reads it about once a lap.
  alignas(2 * kCacheLineBytes) std::atomic<std::uint32_t> taken{0};
};

}  // namespace farheap::runtime
