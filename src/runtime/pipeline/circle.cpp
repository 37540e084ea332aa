#include "runtime/pipeline/circle.hpp"

#include <bit>
#include <mutex>
#include <utility>

#include "base/bits.hpp"
#include "base/fork.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {
namespace {

struct Circles {
  struct Listed {
    const Space* space;
    const detail::VisitorCalls* calls;
    std::weak_ptr<Circle> circle;
  };

  std::mutex mutex;
  std::vector<Listed> all;
  std::atomic<std::int64_t> rings_between_members{0};
};

constexpr auto kRingBytes = static_cast<std::int64_t>(sizeof(VisitRing));
constexpr std::size_t kBudgetBytesPerRing = 8 * sizeof(VisitRing);

}  // namespace

Circle::Membership::Membership(const ObjectSpace& space, const detail::VisitorCalls& calls,
                               const void* visitor, std::uint32_t thread_number) {
  auto& circles = per_process<Circles>();
  const std::lock_guard lock(circles.mutex);
  std::erase_if(circles.all, [](const Circles::Listed& each) { return each.circle.expired(); });
  for (const Circles::Listed& each : circles.all) {
    if (circle_ || each.space != &unwrap(space) || each.calls != &calls) continue;
    circle_ = each.circle.lock();
    if (circle_ && circle_->present_ == ~std::uint64_t{0}) circle_.reset();
  }
  if (!circle_) {
    circle_ = std::make_shared<Circle>(space);
    circles.all.push_back({&unwrap(space), &calls, circle_});
  }
  index_ = static_cast<MemberIndex>(std::countr_one(circle_->present_.load()));
  if (circle_->rings_[index_].empty()) circle_->rings_[index_].resize(kMostMembers);
  circle_->thread_numbers_[index_] = thread_number;
  circle_->visitors_[index_] = visitor;
  circle_->present_ |= std::uint64_t{1} << index_;
}

Circle::~Circle() {
  per_process<Circles>().rings_between_members -= rings_between_members_;
  for (const auto& senders : senders_) {
    unwrap(space_).heap().budget().charge(-kRingBytes * std::popcount(senders.load()));
  }
}

MemberIndex Circle::member_on(std::uint32_t thread_number, MemberIndex otherwise) const {
  MemberIndex found = otherwise;
  for_each_bit(present_.load(std::memory_order_acquire), [&](std::size_t member) {
    if (thread_numbers_[member].load(std::memory_order_relaxed) == thread_number) {
      found = static_cast<MemberIndex>(member);
    }
  });
  return found;
}

bool Circle::try_open_ring(MemberIndex from, MemberIndex to) {
  if (rings_[to][from]) return true;
  std::atomic<std::int64_t>& in_process = per_process<Circles>().rings_between_members;
  const std::size_t most = unwrap(space_).heap().budget().limit_bytes() / kBudgetBytesPerRing;
  if (std::cmp_greater_equal(in_process.load(), most)) return false;
  open_ring(from, to);
  ++in_process;
  ++rings_between_members_;
  return true;
}

VisitRing& Circle::open_ring(MemberIndex from, MemberIndex to) {
  std::unique_ptr<VisitRing>& ring = rings_[to][from];
  if (!ring) {
    ring = std::make_unique<VisitRing>();
    unwrap(space_).heap().budget().charge(kRingBytes);
    senders_[to] |= std::uint64_t{1} << from;
  }
  return *ring;
}

}  // namespace farheap::runtime
