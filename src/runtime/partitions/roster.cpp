#include "runtime/partitions/roster.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bits.hpp"
#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// A look takes a cache line from every other thread.
constexpr Duration kRosterLookPeriod = std::chrono::microseconds(32);
// A thread that has not looked for longer has been stopped, and a timer tick or the host stops all
// of them at once. So the rest of that time does not count against the others.
constexpr Duration kLongestWitnessedGap = kRosterLookPeriod * 3 / 2;
// A steady thread stays so through a stall of nearly this length.
constexpr Duration kMostSteadiness = std::chrono::milliseconds(10);
constexpr int kLooksPerWeighing = 128;
constexpr std::size_t kLeastPartitionBytes = 16 * kMiB;

// It counts round and round.
std::size_t nth_seat(std::uint64_t seats, std::size_t n) {
  for (n %= static_cast<std::size_t>(std::popcount(seats)); n != 0; --n) seats &= seats - 1;
  return static_cast<std::size_t>(std::countr_zero(seats));
}

}  // namespace

constinit thread_local Roster::Attendance Roster::attendance{};

std::size_t Roster::partitions_for(std::size_t cores, std::size_t budget_bytes) {
  return std::clamp<std::size_t>(std::min(cores, budget_bytes / kLeastPartitionBytes), 1,
                                 kMostPartitions);
}

Roster::Roster(std::size_t partitions, std::size_t cores)
    : partitions_(partitions), cores_(static_cast<int>(std::min(cores, kSeats))) {}

void Roster::look(std::uint32_t thread_number, Instant now) {
  const std::uint64_t taken = taken_.load(std::memory_order_relaxed);
  for_each_bit(taken, [this](std::size_t seat) { prefetch_for_read(&seats_[seat]); });
  const Instant last_look = std::exchange(attendance.looked_at, now);
  attendance.look_at = now + kRosterLookPeriod;
  const Duration gap = now - last_look;
  attendance.steadiness = std::clamp(attendance.steadiness + (gap < kLapseTime ? gap : -gap),
                                     Duration::zero(), kMostSteadiness);
  const Duration delay =
      std::clamp(gap - kRosterLookPeriod, Duration::zero(), kLongestWitnessedGap);
  attendance.delay += (delay - attendance.delay) / kLooksPerWeighing;
  const std::size_t seat = take_seat(thread_number, now);
  const Roll roll = call_roll(
      now, attendance.roster == id_ ? std::min(now, last_look + kLongestWitnessedGap) : now);
  if (const std::uint64_t gone = taken & ~roll.present; gone != 0) taken_ &= ~gone;
  if (++attendance.looks % kLooksPerWeighing == 0 && roll.present != 0) {
    const int keepers = std::popcount(roll.present);
    attendance.weight = Shares::next_weight(attendance.weight, attendance.delay,
                                            roll.total_delay / keepers, keepers);
  }
  if (attendance.roster == id_ && attendance.seat == seat && attendance.roll.deals_like(roll))
    return;
  attendance.roster = id_;
  attendance.seat = seat;
  attendance.roll = roll;
  deal(roll);
}

Roster::Roll Roster::call_roll(Instant now, Instant seen_until) const {
  Roll roll;
  bool has_steady = false;
  for_each_bit(taken_.load(std::memory_order_relaxed), [&](std::size_t index) {
    const Seat& seat = seats_[index];
    const Instant pulse = seat.pulse.load(std::memory_order_relaxed);
    if (now - pulse >= kGoneTime) return;
    roll.present |= only_bit(index);
    constexpr std::uint64_t kMixer = 1'000'003;
    roll.digest = (roll.digest * kMixer) + seat.thread_number.load(std::memory_order_relaxed);
    roll.digest = (roll.digest * kMixer) + seat.weight.load(std::memory_order_relaxed);
    roll.total_delay += seat.delay.load(std::memory_order_relaxed);
    if (seen_until - pulse < kLateTime && !seat.has_stepped_out.load(std::memory_order_relaxed))
      roll.prompt |= only_bit(index);
    has_steady |= now - pulse < kLapseTime && seat.is_steady.load(std::memory_order_relaxed);
  });
  roll.fills_cores = has_steady && std::popcount(roll.present) >= cores_;
  return roll;
}

// A seat that is taken from a thread just as it returns is only taken again at its next look.
std::size_t Roster::take_seat(std::uint32_t thread_number, Instant now) {
  std::uint64_t taken = taken_.load(std::memory_order_relaxed);
  std::size_t own = kSeats;
  for_each_bit(taken, [&](std::size_t seat) {
    if (seats_[seat].thread_number.load(std::memory_order_relaxed) == thread_number) own = seat;
  });
  while (own == kSeats) {
    const auto free = static_cast<std::size_t>(std::countr_one(taken));
    if (free == kSeats) return kSeats;
    seats_[free].pulse.store(now, std::memory_order_relaxed);
    if (!taken_.compare_exchange_weak(taken, taken | only_bit(free))) continue;
    seats_[own = free].thread_number.store(thread_number, std::memory_order_relaxed);
  }
  seats_[own].pulse.store(now, std::memory_order_relaxed);
  seats_[own].is_steady.store(attendance.steadiness >= kSteadyTime, std::memory_order_relaxed);
  seats_[own].has_stepped_out.store(false, std::memory_order_relaxed);
  seats_[own].weight.store(attendance.weight, std::memory_order_relaxed);
  seats_[own].delay.store(attendance.delay, std::memory_order_relaxed);
  return own;
}

// A keeper's partitions are neighbours, so that they lead to few servers.
void Roster::deal(const Roll& roll) const {
  const auto threads = static_cast<std::size_t>(std::max(std::popcount(roll.present), 1));
  View& view = attendance.view;
  view = {.shares = std::min(partitions_, threads),
          .revision = view.revision + 1,
          .fills_cores = roll.fills_cores};
  for (std::size_t partition = 0; partition < partitions_; ++partition) {
    const std::size_t share = ((2 * partition) + 1) * view.shares / (2 * partitions_);
    const std::size_t seat =
        roll.present != 0 ? nth_seat(roll.present, share * threads / view.shares) : 0;
    const bool is_late = (roll.prompt & only_bit(seat)) == 0;
    view.usual_keepers[partition] = seats_[seat].thread_number.load(std::memory_order_relaxed);
    view.prompt_keepers[share] = is_late ? kNobody : view.usual_keepers[partition];
    view.weights[share] = seats_[seat].weight.load(std::memory_order_relaxed);
    if (is_late) {
      if (roll.prompt == 0 || nth_seat(roll.prompt, partition) == attendance.seat)
        view.stood_in_for |= only_bit(partition);
    } else if (seat == attendance.seat) {
      view.kept |= only_bit(partition);
      view.own_share = share;
    }
  }
}

void Roster::step_out(Instant now) {
  if (attendance.roster != id_ || attendance.seat == kSeats) return;
  seats_[attendance.seat].has_stepped_out.store(true, std::memory_order_relaxed);
  attendance.look_at = now;
}

}  // namespace farheap::runtime
