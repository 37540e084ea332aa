// Has servers follow the pointers in a heap's objects, and makes what they reach resident.
//
// Such an object is only a prefetch. No fetch has held its slot, so no write could cancel it. It
// becomes resident only if a plain read, begun with the read that led to it, would have given these
// bytes and they are still the latest. `try_index` checks all of that, with the slot locked:
//
//  1. `is_fresh` holds. A resident object, an erasure or a fetch always wins.
//  2. The routes have named the server for the object's own shard all that time. A server that has
//     been dropped from a shard may not know it yet.
//  3. The container has not been closed.
//
// Any other is thrown away, and the program's own miss reads it. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "client/reader/reader.hpp"
#include "protocol/following.hpp"
#include "runtime/heap/pointer_odds.hpp"
#include "runtime/interface/departures.hpp"

namespace farheap::runtime {

class CoreSpace;
class Entry;
struct Fetch;

class PointerFollower {
 public:
  explicit PointerFollower(const client::Reader& reader) : reader_(reader) {}

  /// For the first use of one of the heap's objects since it came from the pool.
  void note_first_use(CoreSpace& objects, std::uint64_t number, std::string_view value);
  /// Whether a read that is about to start in this space should ask the server to follow.
  bool follows_in(const CoreSpace& space) const {
    return objects_.load(std::memory_order_acquire) == &space && odds_.has_rules();
  }
  /// These two are only for reads that did.
  protocol::FollowPlan plan() const;
  void take(std::span<const client::Followed> followed, protocol::ServerId server, Instant now);

 private:
  struct Guess {
    const Fetch* from;
    std::uint64_t hash;
    Entry* entry;
    bool skips_probation;
  };

  bool try_index(CoreSpace& objects, const Guess& guess, protocol::ServerId server);

  const client::Reader& reader_;
  /// It is set once, after the two below.
  std::atomic<CoreSpace*> objects_{nullptr};
  std::shared_ptr<Departures> departures_;
  protocol::PointerHeaps heaps_;
  std::atomic<bool> has_begun_{false};
  PointerOdds odds_;
};

}  // namespace farheap::runtime
