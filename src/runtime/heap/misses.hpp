// How a heap's callers ask for fetches and wait for them: on which lane, at what pace, and what
// they do meanwhile. Every call is thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "runtime/heap/fetcher.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

class Misses final : private ReplySource {
 public:
  using Wanted = Fetcher::Wanted;

  Misses(CoreHeap& heap, Engine& engine, Fetcher& fetcher);

  /// A hint that `prefetch` is about to be given this object.
  void expect_start(std::uint64_t hash) const;
  /// Skips what it cannot start at once.
  void prefetch(CoreSpace& space, std::span<const Wanted> objects, Access access);
  /// For a thread that takes turns: starts each object's fetch, or joins the one under way. They
  /// leave with one of its next exchanges on `lane`. An object's watch changes when it is worth
  /// looking for it again, and is empty if that is so now or no fetch is free.
  void start_in_turn(CoreSpace& space, std::span<const Wanted> objects, const Turn& turn,
                     client::LaneIndex lane, std::span<Watch> watches);
  /// A stage of a turn: takes in this thread's replies, and sends its reads if those have
  /// gathered for long enough. True if a reply came.
  bool exchange(const Turn& turn, client::LaneIndex lane, Duration gather_time);
  /// Returns when it is worth looking for the object again, or throws why it cannot be had.
  /// `patience` starts empty, and lasts for one access.
  void await(CoreSpace& space, std::string_view key, std::uint64_t hash, Access access,
             std::optional<Patience>& patience, Instant latest = Instant::max());
  /// Waits a little for what the caller's last prefetch started, and loads it into this core's
  /// cache.
  void await_prefetched();
  /// Returns once the object is not being read on its reply.
  void await_reader(const CoreSpace& space, std::string_view key, std::uint64_t hash);

 private:
  using Outcome = Fetcher::Outcome;
  using Start = Fetcher::Start;
  struct LanePoller final : ReplySource {
    client::Polled poll(Instant now, client::Pace pace) override {
      return misses->poll_lane(lane, now, pace);
    }

    Misses* misses = nullptr;
    client::LaneIndex lane = client::kCommonLane;
  };

  client::Polled poll(Instant now, client::Pace pace) override {
    fetcher_.retry_kept(now);
    return {reader_.poll(now, pace)};
  }
  client::Polled poll_lane(client::LaneIndex lane, Instant now, client::Pace pace);
  client::LaneIndex kept_lane_for(std::uint64_t hash, std::uint32_t thread_number) const;
  client::Pace pace_at(Instant now) const;
  /// Stops at the first that finds no fetch free, and then returns false.
  bool start_and_send(CoreSpace& space, std::span<const Wanted> objects, Access access, Instant now,
                      client::Pace pace);
  void note_miss(CoreSpace& space, std::uint64_t hash, Instant now);
  /// Returns once that slot's value is not being read on its reply.
  void wait_for_reader(std::uint64_t hash, std::uint64_t content, Instant latest);
  bool try_restart(CoreSpace& space, const Wanted& object, Access access, client::LaneIndex lane,
                   Instant now);
  void wait_for_fetch(std::uint64_t hash, std::uint64_t content, Instant now, Instant deadline,
                      FunctionRef<bool(client::LaneIndex, Instant)> restart);
  void wait_for_all(std::span<const Lookahead::Fetching> fetches, Instant deadline);
  void warm(const Lookahead::Fetching& arrival) const;

  CoreHeap& heap_;
  Engine& engine_;
  Store& store_;
  Fetcher& fetcher_;
  client::Reader& reader_;
  /// The last is for all the kept lanes.
  std::array<LanePoller, client::kFirstKeptLane + 1> lane_pollers_;
};

}  // namespace farheap::runtime
