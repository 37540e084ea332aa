// Which threads are serving a runtime's partitions, and which of them keeps each.
//
// A thread takes a seat and writes its pulse there. Each works the keepers out from the pulses in
// the same way, so nothing is handed over, and a thread may stop at any instruction.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class Roster {
 public:
  /// A thread that has been silent for this long is late, and others go round it. A shorter time
  /// would mistake slow turns for stalls.
  static constexpr Duration kLateTime = std::chrono::microseconds(120);
  /// After this long, its partitions are dealt again.
  static constexpr Duration kGoneTime = std::chrono::milliseconds(20);
  static constexpr std::uint32_t kNobody = ~std::uint32_t{0};

  /// What one thread last saw.
  struct View {
    /// By partition, its keeper's thread number. It is `kNobody` while the keeper is late.
    std::array<std::uint32_t, kMostPartitions> keepers{};
    /// The same, whether or not the keeper is late.
    std::array<std::uint32_t, kMostPartitions> usual_keepers{};
    PartitionSet kept = 0;
    PartitionSet stood_in_for = 0;
    /// It changes when `keepers` does.
    std::uint32_t revision = 0;
  };

  /// About one for each core, and fewer with a small budget.
  static std::size_t partitions_for(std::size_t cores, std::size_t budget_bytes);

  explicit Roster(std::size_t partitions) : partitions_(partitions) {}

  std::size_t partitions() const { return partitions_; }
  /// Shows that this thread is serving. The result is the thread's own, until it calls this again.
  const View& attend(std::uint32_t thread_number, Instant now) {
    if (attendance.roster != id_ || now >= attendance.look_at) look(thread_number, now);
    return attendance.view;
  }
  /// What this thread last saw, of any roster. It is only a hint.
  static const View& last_view() { return attendance.view; }
  /// For a thread that knows that it will be away: it is late at once.
  void step_out(Instant now);
  /// Whether any thread has attended since then. If none has, the work is the background thread's.
  bool is_attended_since(Instant since) const;

 private:
  static constexpr std::size_t kSeats = 64;

  struct alignas(kCacheLineBytes) Seat {
    std::atomic<Instant> pulse{};
    std::atomic<std::uint32_t> thread_number{kNobody};
  };
  struct Attendance {
    std::uint64_t roster = 0;
    Instant look_at;
    /// Or `kSeats`, if all were taken.
    std::size_t seat = kSeats;
    View view;
  };

  void look(std::uint32_t thread_number, Instant now);
  std::size_t take_seat(std::uint32_t thread_number, Instant now);
  void deal(std::uint64_t present, std::uint64_t prompt) const;

  static inline std::atomic<std::uint64_t> last_id{0};
  static constinit thread_local Attendance attendance;

  const std::uint64_t id_ = ++last_id;
  const std::size_t partitions_;
  /// A bit for each seat that is taken.
  std::atomic<std::uint64_t> taken_{0};
  std::array<Seat, kSeats> seats_;
};

}  // namespace farheap::runtime
