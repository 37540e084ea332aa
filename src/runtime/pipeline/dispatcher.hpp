// Sends one pipeline's visits to their partitions' keepers, and hears what became of them.
//
// A visit that a keeper is slow with is taken back, and sent to this pipeline itself. One that
// cannot run promptly even there is given up, for the ordinary call.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "runtime/partitions/roster.hpp"
#include "runtime/partitions/shard_deal.hpp"
#include "runtime/pipeline/circle.hpp"
#include "runtime/pipeline/key_lines.hpp"
#include "runtime/pipeline/ring.hpp"

namespace farheap::runtime {

class CoreSpace;

class Dispatcher {
 public:
  /// What `settle` has found. The caller empties these.
  struct Settled {
    Settled(KeyLines& own_lines, const void* own_container)
        : lines(own_lines), container(own_container) {}

    void finish(detail::VisitRequest& request, VisitOutcome outcome) {
      lines.leave({container, request.key});
      finish_withdrawn(request, outcome);
    }
    /// For one that was still waiting in its key's line.
    void finish_withdrawn(detail::VisitRequest& request, VisitOutcome outcome) {
      request.outcome = outcome;
      if (--request.batch->unfinished == 0) batches.push_back(request.batch);
    }
    static void note_deadline(detail::VisitBatch& batch);
    /// For visits that have not begun: these finish those whose batch has expired.
    bool try_expire(detail::VisitRequest& request);
    void drop_expired(std::vector<detail::VisitRequest*>& requests);

    KeyLines& lines;
    const void* container;
    /// Of the latest visit that has waited out the timeout.
    std::exception_ptr timeout;
    std::vector<detail::VisitBatch*> batches;
    std::vector<detail::VisitRequest*> given_up;
  };

  Dispatcher(const CoreSpace& space, const ShardDeal& deal, const Circle::Membership& membership);

  void follow(const Roster::View& view, std::size_t partitions, Instant now);
  bool has_room() const { return queues_[own_].size() < kMostQueued; }
  /// They leave with the next `send`.
  void queue(std::span<detail::VisitRequest> requests);
  void send();
  /// With `gives_up_all`, it keeps only those that are running.
  void settle(Instant now, bool gives_up_all, Settled& settled);
  /// Ends the visits of expired batches, but for those that are running.
  void withdraw_expired(Settled& settled);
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
  void check(MemberIndex to, Instant now, Settled& settled);
  /// Ends the visits up to `last`, but for those that are running.
  void take_back(Route& route, VisitNumber last, bool tries_again, Settled& settled);
  void end_by_receipt(Route& route, Route::Sent& sent, bool tries_again, Settled& settled);

  const CoreSpace& space_;
  const ShardDeal& deal_;
  Circle& circle_;
  const MemberIndex own_;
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
