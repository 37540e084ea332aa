// The lanes of the threads that take turns, and who serves one whose keeper is away.
//
// A keeper's lane carries the reads of its partitions, so they fill one request, and the socket,
// the cipher and the fetched objects stay in one cache. One thread at a time serves a lane, and no
// other waits for it. Everything else here is a hint, so races are harmless.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/bits.hpp"
#include "client/reader/busy_cores.hpp"
#include "client/reader/dated_lock.hpp"
#include "client/reader/lane.hpp"

namespace farheap::client {

class KeptLanes {
 public:
  /// With fewer, a lone thread does better to keep them.
  static constexpr int kLinksWorthRelieving = 3;

  Lane& links_of(LaneIndex lane) { return at(lane).links; }
  /// Call it before a read is queued there.
  void note_use(LaneIndex lane) {
    if ((used_.load(kHint) & only_bit(lane)) == 0) [[unlikely]]
      used_ |= only_bit(lane);
  }
  /// `wanted`, unless it was held up or long unused when the keeper of `own` last looked. Then it
  /// is the next one that was not, so that all threads' reads still share requests.
  LaneIndex choose(LaneIndex own, LaneIndex wanted) const {
    const std::uint64_t usable = at(own).usable.load(kHint);
    if (usable == 0) return own;
    const std::uint64_t onward = usable & ~(only_bit(wanted) - 1);
    return static_cast<LaneIndex>(std::countr_zero(onward != 0 ? onward : usable));
  }

  /// For a lane's keeper, in each of its turns.
  Polled serve_own(LaneIndex own, Instant now, Pace pace);
  /// Until its keeper's next turn, others serve it, and give it no more of their reads.
  void leave(LaneIndex own, Instant now);
  /// Whether that keeper should now call `look_round`.
  bool is_due_to_look(LaneIndex own, Instant now, Pace pace) const;
  /// Notes which other lanes can take reads, and serves the deserted ones. This and the next two
  /// return whether any reply came.
  bool look_round(LaneIndex own, Instant now, Pace pace);
  /// For any thread: serves the lanes whose keepers are away.
  bool serve_deserted(Instant now, Pace pace);
  /// For the background thread: serves in place of a lone busy thread, if there is one.
  bool relieve(Instant now);

  bool has_work() const;
  bool is_held_up(LaneIndex lane, Instant now) const { return at(lane).serving.is_stuck(now); }
  Duration shortest_round_trip() const;

 private:
  struct Kept {
    /// Other keepers read this line.
    alignas(kCacheLineBytes) std::atomic<Instant> pulse{};
    /// Whether the keeper found it held up then.
    std::atomic<bool> was_held_up{false};
    alignas(kCacheLineBytes) Lane links;
    std::atomic<Instant> relieved_at{};

    alignas(kCacheLineBytes) DatedLock serving;
    alignas(kCacheLineBytes) std::atomic<Instant> last_turn{};
    std::atomic<Instant> pulsed_at{};
    std::atomic<Duration> idle_since_send{};
    std::atomic<Instant> looked_at{};
    /// What that look found: a bit for each lane that can take reads, and whether one needs help.
    std::atomic<std::uint64_t> usable{0};
    std::atomic<bool> stands_in{false};
  };

  static constexpr std::memory_order kHint = std::memory_order_relaxed;

  Kept& at(std::size_t lane) { return lanes_[lane - kFirstKeptLane]; }
  const Kept& at(std::size_t lane) const { return lanes_[lane - kFirstKeptLane]; }
  static Polled serve_in_turn(Kept& lane, Instant now, Pace pace);
  void pulse(LaneIndex own, Instant now, bool is_busy);
  static Polled try_serve(Kept& lane, Instant now, Pace pace);

  std::atomic<std::uint64_t> used_{0};
  BusyCores busy_cores_;
  std::array<Kept, kLanes - kFirstKeptLane> lanes_;
};

}  // namespace farheap::client
