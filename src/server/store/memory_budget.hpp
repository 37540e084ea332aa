// Keeps a server within its plan: the store's resident pages, plus all that is charged here, stay
// within `counted_bytes`. Thread-safe.
//
// Freed memory still counts while the allocator or the store keeps it. It goes back to the kernel
// when something needs the room.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <utility>

#include "server/store/memory_plan.hpp"
#include "server/store/page_pool.hpp"

namespace farheap::server {

class MemoryBudget {
  enum class Kind : std::uint8_t { kLasting, kSmallBuffer, kLargeBuffer };

 public:
  /// Memory outside the store's pages, which counts for as long as this lives.
  class Charge {
   public:
    Charge() = default;
    Charge(Charge&& other) noexcept { *this = std::move(other); }
    Charge& operator=(Charge&& other) noexcept;
    ~Charge() { shrink_to(0); }

    std::size_t bytes() const { return bytes_; }
    void shrink_to(std::size_t bytes);

   private:
    friend class MemoryBudget;
    Charge(MemoryBudget& budget, Kind kind, std::size_t bytes);

    MemoryBudget* budget_ = nullptr;
    Kind kind_ = Kind::kLasting;
    std::size_t bytes_ = 0;
  };

  /// A place in the line for a buffer. Later large buffers leave room for the first in line.
  class Turn {
   public:
    Turn(MemoryBudget& budget, std::size_t bytes);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    std::optional<Charge> try_charge() { return budget_.try_charge(bytes_, this); }

   private:
    friend class MemoryBudget;

    MemoryBudget& budget_;
    const std::size_t bytes_;
    std::list<const Turn*>::iterator place_;
  };

  MemoryBudget(PagePool& pages, const MemoryPlan& plan);

  const MemoryPlan& plan() const { return plan_; }

  /// For a buffer that is about to be made. Empty if there is no room.
  std::optional<Charge> try_charge(std::size_t bytes) { return try_charge(bytes, nullptr); }
  /// For a buffer that exists already, and was made after `has_room()`.
  Charge charge(std::size_t bytes) { return {*this, Kind::kSmallBuffer, bytes}; }
  /// For memory that stays as objects do, and so takes room from them.
  Charge charge_lasting(std::size_t bytes) { return {*this, Kind::kLasting, bytes}; }

  /// Whether so much more is within the limit. It gives spare memory back to make it so.
  bool has_room(std::size_t bytes = 0) {
    return resident_bytes() + bytes <= plan_.counted_bytes || make_room(bytes);
  }
  /// Whether there is so much room that buffers may be kept for reuse.
  bool is_roomy() const { return resident_bytes() <= roomy_bytes_; }
  /// Changes whenever something finds no room.
  std::uint64_t shortages() const { return shortages_.load(std::memory_order_relaxed); }

  /// The pages in use and the lasting charges.
  std::uint64_t held_bytes() const { return pages_.taken_bytes() + of(Kind::kLasting); }
  std::uint64_t buffer_bytes() const { return of(Kind::kSmallBuffer) + of(Kind::kLargeBuffer); }
  /// How much more may be held. It can be negative.
  std::int64_t room_to_hold() const {
    return static_cast<std::int64_t>(plan_.held_bytes - held_bytes());
  }

 private:
  std::optional<Charge> try_charge(std::size_t bytes, const Turn* turn);
  std::size_t bytes_owed_to_others(const Turn* turn) const;
  bool make_room(std::size_t bytes);
  void add(Kind kind, std::int64_t bytes);
  void set_ceiling();

  std::uint64_t of(Kind kind) const {
    return charged_[static_cast<std::size_t>(kind)].load(std::memory_order_relaxed);
  }
  std::uint64_t malloc_bytes() const { return of(Kind::kLasting) + of(Kind::kSmallBuffer); }
  std::uint64_t outside_bytes() const {
    return malloc_peak_.load(std::memory_order_relaxed) + of(Kind::kLargeBuffer);
  }
  std::uint64_t resident_bytes() const { return pages_.resident_bytes() + outside_bytes(); }

  PagePool& pages_;
  const MemoryPlan plan_;
  const std::uint64_t roomy_bytes_;
  /// The most that `malloc_bytes()` has been since the allocator last gave memory back.
  std::atomic<std::uint64_t> malloc_peak_{0};
  alignas(kCacheLineBytes) std::array<std::atomic<std::uint64_t>, 3> charged_{};
  std::atomic<std::uint64_t> shortages_{0};
  std::mutex freeing_mutex_;
  std::mutex line_mutex_;  // Taken first.
  std::list<const Turn*> line_;
};

/// Makes the allocator behave as the budget assumes. It affects the whole process.
void tune_allocator();

}  // namespace farheap::server
