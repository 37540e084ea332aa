// Carries visits from one pipeline to another, and their outcomes back.
//
// Moving a cache line between cores can cost more than a whole visit, so each line is written once
// by one side and then read by the other.
//
// The truth about a visit is its receipt, which stays in the receiver's cache unless the sender
// loses patience. The receiver must claim that before it runs the visit or reads its key, and the
// sender before it takes the visit back. So a visit runs once, and only one that is running needs
// the receiver.
//
// A visit may name an earlier one of its key on the same ring. The receiver runs it only once that
// one's receipt says that it was made, or has passed to a later visit. So the sender gives up the
// place of a visit that was not made only after it has taken back all that follow it.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "runtime/pipeline/line_queue.hpp"

namespace farheap::runtime {

enum class VisitStage : std::uint8_t {
  kQueued,
  kRunning,
  // The rest are final. After the first two, the visit is still to be made.
  kTakenBack,
  /// The receiver could not run it without waiting.
  kReturned,
  kVisited,
  kAbsent,
  /// The note's place has the address of an `exception_ptr`, which the sender frees.
  kThrew,
};

/// Visits are numbered upward, skipping the numbers whose places are still in use.
using VisitNumber = std::uint64_t;
inline constexpr std::size_t kVisitPlaces = 512;

class Receipt {
 public:
  bool try_claim(VisitNumber number, VisitStage stage = VisitStage::kRunning) {
    std::uint64_t seen = state_.load(std::memory_order_relaxed);
    return seen <= state_of(number, VisitStage::kQueued) &&
           state_.compare_exchange_strong(seen, state_of(number, stage));
  }
  void release(VisitNumber number, VisitStage stage, std::uint64_t note = 0) {
    note_.store(note, std::memory_order_relaxed);
    state_.store(state_of(number, stage), std::memory_order_release);
  }
  bool is_queued(VisitNumber number) const {
    return state_.load(std::memory_order_relaxed) <= state_of(number, VisitStage::kQueued);
  }
  /// Whether the visit that follows this one may run.
  bool lets_next_run(VisitNumber number) const {
    return state_.load(std::memory_order_acquire) >= state_of(number, VisitStage::kVisited);
  }
  /// These two are for the sender.
  VisitStage stage(VisitNumber number) const {
    const std::uint64_t state = state_.load(std::memory_order_acquire);
    return state / kStages == number ? static_cast<VisitStage>(state % kStages)
                                     : VisitStage::kQueued;
  }
  std::uint64_t note() const { return note_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::uint64_t kStages = 8;
  static std::uint64_t state_of(VisitNumber number, VisitStage stage) {
    return (number * kStages) + static_cast<std::uint64_t>(stage);
  }

  std::atomic<std::uint64_t> state_{0};
  std::atomic<std::uint64_t> note_{0};
};

struct alignas(kCacheLineBytes) VisitLine {
  static constexpr std::uint32_t kItems = 3;
  /// A longer key's place has its address.
  static constexpr std::size_t kShortKeyBytes = sizeof(std::uint64_t);
  struct Shape {
    /// Modulo `kNumbers`.
    std::uint32_t number : 11;
    std::uint32_t key_bytes : 11;
    /// How far back the visit is that this one follows, or zero.
    std::uint32_t after : 9;
    std::uint32_t writes : 1;
  };
  static constexpr VisitNumber kNumbers = 1U << 11;
  static_assert(kMaxKeyBytes < 1U << 11 && kVisitPlaces <= 1U << 9);

  std::atomic<std::uint32_t> header{0};
  std::array<Shape, kItems> shapes{};
  std::array<std::uint64_t, kItems> keys{};
  std::array<std::uint64_t, kItems> notes{};
};

/// It tells of visits that have ended. Only one that ended in the usual way needs no look at its
/// receipt.
struct alignas(kCacheLineBytes) OutcomeLine {
  static constexpr std::uint32_t kItems = 6;
  static constexpr VisitNumber kNumbers = 1U << 15;
  struct Label {
    /// Modulo `kNumbers`.
    std::uint16_t number : 15;
    std::uint16_t was_visited : 1;
  };

  std::atomic<std::uint32_t> header{0};
  std::array<Label, kItems> labels{};
  std::array<std::uint64_t, kItems> notes{};
};

struct VisitRing {
  Receipt& receipt(VisitNumber number) { return receipts[number % kVisitPlaces]; }

  LineQueue<VisitLine, 64> visits;
  LineQueue<OutcomeLine, 32> outcomes;
  std::array<Receipt, kVisitPlaces> receipts;
  /// The sender's own.
  alignas(2 * kCacheLineBytes) VisitNumber last_sent = 0;
  VisitNumber known_taken = 0;
  /// The sender stays near this, so that a number's low bits are enough.
  alignas(2 * kCacheLineBytes) std::atomic<VisitNumber> last_taken{0};
};

}  // namespace farheap::runtime
