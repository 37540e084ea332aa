// The datagram reads of one heap: which copy each goes to, and where it goes if that one is slow.
//
// Every call is thread-safe. Reads move only while some thread polls.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "client/read_routes.hpp"
#include "client/reader/busy_cores.hpp"
#include "client/reader/link.hpp"

namespace farheap::client {

class Reader final : private LinkOwner {
 public:
  explicit Reader(ReadSink& sink);

  /// The first call comes before any read.
  void set_routes(const ReadRoutes& routes);

  /// Takes over one reference to the read. It leaves with the next `send_ready` or `poll`.
  void enqueue(Read& read) { reroute(read, nullptr); }
  /// A hint that a read with this hash is about to be queued.
  void expect(std::uint64_t hash, std::uint32_t lane) const;
  void send_ready(Instant now, Pace pace = {});
  /// True if any reply came.
  bool poll(Instant now, Pace pace = {});
  /// For the background thread: polls in place of a lone busy thread, if there is one.
  bool stand_in(Instant now);
  bool has_work() const;

  Duration round_trip() const;
  LinkStats stats() const;

 private:
  /// One connection's channels. Threads may still hold one that the routes have dropped, so it is
  /// kept, without its sockets, for the life of the reader.
  struct Copy {
    explicit Copy(const ReadServer& from) : server(from), links(from.channels.size()) {}

    ReadServer server;
    std::vector<std::atomic<Link*>> links;  // Each is made when it is first needed.
    bool dropped = false;
  };
  /// The copies of some shards, the preferred first. Either may be null. It is kept as they are.
  struct Pair {
    explicit Pair(std::array<Copy*, 2> both) : copies(both) {}

    const std::array<Copy*, 2> copies;
    Steering steering;
  };

  /// The core of each link that is in use.
  using Attendants = absl::InlinedVector<int, 16>;

  void reroute(Read& read, const Link* avoid) override;
  Instant all_silent_since(const Read& read, const Link& link) const override;
  Link* choose(const Read& read, const Link* avoid);
  Pair& pair_for(std::array<Copy*, 2> copies);
  Pair& pair_of(std::uint64_t hash) const;
  bool is_steered_to_second(Pair& pair, Instant now);
  Condition condition_of(const Copy& copy, Instant now) const;
  Link* other_worker(Copy& copy, const Link* avoid);
  Link* open_link(Copy& copy, std::size_t channel);
  Attendants attendants() const;
  void relieve_busiest(int core, Instant now, Pace pace);
  Pace for_core(int core, Pace pace) const;
  void unlist(const Link& link);

  ReadSink& sink_;
  const std::uint64_t steering_salt_;
  std::vector<std::atomic<Pair*>> shards_;
  std::atomic<Link*> open_links_{nullptr};
  BusyCores busy_cores_;

  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<Copy>> copies_;
  std::map<std::array<Copy*, 2>, Pair> pairs_;
  std::vector<std::unique_ptr<Link>> links_;
};

}  // namespace farheap::client
