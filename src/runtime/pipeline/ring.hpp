// Carries visits from one pipeline to another, and their outcomes back.
//
// Moving a cache line between cores can cost more than a whole visit, so each line is written by
// one side and read by the other.
//
// The truth about a visit is its receipt, which stays in the receiver's cache unless the sender
// loses patience. The receiver must claim that before it runs the visit or reads its key, and the
// sender before it takes the visit back. So a visit runs once, and only one that is running needs
// the receiver.
//
// A visit may name an earlier one of its key on the same ring. The receiver runs it only once that
// one's receipt says that it was made, or has passed to a later visit. So the sender gives up the
// place of a visit that was not made only after it has taken back all that follow it.
//
// Each visit that is not taken back has exactly one outcome, and the sender sends it only if there
// will be a slot for that. An outcome also proves that its visit's slot, and all before it, are
// free.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "runtime/pipeline/slot_queue.hpp"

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

/// Visits are numbered from one, by their slots. A slot whose place is still in use is left blank.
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

/// The longest key that travels with its visit. A longer one's word has its address.
inline constexpr std::size_t kShortKeyBytes = sizeof(std::uint64_t);

struct VisitBody {
  std::uint64_t key_word;
  std::uint64_t note;
  std::uint64_t hash;
};

struct VisitLabel {
  static constexpr std::uint64_t kBlank = ~std::uint64_t{0} / 2;
  static_assert(kMaxKeyBytes <= UINT16_MAX && kVisitPlaces <= UINT16_MAX);

  static VisitLabel of(std::uint64_t word) {
    return {static_cast<std::uint16_t>(word), static_cast<std::uint16_t>(word >> 16),
            word >> 32 != 0};
  }
  std::uint64_t word() const {
    return key_bytes | std::uint64_t{after} << 16 | static_cast<std::uint64_t>(writes) << 32;
  }

  std::uint16_t key_bytes;
  /// How far back the visit is that this one follows, or zero.
  std::uint16_t after;
  bool writes;
};

/// Only a visit that ended in the usual way needs no look at its receipt.
struct OutcomeLabel {
  static OutcomeLabel of(std::uint64_t word) { return {word / 2, word % 2 != 0}; }
  std::uint64_t word() const { return (number * 2) + static_cast<std::uint64_t>(was_visited); }

  VisitNumber number;
  bool was_visited;
};

struct VisitRing {
  /// Where the sender stands. It works on a copy, and leaves this to the next in its place.
  struct Sending {
    VisitNumber last_sent = 0;
    std::uint64_t outcomes_heard = 0;
    /// The slots that were blank, and the visits that were taken back.
    std::uint64_t without_outcome = 0;
  };

  Receipt& receipt(VisitNumber number) { return receipts[number % kVisitPlaces]; }

  SlotQueue<VisitBody, 128> visits;
  /// The body is the note.
  SlotQueue<std::uint64_t, kVisitPlaces> outcomes;
  std::array<Receipt, kVisitPlaces> receipts;
  /// The sender reads this only when no outcomes come.
  std::atomic<VisitNumber> last_taken{0};
  /// The receiver leaves this to the next in its place.
  std::uint64_t outcomes_told = 0;
  Sending sending;
};

}  // namespace farheap::runtime
