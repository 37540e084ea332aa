// The pipelines of one type on one container, which run each other's visits. Thread-safe.
//
// A ring lasts as long as the circle does, so a member may leave while others still look at it.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "farheap/detail/pipeline_core.hpp"
#include "farheap/object_space.hpp"
#include "runtime/pipeline/ring.hpp"

namespace farheap::runtime {

using MemberIndex = std::uint8_t;

class Circle {
 public:
  static constexpr std::size_t kMostMembers = 64;

  class Membership {
   public:
    Membership(const ObjectSpace& space, const detail::VisitorCalls& calls, const void* visitor,
               std::uint32_t thread_number);
    Membership(const Membership&) = delete;
    Membership& operator=(const Membership&) = delete;
    ~Membership() { circle_->present_ &= ~(std::uint64_t{1} << index_); }

    Circle& circle() const { return *circle_; }
    MemberIndex index() const { return index_; }

   private:
    std::shared_ptr<Circle> circle_;
    MemberIndex index_ = 0;
  };

  explicit Circle(ObjectSpace space) : space_(std::move(space)) {}
  Circle(const Circle&) = delete;
  Circle& operator=(const Circle&) = delete;
  ~Circle();

  /// The member on that thread, or `otherwise`.
  MemberIndex member_on(std::uint32_t thread_number, MemberIndex otherwise) const;
  /// It is valid while one of the member's visits is running.
  const void* visitor_of(MemberIndex member) const {
    return visitors_[member].load(std::memory_order_relaxed);
  }

  /// For the sender. The first call makes it.
  VisitRing& open_ring(MemberIndex from, MemberIndex to);
  /// The same between two members, unless such rings already have their share of the budget.
  bool try_open_ring(MemberIndex from, MemberIndex to);
  /// A bit for each member that has a ring to this one.
  std::uint64_t senders_to(MemberIndex to) const {
    return senders_[to].load(std::memory_order_acquire);
  }
  VisitRing& ring(MemberIndex from, MemberIndex to) const { return *rings_[to][from]; }

 private:
  const ObjectSpace space_;
  std::atomic<std::uint64_t> present_{0};
  std::atomic<std::int64_t> rings_between_members_{0};
  std::array<std::atomic<std::uint32_t>, kMostMembers> thread_numbers_{};
  std::array<std::atomic<const void*>, kMostMembers> visitors_{};
  std::array<std::atomic<std::uint64_t>, kMostMembers> senders_{};
  /// By receiver, and then by sender. A row is made when its place is first taken.
  std::array<std::vector<std::unique_ptr<VisitRing>>, kMostMembers> rings_;
};

}  // namespace farheap::runtime
