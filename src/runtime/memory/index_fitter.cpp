#include "runtime/memory/index_fitter.hpp"

#include <algorithm>
#include <chrono>

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// Shares of the slots in use. Past the last, one lookup in five needs a second cache line.
constexpr double kSparseLoad = 0.2;
constexpr double kFittedLoad = 0.5;
constexpr double kCrowdedLoad = 0.64;
// Among thousands of tiny partitions, one fills by chance at a lower load.
constexpr double kCrowdedTinyLoad = 0.45;
constexpr std::uint32_t kTinyPartitionBuckets = 48;

constexpr std::size_t kBucketsToTakeAtOnce = 4096;
constexpr std::size_t kBucketsToMoveAtOnce = 512;
constexpr Duration kTimeBetweenLooks = 1s;
constexpr Duration kTimeBetweenHelpersLooks = 4ms;
// Each step is followed by a rest of this many times its length.
constexpr int kRestPerWork = 2;

}  // namespace

IndexFitter::IndexFitter(Store& store) : store_(store) {
  pay_for(store_.index.partitions() * Index::kMinPartitionBuckets);
}

void IndexFitter::step(Instant now) {
  if (now < next_step_ && (has_work() == was_resizing_)) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  advance(false);
  const Instant done = Clock::now();
  was_resizing_ = has_work();
  next_step_ = done + (was_resizing_ ? kRestPerWork * (done - now) : kTimeBetweenLooks);
}

void IndexFitter::help(bool found_no_room) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !(store_.index.take_crowded() || found_no_room)) return;
  // Some inserts go far at any load.
  const Instant now = Clock::now();
  if (!has_work() && !found_no_room && now < helped_at_ + kTimeBetweenHelpersLooks) return;
  helped_at_ = now;
  advance(found_no_room);
}

void IndexFitter::advance(bool must_grow) {
  if (!has_work()) return plan(must_grow);
  if (needs_memory()) {
    // Eviction first makes up for the last step.
    if (must_grow || store_.arena.room() >= 0) take_memory();
    return;
  }
  for (std::size_t buckets = 0; buckets < kBucketsToMoveAtOnce && has_work();
       buckets += most_buckets_) {
    move_partition();
  }
}

void IndexFitter::plan(bool must_grow) {
  const Index& index = store_.index;
  const double load = std::max(index.load(), must_grow ? kCrowdedLoad : 0);
  const bool tiny = least_buckets_ < kTinyPartitionBuckets;
  if (load >= kSparseLoad && load < (tiny ? kCrowdedTinyLoad : kCrowdedLoad)) return;
  // A small table costs little memory and fills quickly, so it grows in longer steps.
  const bool small = tiny || least_buckets_ < index.most_partition_buckets() / 32;
  const double fitted = least_buckets_ * load / (small ? kFittedLoad * 2 / 3 : kFittedLoad);
  wanted_buckets_ = std::clamp(static_cast<std::uint32_t>(fitted), Index::kMinPartitionBuckets,
                               index.most_partition_buckets());
  resizing_ = wanted_buckets_ != least_buckets_;
  // So that every partition moves up, or stays.
  if (wanted_buckets_ > least_buckets_) wanted_buckets_ = std::max(wanted_buckets_, most_buckets_);
  moved_ = packed_buckets_ = 0;
}

void IndexFitter::take_memory() {
  const std::size_t before = paid_buckets_;
  pay_for(std::min(before + kBucketsToTakeAtOnce, store_.index.partitions() * wanted_buckets_));
  store_.index.prepare(before, paid_buckets_);
}

void IndexFitter::move_partition() {
  Index& index = store_.index;
  const bool grows = wanted_buckets_ > least_buckets_;
  if (grows) {
    const std::size_t partition = index.partitions() - 1 - moved_;
    index.move(partition, partition * wanted_buckets_, wanted_buckets_);
  } else {
    const std::size_t first = packed_buckets_;
    packed_buckets_ = index.move(moved_, first, wanted_buckets_);
    most_buckets_ = std::max(moved_ == 0 ? 0 : most_buckets_,
                             static_cast<std::uint32_t>(packed_buckets_ - first));
  }
  if (++moved_ < index.partitions()) return;
  if (grows) {
    most_buckets_ = wanted_buckets_;
  } else {
    index.release_from(packed_buckets_);
    pay_for(packed_buckets_);
  }
  least_buckets_ = wanted_buckets_;
  resizing_ = false;
}

void IndexFitter::pay_for(std::size_t buckets) {
  const auto more = static_cast<std::int64_t>(buckets - paid_buckets_.exchange(buckets));
  store_.arena.charge(more * std::int64_t{sizeof(Index::Bucket)});
}

}  // namespace farheap::runtime
