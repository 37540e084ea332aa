// Which threads are serving a runtime's partitions, and which of them keeps each.
//
// A thread takes a seat and writes its pulse there. Each works the keepers out from the pulses in
// the same way, so nothing is handed over, and a thread may stop at any instruction.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "runtime/partitions/shares.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class Roster {
 public:
  /// A thread that has been silent for this long is late, and others go round it. A shorter time
  /// would mistake slow turns for stalls.
  static constexpr Duration kLateTime = std::chrono::microseconds(120);
  /// After this long, its partitions are dealt again.
  static constexpr Duration kGoneTime = std::chrono::milliseconds(20);
  /// Once nobody has attended for this long, turns have ceased.
  static constexpr Duration kLapseTime = std::chrono::microseconds(500);
  /// A thread is steady once it has attended for this much longer than it has been away.
  static constexpr Duration kSteadyTime = std::chrono::milliseconds(1);
  static constexpr std::uint32_t kNobody = ~std::uint32_t{0};

  /// What one thread last saw.
  struct View {
    /// By partition, its keeper's thread number, whether or not that is late.
    std::array<std::uint32_t, kMostPartitions> usual_keepers{};
    /// The same by share, with `kNobody` for one that is late.
    std::array<std::uint32_t, kMostPartitions> prompt_keepers{};
    std::array<Shares::Weight, kMostPartitions> weights{};
    std::size_t shares = 0;
    std::size_t own_share = kMostPartitions;
    PartitionSet kept = 0;
    PartitionSet stood_in_for = 0;
    /// It changes when any of the above does.
    std::uint32_t revision = 0;
    /// As `Roster::fills_cores`.
    bool fills_cores = false;
  };

  /// About one for each core, and fewer with a small budget.
  static std::size_t partitions_for(std::size_t cores, std::size_t budget_bytes);

  Roster(std::size_t partitions, std::size_t cores);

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
  /// Whether every core has a thread that takes turns, and turns are coming steadily. Any work of
  /// the background thread then takes a core from one of them.
  bool fills_cores(Instant now) const { return call_roll(now, now).fills_cores; }

 private:
  static constexpr std::size_t kSeats = 64;

  struct alignas(kCacheLineBytes) Seat {
    std::atomic<Instant> pulse{};
    std::atomic<std::uint32_t> thread_number{kNobody};
    std::atomic<bool> is_steady{false};
    std::atomic<bool> has_stepped_out{false};
    std::atomic<Shares::Weight> weight{Shares::kFullWeight};
    std::atomic<Duration> delay{};
  };
  struct Roll {
    bool deals_like(const Roll& other) const {
      return present == other.present && prompt == other.prompt && digest == other.digest &&
             fills_cores == other.fills_cores;
    }

    /// A bit for each seat whose thread is not gone, and for each whose thread is not late.
    std::uint64_t present = 0;
    std::uint64_t prompt = 0;
    /// Of their thread numbers and weights.
    std::uint64_t digest = 0;
    Duration total_delay{};
    bool fills_cores = false;
  };
  struct Attendance {
    std::uint64_t roster = 0;
    Instant looked_at;
    Instant look_at;
    /// Or `kSeats`, if all were taken.
    std::size_t seat = kSeats;
    /// The time that it has lately attended, less the time that it has been away.
    Duration steadiness{};
    /// The mean time by which its turns have put a look off. They keep a visit waiting as long.
    Duration delay{};
    Shares::Weight weight = Shares::kFullWeight;
    std::uint32_t looks = 0;
    Roll roll;
    View view;
  };

  void look(std::uint32_t thread_number, Instant now);
  std::size_t take_seat(std::uint32_t thread_number, Instant now);
  /// Threads are late if they were so at `seen_until`.
  Roll call_roll(Instant now, Instant seen_until) const;
  void deal(const Roll& roll) const;

  static inline std::atomic<std::uint64_t> last_id{0};
  static constinit thread_local Attendance attendance;

  const std::uint64_t id_ = ++last_id;
  const std::size_t partitions_;
  const int cores_;
  /// A bit for each seat that is taken.
  std::atomic<std::uint64_t> taken_{0};
  std::array<Seat, kSeats> seats_;
};

}  // namespace farheap::runtime
