// How much of one heap's atomic groups may be unsaved, and how much may share a journal.
// Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "base/units.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/memory/arena.hpp"

namespace farheap::runtime {

class GroupRoom {
 public:
  explicit GroupRoom(Arena& arena)
      : arena_(arena),
        limit_bytes_(std::clamp<std::size_t>(arena.limit_bytes() / 32, 512 * kKiB, 16 * kMiB)) {}
  GroupRoom(const GroupRoom&) = delete;
  GroupRoom& operator=(const GroupRoom&) = delete;
  ~GroupRoom() { give_back(held_bytes_); }

  bool admits() const { return held_bytes_.load(std::memory_order_relaxed) < limit_bytes_; }
  std::size_t held_bytes() const { return held_bytes_; }
  /// Returns whether the open batch now has enough for one journal.
  bool take(std::size_t bytes) {
    const std::size_t before = held_bytes_.fetch_add(bytes);
    charge_budget(before, before + bytes);
    return (open_bytes_ += bytes) >= std::min(limit_bytes_ / 2, GroupJournal::kMostJournalBytes);
  }
  /// Whether a group with this many new bytes should start the next batch.
  bool would_overfill(std::size_t bytes) const {
    const std::size_t open = open_bytes_.load(std::memory_order_relaxed);
    return open != 0 && open + bytes > GroupJournal::kMostJournalBytes;
  }
  bool has_open_copies() const { return open_bytes_.load(std::memory_order_relaxed) != 0; }
  void start_batch() { open_bytes_ = 0; }
  void give_back(std::size_t bytes) {
    const std::size_t before = held_bytes_.fetch_sub(bytes);
    charge_budget(before, before - bytes);
  }

 private:
  // Twice what is held: a table is up to half empty, and later its runs and journal exist together.
  void charge_budget(std::size_t held_before, std::size_t held_now) {
    constexpr std::size_t kStepBytes = 64 * kKiB;
    const auto due = [](std::size_t held) {
      return static_cast<std::int64_t>(2 * (held / kStepBytes * kStepBytes));
    };
    if (const std::int64_t more = due(held_now) - due(held_before)) arena_.charge(more);
  }

  Arena& arena_;
  const std::size_t limit_bytes_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> held_bytes_{0};
  std::atomic<std::size_t> open_bytes_{0};
};

}  // namespace farheap::runtime
