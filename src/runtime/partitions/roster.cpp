#include "runtime/partitions/roster.hpp"

#include <algorithm>
#include <bit>

#include "base/bits.hpp"
#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// A look takes a cache line from every other thread.
constexpr Duration kRosterLookPeriod = std::chrono::microseconds(16);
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

void Roster::look(std::uint32_t thread_number, Instant now) {
  attendance.seat = take_seat(thread_number, now);
  attendance.roster = id_;
  attendance.look_at = now + kRosterLookPeriod;
  std::uint64_t present = 0;
  std::uint64_t prompt = 0;
  for_each_bit(taken_.load(std::memory_order_relaxed), [&](std::size_t seat) {
    const Duration silence = now - seats_[seat].pulse.load(std::memory_order_relaxed);
    if (silence >= kGoneTime) return void(taken_ &= ~only_bit(seat));
    present |= only_bit(seat);
    prompt |= silence < kLateTime ? only_bit(seat) : 0;
  });
  deal(present, prompt);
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
  return own;
}

// A keeper's partitions are neighbours, so that they lead to few servers.
void Roster::deal(std::uint64_t present, std::uint64_t prompt) const {
  const auto keepers = static_cast<std::size_t>(std::popcount(present));
  View& view = attendance.view;
  view.kept = view.stood_in_for = 0;
  for (std::size_t partition = 0; partition < partitions_; ++partition) {
    std::uint32_t keeper = kNobody;
    const std::size_t seat = prompt != 0 ? nth_seat(present, partition * keepers / partitions_) : 0;
    view.usual_keepers[partition] = seats_[seat].thread_number.load(std::memory_order_relaxed);
    if ((prompt & only_bit(seat)) != 0) {
      keeper = view.usual_keepers[partition];
      if (seat == attendance.seat) view.kept |= only_partition(partition);
    } else if (prompt == 0 || nth_seat(prompt, partition) == attendance.seat) {
      view.stood_in_for |= only_partition(partition);
    }
    if (view.keepers[partition] != keeper) ++view.revision;
    view.keepers[partition] = keeper;
  }
}

void Roster::step_out(Instant now) {
  if (attendance.roster != id_ || attendance.seat == kSeats) return;
  seats_[attendance.seat].pulse.store(now - kLateTime, std::memory_order_relaxed);
  attendance.look_at = now;
}

bool Roster::is_attended_since(Instant since) const {
  bool is_attended = false;
  for_each_bit(taken_.load(std::memory_order_relaxed), [&](std::size_t seat) {
    is_attended = is_attended || seats_[seat].pulse.load(std::memory_order_relaxed) > since;
  });
  return is_attended;
}

}  // namespace farheap::runtime
