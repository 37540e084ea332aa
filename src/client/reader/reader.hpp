// The datagram reads of one heap: which copy each goes to, and where it goes if that one is slow.
//
// Every call is thread-safe. Reads move only while some thread polls.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "client/read_routes.hpp"
#include "client/reader/copies.hpp"
#include "client/reader/direct_link.hpp"
#include "client/reader/kept_lanes.hpp"
#include "client/reader/lane.hpp"
#include "client/reader/lane_choice.hpp"
#include "client/reader/link.hpp"

namespace farheap::client {

class Reader final : private LinkOwner {
 public:
  /// Far longer than a busy host keeps a thread from running.
  static constexpr Duration kStoppedTime = std::chrono::milliseconds(100);

  /// A read that is lost is repeated well within `timeout`.
  explicit Reader(ReadSink& sink, Duration timeout = Duration::max());

  /// The first call comes before any read.
  void set_routes(const ReadRoutes& routes);

  /// The lane for the reads that this thread is about to queue, if it does not take turns.
  LaneIndex choose_lane(std::uint32_t thread_number, Pace pace, Instant now) {
    return lane_choice_.choose(thread_number, pace.gather_time != Duration::zero(), now);
  }
  /// The same for one that does, given the keeper of the read's partition.
  LaneIndex choose_kept_lane(std::uint32_t thread_number, std::uint32_t keeper) const {
    return kept_.choose(kept_lane_of(thread_number), kept_lane_of(keeper));
  }
  /// Takes over one reference to the read. It leaves with its lane's next `send_ready` or `poll`.
  void enqueue(Read& read) { enqueue(std::array{&read}); }
  /// The same for reads that one thread has started together.
  void enqueue(std::span<Read* const> reads);
  /// A hint that this thread is about to queue a read with this hash.
  void expect(std::uint64_t hash, std::uint32_t thread_number, LaneIndex lane) const;
  /// Call it before each miss or batch of them. A heap that seldom misses has left the CPU's
  /// caches, and has nothing to gather. Returns whether it is such a heap, whose state is then on
  /// its way.
  bool note_miss(std::uint64_t hash, Instant now);
  /// Reads that gather are left to the next poll.
  void send_ready(Instant now, Pace pace = {}, LaneIndex lane = kCommonLane);
  /// A stage of a thread's turn: serves its own lane, and now and then any that is deserted.
  Polled exchange(std::uint32_t thread_number, Instant now, Pace pace);
  /// For such a thread, before it sleeps: until its next turn, others serve its lane.
  void leave_lane(std::uint32_t thread_number, Instant now) {
    kept_.leave(kept_lane_of(thread_number), now);
  }
  /// Moves one lane's reads along, unless its keeper is doing so.
  Polled poll_lane(LaneIndex lane, Instant now, Pace pace);
  /// The same for every lane. This and the next two return whether any reply came.
  bool poll(Instant now, Pace pace = {});
  /// These two are for the background thread. `Lane` and `KeptLanes` explain them.
  bool poll_quiet_links(Instant since);
  bool relieve(Instant now) { return kept_.relieve(now); }
  /// Whether a thread seems to have stopped where this lane's reads cannot get past it.
  bool is_held_up(LaneIndex lane, Instant now);
  /// The same for any lane, and for `kStoppedTime` or more. It is for reads that old, which may
  /// have been moved out of their own lane.
  bool has_stopped_thread(Instant now);
  bool seldom_misses() const { return seldom_misses_.load(std::memory_order_relaxed); }
  bool has_work() const;

  /// For `DirectReader`: a link for one thread's use alone, or null if no socket can be spared.
  /// Half of the sockets are kept for those who say that they will use theirs much.
  DirectLink* try_lend(Copy& copy, std::uint32_t worker, bool will_use_much);
  /// It must have no reads.
  void take_back(DirectLink& link, Copy& copy, std::uint32_t worker);
  Pair& pair_of(std::uint64_t hash) const {
    const auto shard = protocol::shard_of(hash, static_cast<std::uint32_t>(shards_.size()));
    return *shards_[shard].load(std::memory_order_acquire);
  }
  /// Whether the routes have let reads of this hash go to the server, without a break since then.
  bool has_named_since(protocol::ServerId server, std::uint64_t hash, Instant since) const;
  void reroute(Read& read, const Link* avoid) override;

  Duration round_trip() const override;
  LinkStats stats() const;

 private:
  Instant all_silent_since(const Read& read, const Link& link) const override;
  Duration longest_wait() const override { return longest_wait_; }
  Link* usual_link(const Read& read) const;
  Link* choose(const Read& read, const Link* avoid);
  Link* link_to(Copy& copy, std::size_t channel, LaneIndex lane, Instant now);
  static Link* link_in_use(const Copy& copy, LaneIndex lane, Instant now);
  Lane& links_of(LaneIndex lane) { return is_kept(lane) ? kept_.links_of(lane) : lanes_[lane]; }
  void prefetch_state(Pair& pair, Instant now);
  std::array<Copy*, 2> in_order(Pair& pair, LaneIndex lane, Instant now);
  Condition condition_of(Link* link, Instant now) const;
  Link* other_worker(Copy& copy, const Link* avoid);
  Link* open_link(Copy& copy, std::size_t channel);
  Link* choose_private(const Read& read);
  Link* open_private_link(Copy& copy, LaneIndex lane);
  bool has_spilled(LaneIndex lane, Instant now);

  ReadSink& sink_;
  const Duration longest_wait_;
  const std::uint64_t steering_salt_;
  std::vector<std::atomic<Pair*>> shards_;
  /// When they last changed, or `Instant::max()` while they do.
  std::atomic<Instant> routed_at_{Instant::max()};
  /// One server has every preferred copy, so it alone can follow any pointer.
  std::atomic<bool> is_narrow_{false};
  std::atomic<bool> may_open_private_links_{true};
  std::atomic<bool> seldom_misses_{false};
  std::array<Lane, kFirstKeptLane> lanes_;
  /// When one of each other lane's reads last went to a common link. It is
  /// `Instant::max()` until a poll dates it.
  std::array<std::atomic<Instant>, kLanes> spilled_at_{};
  alignas(kCacheLineBytes) std::atomic<Instant> missed_at_{};
  LaneChoice lane_choice_;
  KeptLanes kept_;

  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<Copy>> copies_;
  std::map<std::pair<std::array<Copy*, 2>, bool>, Pair> pairs_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<std::unique_ptr<DirectLink>> direct_links_;
  /// These two count the open ones.
  std::size_t private_links_ = 0;
  std::size_t open_direct_links_ = 0;
};

}  // namespace farheap::client
