// Sends one pipeline's visits to their partitions' keepers, and hears what became of them.
//
// A visit that a keeper is slow with is taken back, and sent to this pipeline itself. One that
// cannot run promptly even there is given up, for the ordinary call.
//
// A visit need not wait here for its key's earlier ones. It is sent behind the last of them, and
// the keeper keeps the order. These hold for each key's line:
// - The visits that are sent are the first ones, and are all on one ring.
// - Each of them but the first follows the one before it there.
// - When one comes back unmade, so do all after it. They wait in line, and go with it again.
// See journal/key-order.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "runtime/partitions/roster.hpp"
#include "runtime/partitions/shard_deal.hpp"
#include "runtime/pipeline/circle.hpp"
#include "runtime/pipeline/ring.hpp"
#include "runtime/pipeline/settled.hpp"

namespace farheap::runtime {

class CoreSpace;

class Dispatcher {
 public:
  Dispatcher(const CoreSpace& space, const ShardDeal& deal, const Circle::Membership& membership,
             Settled& settled);
  Dispatcher(const Dispatcher&) = delete;
  Dispatcher& operator=(const Dispatcher&) = delete;
  ~Dispatcher();

  void follow(const Roster::View& view, Instant now);
  bool has_room() const { return kept_.size() < kMostQueued; }
  /// A call of `send` must come before any other.
  void queue(std::span<detail::VisitRequest> requests);
  void send();
  /// With `gives_up_all`, it keeps only those that are running.
  void settle(Instant now, bool gives_up_all);
  /// Ends the visits of expired batches, but for those that are running.
  void withdraw_expired();
  /// Starts to load what the next `settle` will read.
  void expect_outcomes() const;
  bool is_empty() const { return awaited_ == 0 && kept_.empty(); }

  static constexpr std::size_t kMostQueued = 256;

 private:
  /// The visits that one member has been sent, and that have no outcome yet.
  struct Route : VisitRing::Sending {
    struct Sent {
      detail::VisitRequest* request = nullptr;
      VisitNumber number = 0;
    };

    Route(VisitRing& its_ring, MemberIndex member)
        : Sending(its_ring.sending), ring(its_ring), to(member) {}

    Sent& place_of(VisitNumber number) { return places[number % kVisitPlaces]; }
    /// How many visits may be sent now.
    std::size_t find_room();
    /// It does nothing to one that the keeper has claimed.
    void try_take_back(VisitNumber number);

    VisitRing& ring;
    const MemberIndex to;
    /// The last `find_room`, less the slots filled since.
    std::uint32_t room = 0;
    std::size_t open = 0;
    VisitNumber known_taken = 0;
    /// The slot that the next visit to be queued is likely to get.
    std::uint64_t next_slot = last_sent;
    /// No visit up to this one is open.
    VisitNumber closed = last_sent;
    /// What had been sent at the last check of each kind, which by the next should be taken, or
    /// done.
    VisitNumber to_be_taken = 0;
    VisitNumber to_be_done = 0;
    Instant check_done_at;
    std::array<Sent, kVisitPlaces> places{};
  };

  Route& route_to(MemberIndex to);
  /// False if the ring has no room. Otherwise the visit is sent, or waits in line.
  bool try_send(Route& route, detail::VisitRequest& request);
  /// Leaves slots blank until the next one's place is free.
  bool try_make_room(Route& route);
  bool is_on(const Route& route, const detail::PlaceInLine& place) const;
  /// Null unless it is one of this pipeline's visits on that route.
  Route::Sent* sent_on(Route& route, const detail::PlaceInLine* place) const;
  /// Queues the visit that waits in line behind this one, if it can go the same way.
  void queue_follower(const Route& route, const detail::VisitRequest& request);
  void hear_outcomes(Route& route);
  void check(Route& route, Instant now);
  /// Ends the visits up to `last`, but for those that are running.
  void take_back(Route& route, VisitNumber last, bool tries_again);
  void end_by_receipt(Route& route, Route::Sent& sent, bool tries_again);
  /// False if the keeper has claimed one of them just now.
  bool try_take_back_followers(Route& route, const detail::VisitRequest& request);
  /// For one whose receipt is final.
  void end(Route& route, Route::Sent& sent, bool tries_again);

  const CoreSpace& space_;
  const ShardDeal& deal_;
  Circle& circle_;
  const MemberIndex own_;
  Settled& settled_;
  Shares shares_;
  /// By share.
  std::array<Route*, kMostPartitions> route_of_{};
  std::uint32_t view_revision_ = 0;
  Instant follow_at_;
  Instant check_at_;
  /// These three have a bit for each member. A deaf one has left a visit untaken for a while.
  std::uint64_t keepers_ = 0;
  std::uint64_t deaf_ = 0;
  std::uint64_t awaited_ = 0;
  /// Each is for the member that it names. `send` empties it.
  std::vector<detail::VisitRequest*> queued_;
  /// These are for this pipeline itself, and wait for room.
  std::vector<detail::VisitRequest*> kept_;
  std::array<std::unique_ptr<Route>, Circle::kMostMembers> routes_;
};

}  // namespace farheap::runtime
