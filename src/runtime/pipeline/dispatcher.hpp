// Sends one pipeline's visits to their partitions' keepers, and hears what became of them.
//
// A visit that a keeper is slow with is taken back, and sent to this pipeline itself. One that
// cannot run promptly even there is given up, for the ordinary call.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "runtime/partitions/roster.hpp"
#include "runtime/partitions/shard_deal.hpp"
#include "runtime/pipeline/circle.hpp"
#include "runtime/pipeline/ring.hpp"

namespace farheap::runtime {

class CoreSpace;

class Dispatcher {
 public:
  /// What `settle` has found. The caller empties these.
  struct Settled {
    void finish(detail::VisitRequest& request, VisitOutcome outcome) {
      request.outcome = outcome;
      if (--request.batch->unfinished == 0) batches.push_back(request.batch);
    }

    std::vector<detail::VisitBatch*> batches;
    std::vector<detail::VisitRequest*> given_up;
  };

  Dispatcher(const CoreSpace& space, const ShardDeal& deal, const Circle::Membership& membership);

  void follow(const Roster::View& view, std::size_t partitions, Instant now);
  bool has_room() const { return queues_[own_].size() < kMostQueued; }
  /// They leave with the next `send`.
  void queue(std::span<detail::VisitRequest> requests);
  void send(Instant now);
  /// With `gives_up_all`, it keeps only those that are running.
  void settle(Instant now, bool gives_up_all, Settled& settled);
  /// Starts to load what the next `settle` will read.
  void expect_outcomes() const {
    for (const Parcel& parcel : parcels_) prefetch_for_read(parcel.line);
  }
  bool is_empty() const { return parcels_.empty() && queued_for_ == 0; }

  static constexpr std::size_t kMostQueued = 256;

 private:
  /// The sender's record of a line.
  struct Parcel {
    VisitLine* line;
    std::array<detail::VisitRequest*, VisitLine::kVisits> requests;
    /// When it is next worth asking why it is not done.
    Instant due;
    std::uint32_t number;
    MemberIndex to;
    /// A bit for each visit that has no outcome yet.
    std::uint8_t open;
    bool was_collected;
  };

  void send_to(MemberIndex to, Instant now);
  void fill(VisitRing& ring, std::span<detail::VisitRequest* const> requests, MemberIndex to,
            Instant now);
  bool is_overdue(Parcel& parcel, Instant now);
  static void take_back(const Parcel& parcel);
  void take_outcomes(Parcel& parcel, bool gives_up_all, Settled& settled);
  void take_unusual(const Parcel& parcel, std::size_t place, bool gives_up_all, Settled& settled);

  const CoreSpace& space_;
  const ShardDeal& deal_;
  Circle& circle_;
  const MemberIndex own_;
  /// By partition.
  std::array<MemberIndex, kMostPartitions> routes_{};
  std::uint32_t view_revision_ = 0;
  Instant follow_at_;
  /// These three have a bit for each member. A deaf one has left a line untaken for a while.
  std::uint64_t keepers_ = 0;
  std::uint64_t deaf_ = 0;
  std::uint64_t queued_for_ = 0;
  std::array<std::vector<detail::VisitRequest*>, Circle::kMostMembers> queues_;
  std::vector<Parcel> parcels_;
};

}  // namespace farheap::runtime
