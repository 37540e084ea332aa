// The servers that a reader knows, and the one choice between a shard's two.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/clock.hpp"
#include "base/prefetch_list.hpp"
#include "client/read_routes.hpp"
#include "client/reader/read.hpp"
#include "client/reader/steering.hpp"

namespace farheap::client {

class DirectLink;
class Link;

/// One connection's channels. Threads may still hold one that the routes have dropped, so it is
/// kept, without its sockets, for the life of the reader.
struct Copy {
  explicit Copy(const ReadServer& from) : server(from), links(from.channels.size()) {}
  /// The lane's link to the first worker, if it has one yet.
  Link* first_link(LaneIndex lane) const {
    return (lane == kCommonLane ? links.front() : private_links[lane])
        .load(std::memory_order_acquire);
  }

  ReadServer server;
  std::vector<std::atomic<Link*>> links;  // Each is made when it is first needed.
  /// By lane. They lead to the first worker.
  std::array<std::atomic<Link*>, kLanes> private_links{};
  /// By worker, those that no thread has borrowed.
  std::vector<std::vector<DirectLink*>> direct_links{links.size()};
  std::atomic<bool> dropped{false};
};

/// The copies of some shards, the preferred first. Either may be null. It is kept as they are.
struct Pair {
  Pair(std::array<Copy*, 2> both, bool is_either_good)
      : copies(both), other_choice(is_either_good ? both[1]->server.id : 0) {}

  /// Every read's server is chosen here. The last is asked only if the first is in trouble.
  std::array<Copy*, 2> in_order(bool wants_other_choice) const {
    return wants_other_choice && other_choice != 0 ? std::array{copies[1], copies[0]} : copies;
  }
  bool second_may_be_on_flash() const { return copies[1] != nullptr && other_choice == 0; }

  const std::array<Copy*, 2> copies;
  /// The second copy's server, or zero: see `may_ask_either`.
  const protocol::ServerId other_choice;
  std::atomic<Instant> listed_at{};
  /// Kept lanes share the common lane's.
  std::array<Steering, kFirstKeptLane> steering;
  PrefetchList state;
};

}  // namespace farheap::client
