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

  void follow(const Roster::View& view, Instant now);
  bool has_room() const { return queues_[own_].size() < kMostQueued; }
  /// They leave with the next `send`.
  void queue(std::span<detail::VisitRequest> requests);
  void send();
  /// With `gives_up_all`, it keeps only those that are running.
  void settle(Instant now, bool gives_up_all);
  /// Ends the visits of expired batches, but for those that are running.
  void withdraw_expired();
  /// Starts to load what the next `settle` will read.
  void expect_outcomes() const;
  bool is_empty() const { return (awaited_ | queued_for_) == 0; }

  static constexpr std::size_t kMostQueued = 256;

 private:
  /// The visits that one member has been sent, and that have no outcome yet.
  struct Route {
    struct Sent {
      detail::VisitRequest* request = nullptr;
      VisitNumber number = 0;
    };

    Sent& place_of(VisitNumber number) { return places[number % kVisitPlaces]; }

    VisitRing& ring;
    std::size_t open = 0;
    /// No visit up to this one is open.
    VisitNumber closed = ring.last_sent;
    /// What had been sent at the last check of each kind, which by the next should be taken, or
    /// done.
    VisitNumber to_be_taken = 0;
    VisitNumber to_be_done = 0;
    Instant check_done_at;
    std::array<Sent, kVisitPlaces> places{};
  };

  Route& route_to(MemberIndex to);
  void send_to(MemberIndex to);
  /// Its place on the ring to that member, or null if it is not one of this pipeline's visits
  /// there.
  Route::Sent* sent_to(MemberIndex to, const detail::PlaceInLine* place);
  /// Queues the visit that waits in line behind this one, if it can go the same way.
  void queue_follower(MemberIndex to, detail::PlaceInLine& follower);
  void check(MemberIndex to, Instant now);
  /// Ends the visits up to `last`, but for those that are running.
  void take_back(MemberIndex to, VisitNumber last, bool tries_again);
  void end_by_receipt(MemberIndex to, Route::Sent& sent, bool tries_again);
  /// False if the keeper has claimed one of them just now.
  bool try_take_back_followers(MemberIndex to, const detail::VisitRequest& request);
  /// For one whose receipt is final.
  void end(Route& route, Route::Sent& sent, bool tries_again);

  const CoreSpace& space_;
  const ShardDeal& deal_;
  Circle& circle_;
  const MemberIndex own_;
  Settled& settled_;
  Shares shares_;
  /// By share.
  std::array<MemberIndex, kMostPartitions> keeper_of_{};
  std::uint32_t view_revision_ = 0;
  Instant follow_at_;
  Instant check_at_;
  /// These four have a bit for each member. A deaf one has left a visit untaken for a while.
  std::uint64_t keepers_ = 0;
  std::uint64_t deaf_ = 0;
  std::uint64_t queued_for_ = 0;
  std::uint64_t awaited_ = 0;
  std::array<std::vector<detail::VisitRequest*>, Circle::kMostMembers> queues_;
  std::array<std::unique_ptr<Route>, Circle::kMostMembers> routes_;
};

}  // namespace farheap::runtime
