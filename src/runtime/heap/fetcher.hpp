// One heap's fetches: it starts them, and makes their answers resident. `Misses` waits for them.
//
// An answer is installed only if `is_fresh` says so, which takes a fetch that still stands in the
// index. A write removes it from there, so a slow reply can never displace a newer value, however
// long after that it comes. A waiter does the same to a fetch that a stopped thread is holding up,
// and starts its own. A fetch that is ruled out is never sent, since the pool may lack a drop.
#pragma once

#include <atomic>
#include <deque>
#include <exception>
#include <mutex>
#include <optional>
#include <span>

#include "client/reader/reader.hpp"
#include "farheap/object_space.hpp"
#include "runtime/engine.hpp"
#include "runtime/heap/pointer_follower.hpp"

namespace farheap::runtime {

class CoreHeap;
struct Counters;

class Fetcher final : private client::ReadSink {
 public:
  struct Wanted {
    bool is_guess() const { return most_bytes != SIZE_MAX; }
    bool is_used_soon() const { return is_neighbour || !(is_guess() || was_hot); }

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
  enum class Outcome : std::uint8_t { kNoFetchFree, kPresent, kStarted, kRestarted, kAbsent };
  struct Start {
    client::LaneIndex lane;
    Outcome outcome;
    std::uint32_t generation;
    /// The object's fetch, if one is under way.
    Fetch* fetch;
  };
  static constexpr std::size_t kStartsAtOnce = 32;

  Fetcher(CoreHeap& heap, Engine& engine);

  /// Starts each object's fetch, or finds what is in its slot. Each start comes with its lane,
  /// where its read is left queued. There may be `kStartsAtOnce` of them.
  void start_all(CoreSpace& space, std::span<const Wanted> objects, std::span<Start> starts,
                 Access access, Instant now);
  Outcome start(CoreSpace& space, const Wanted& object, Access access, client::LaneIndex lane,
                Instant now);
  /// What the key's slot holds, or zero.
  std::uint64_t content_for(const CoreSpace& space, std::string_view key, std::uint64_t hash);
  bool is_being_read(std::uint64_t content) const;
  /// How many fetches have failed.
  std::uint64_t failures() const { return failure_serial_.load(); }
  /// Throws why one with this hash has, since the count was as given.
  void throw_if_failed(std::uint64_t hash, std::uint64_t after_serial);
  /// Indexes a new entry, and cancels any fetch of it. False if its key has an entry already or is
  /// being read on its reply, or if the space does not admit it. If it throws, it has discarded the
  /// entry.
  bool insert_over_fetch(const CoreSpace& space, Entry& entry, std::uint64_t hash);
  /// Where an object should go that is becoming resident without a fetch.
  Queue queue_for(std::uint64_t hash, Access access, std::size_t entry_bytes);

  /// For whoever polls the reader: makes entries of answers that had found no room.
  void retry_kept(Instant now) {
    while (kept_bytes_.load(std::memory_order_relaxed) != 0 && install_kept(now)) {
    }
  }
  /// Moves along the fetches that nobody seems to have waited for since then.
  bool poll_neglected(Instant now, Instant since) {
    retry_kept(now);
    return reader_.poll_quiet_links(since);
  }
  bool has_work() const { return kept_bytes_ != 0 || reader_.has_work(); }
  client::Reader& reader() { return reader_; }
  PointerFollower& follower() { return follower_; }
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

  /// How a fetch is to travel.
  struct Way {
    Hold hold;
    client::LaneIndex lane;
    std::uint32_t thread_number;
    Access access;
  };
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
  /// In place of the count of restarts, for a fetch that no stopped reader can hold up.
  static constexpr std::uint8_t kLeftToRun = UINT8_MAX;

  static void prepare(Fetch& fetch, CoreSpace& space, const Wanted& object, const Way& way,
                      Instant now);
  /// For a fetch that has its slot: whether there is surely no such object.
  bool is_ruled_out(Fetch& fetch);
  void claim_slot(CoreSpace& space, Start& start, Instant now);
  bool is_held_up(const Fetch& fetch, Instant now);
  Index::Slot* find(const Index::Locked& home, const CoreSpace& space, std::string_view key);
  Allocation allocation_for(const Fetch& fetch, std::size_t value_bytes);
  void install(Fetch& fetch, Entry& entry, bool exists, std::string_view value, Instant now);
  void choose_queue(Fetch& fetch, std::size_t value_bytes);
  void make_resident(std::span<const client::Answer> answers, Instant now);
  void deliver(std::span<const Arrival> arrivals, Instant now);
  /// False if the answer is no longer fresh.
  bool try_put_in_index(const Arrival& arrival, Counters& counters, Instant now);
  /// Whoever waits for it starts another.
  void withdraw(Fetch& fetch);
  void fail(Fetch& fetch, std::exception_ptr error);

  /// For a fetch that goes on without the reader.
  static void take_over(Fetch& fetch) {
    fetch.retain();
    fetch.restarts.store(kLeftToRun, std::memory_order_relaxed);
  }
  void keep_until_room(Fetch& fetch, bool exists, std::string_view value, Instant now);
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
  protocol::FollowPlan follow_plan() const override { return follower_.plan(); }
  void followed(std::span<const client::Followed> objects, protocol::ServerId server,
                Instant now) override {
    follower_.take(objects, server, now);
  }

  CoreHeap& heap_;
  Engine& engine_;
  Store& store_;
  const FetchPool::Reserve reserve_{engine_.fetches()};
  client::Reader reader_;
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

  PointerFollower follower_{reader_};
};

}  // namespace farheap::runtime
