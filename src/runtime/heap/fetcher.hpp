// One heap's misses: it starts fetches, makes their answers resident, and lets callers wait for
// them.
//
// An answer is installed only if its fetch still stands in the index. A write removes it from
// there, so a slow reply can never displace a newer value, however long after that it comes. A
// waiter does the same to a fetch that a stopped thread is holding up, and starts its own.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <exception>
#include <mutex>
#include <optional>
#include <span>

#include "client/reader/reader.hpp"
#include "farheap/object_space.hpp"
#include "runtime/engine.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

class CoreHeap;
struct Counters;

class Fetcher final : private client::ReadSink, private ReplySource {
 public:
  struct Wanted {
    bool is_guess() const { return most_bytes != SIZE_MAX; }

    std::string_view key;
    std::uint64_t hash;
    /// Only a guess has a limit.
    std::size_t most_bytes = SIZE_MAX;
    /// It is admitted as the first object is, since half of a record spares no round trip.
    bool is_neighbour = false;
    /// The heap's last owner had it resident, so it skips probation. It goes for the whole call.
    bool was_hot = false;
    /// No access needs it yet.
    bool is_ahead = false;
  };

  Fetcher(CoreHeap& heap, Engine& engine);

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
  /// Indexes a new entry, and cancels any fetch of it. False if its key has an entry already or is
  /// being read on its reply, or if the space does not admit it. If it throws, it has discarded the
  /// entry.
  bool insert_over_fetch(const CoreSpace& space, Entry& entry, std::uint64_t hash);
  /// Where an object should go that is becoming resident without a fetch.
  Queue queue_for(std::uint64_t hash, Access access, std::size_t entry_bytes);

  /// Moves along the fetches that nobody seems to have waited for since then.
  bool poll_neglected(Instant now, Instant since) {
    retry_kept(now);
    return reader_.poll_quiet_links(since);
  }
  bool has_work() const { return kept_bytes_ != 0 || reader_.has_work(); }
  client::Reader& reader() { return reader_; }
  client::LinkStats stats() const {
    client::LinkStats stats = reader_.stats();
    stats.hedged_reads += restarted_;
    return stats;
  }
  void set_routes(const client::ReadRoutes& routes);
  /// On the background thread: sends no more reads. `is_drained` turns true once the session
  /// closes.
  void stop();
  bool is_drained() const { return kept_bytes_ == 0 && stream_reads_ == 0; }

 private:
  friend class OwnFetches;

  struct Failure {
    std::uint64_t serial;
    std::uint64_t hash;
    std::exception_ptr error;
  };
  struct StreamRead {
    Fetch* fetch;
    std::size_t value_bytes;
    /// Budget for the buffers that a large value passes through.
    std::shared_ptr<void> room;
  };
  struct KeptAnswer {
    std::size_t bytes() const { return sizeof(KeptAnswer) + value.size(); }

    Fetch* fetch;
    bool exists;
    std::string value;
    Instant since;
  };
  struct Arrival {
    Fetch* fetch;
    Entry* entry;
    bool exists;
    std::string_view value;
  };
  struct LanePoller final : ReplySource {
    client::Polled poll(Instant now, client::Pace pace) override {
      return fetcher->poll_lane(lane, now, pace);
    }

    Fetcher* fetcher = nullptr;
    client::LaneIndex lane = client::kCommonLane;
  };
  enum class Outcome : std::uint8_t { kNoFetchFree, kPresent, kStarted, kRestarted, kAbsent };
  struct Start {
    client::LaneIndex lane;
    Outcome outcome;
    std::uint32_t generation;
    /// The object's fetch, if one is under way.
    Fetch* fetch;
  };
  static constexpr std::size_t kStartsAtOnce = 32;
  /// A fetch with this many restarts is left to run.
  static constexpr std::uint8_t kMostRestarts = 3;

  client::Polled poll(Instant now, client::Pace pace) override {
    retry_kept(now);
    return {reader_.poll(now, pace)};
  }
  client::Polled poll_lane(client::LaneIndex lane, Instant now, client::Pace pace);
  client::LaneIndex kept_lane_for(std::uint64_t hash, std::uint32_t thread_number) const;
  client::Pace pace_at(Instant now) const;
  /// Stops at the first that finds no fetch free, and then returns false.
  bool start_and_send(CoreSpace& space, std::span<const Wanted> objects, Access access, Instant now,
                      client::Pace pace);
  void note_miss(CoreSpace& space, std::uint64_t hash, Instant now);
  /// Each start comes with its lane.
  void start_all(CoreSpace& space, std::span<const Wanted> objects, std::span<Start> starts,
                 Access access, Instant now);
  Outcome start(CoreSpace& space, const Wanted& object, Access access, client::LaneIndex lane,
                Instant now);
  static void prepare(Fetch& fetch, CoreSpace& space, const Wanted& object, client::LaneIndex lane,
                      Instant now);
  /// For a fetch that has its slot: whether the pool surely has no such object.
  bool is_ruled_out(Fetch& fetch);
  void claim_slot(CoreSpace& space, Start& start, Instant now);
  /// What the key's slot holds, or zero.
  std::uint64_t content_for(const CoreSpace& space, std::string_view key, std::uint64_t hash);
  bool is_being_read(std::uint64_t content) const;
  /// Returns once that slot's value is not being read on its reply.
  void wait_for_reader(std::uint64_t hash, std::uint64_t content, Instant latest);
  void wait_for_all(std::span<const Lookahead::Fetching> fetches, Instant deadline);
  bool is_held_up(const Fetch& fetch, Instant now);
  bool try_restart(CoreSpace& space, const Wanted& object, Access access, client::LaneIndex lane,
                   Instant now);
  void wait_for_fetch(std::uint64_t hash, std::uint64_t content, Instant now, Instant deadline,
                      FunctionRef<bool(client::LaneIndex, Instant)> restart);
  void warm(const Lookahead::Fetching& arrival) const;
  Index::Slot* find(const Index::Locked& home, const CoreSpace& space, std::string_view key);
  Allocation allocation_for(const Fetch& fetch, std::size_t value_bytes);
  void install(Fetch& fetch, Entry& entry, bool exists, std::string_view value, Instant now);
  void choose_queue(Fetch& fetch, std::size_t value_bytes);
  void make_resident(std::span<const client::Answer> answers, Instant now);
  void deliver(std::span<const Arrival> arrivals, Instant now);
  /// False if its fetch no longer stands there.
  bool try_put_in_index(const Arrival& arrival, Counters& counters);
  /// Whoever waits for it starts another.
  void withdraw(Fetch& fetch);
  void fail(Fetch& fetch, std::exception_ptr error);
  void throw_if_failed(std::uint64_t hash, std::uint64_t after_serial);

  /// For a fetch that goes on without the reader.
  static void take_over(Fetch& fetch) {
    fetch.retain();
    fetch.restarts.store(kMostRestarts, std::memory_order_relaxed);
  }
  void keep_until_room(Fetch& fetch, bool exists, std::string_view value, Instant now);
  void retry_kept(Instant now) {
    while (kept_bytes_.load(std::memory_order_relaxed) != 0 && install_kept(now)) {
    }
  }
  bool install_kept(Instant now);
  void give_up_on(const KeptAnswer& answer);

  /// Takes over a reference to the fetch.
  void turn_to_stream(Fetch& fetch, std::size_t value_bytes);
  bool may_start_sized_read() const;
  bool try_count_as_sized(StreamRead& read, std::size_t value_bytes);
  void start_sized_reads();
  void read_stream(const StreamRead& read);
  void read_mirrors(const StreamRead& read, std::exception_ptr loss);
  void on_stream_reply(StreamRead read, std::optional<std::string_view> value);
  void end_stream_read(const StreamRead& read);

  void expect(const client::Read& read) override;
  void answered(std::span<const client::Answer> answers, Instant now) override;
  void needs_stream(client::Read& read, std::size_t value_bytes) override;
  void corrupt(protocol::ServerId server, const client::Read& read) override;
  void silent(protocol::ServerId server, client::PathFault fault) override;

  CoreHeap& heap_;
  Engine& engine_;
  Store& store_;
  const FetchPool::Reserve reserve_{engine_.fetches()};
  client::Reader reader_;
  /// The last is for all the kept lanes.
  std::array<LanePoller, client::kFirstKeptLane + 1> lane_pollers_;
  std::atomic<std::uint64_t> failure_serial_{0};
  std::atomic<bool> stopped_{false};
  std::atomic<std::size_t> kept_bytes_{0};

  alignas(kCacheLineBytes) std::atomic<int> stream_reads_{0};
  std::atomic<std::uint64_t> restarted_{0};
  std::mutex mutex_;
  std::deque<Failure> recent_failures_;
  std::deque<KeptAnswer> kept_;
  /// Reads of a known size go a few at a time, which bounds their buffers.
  std::deque<StreamRead> waiting_sized_;
  std::size_t sized_bytes_in_flight_ = 0;
};

}  // namespace farheap::runtime
