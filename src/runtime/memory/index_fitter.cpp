#include "runtime/memory/index_fitter.hpp"

#include <sched.h>

#include <algorithm>
#include <chrono>

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// Shares of the slots in use. Fuller buckets spill, and a lookup then waits for a second cache
// line. See journal/access-path.md.
constexpr double kSparseLoad = 0.2;
constexpr double kFittedLoad = 0.39;
constexpr double kCrowdedLoad = 0.5;
// Among thousands of tiny partitions, one fills by chance at a lower load.
constexpr double kCrowdedTinyLoad = 0.45;
constexpr std::uint32_t kTinyPartitionBuckets = 48;

// Memory is held ahead of need only while this share of the budget is free besides.
constexpr std::size_t kBudgetBytesPerRoomByte = 8;
constexpr std::size_t kBucketsToTakeAtOnce = 4096;
constexpr std::size_t kBucketsToMoveAtOnce = 512;
constexpr Duration kTimeBetweenLooks = 1s;
constexpr Duration kTimeBetweenHelpersLooks = 4ms;
constexpr Duration kPauseForLateGrowth = 100us;
// Each step is followed by a rest of this many times its length.
constexpr int kRestPerWork = 2;

// A hasty growth in a full budget makes queries late. See journal/leaving-pages-alone.md.
constexpr std::size_t kLeastBucketsForLeisure = std::size_t{1} << 15;
// The table must have taken this long to fill from this load. Looks may be a second apart.
constexpr Duration kLeastTimeToFillSlowly = 1500ms;
constexpr double kRoomyLoad = 0.45;
constexpr double kMostLoadAtLeisure = 0.57;
constexpr Duration kLeisureBetweenMoves = 4ms;
constexpr Duration kLeisureBetweenTakes = 16ms;

// It does not sleep, since a virtual core that has gone idle can take milliseconds to wake.
void pause_for_late_growth() {
  for (const Instant end = Clock::now() + kPauseForLateGrowth; Clock::now() < end;) sched_yield();
}

}  // namespace

IndexFitter::IndexFitter(Store& store)
    : store_(store), table_buckets_(store.index.partitions() * Index::kMinPartitionBuckets) {
  buckets_to_hold_ = table_buckets_;
  pay_for(table_buckets_);
  store_.index.prepare(0, table_buckets_);
}

void IndexFitter::step(Instant now) {
  // The table may fill, or the budget, long before the next look is due.
  const std::size_t committed = store_.arena.committed_bytes();
  const bool has_grown =
      committed > committed_at_last_step_ + std::min(bytes() / 4, store_.arena.limit_bytes() / 64);
  if (now < next_step_ && has_work() == was_resizing_ && !has_grown) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  end_leisure_if_load_has_moved();
  advance(false, now);
  has_taken_since_step_ = false;
  committed_at_last_step_ = committed;
  const Instant done = Clock::now();
  was_resizing_ = has_work();
  next_step_ = done + rest_after(done - now);
}

Duration IndexFitter::rest_after(Duration work) const {
  if (!has_work()) return kTimeBetweenLooks;
  if (!is_at_leisure_) return kRestPerWork * work;
  return paid_buckets_ < buckets_to_hold_ ? kLeisureBetweenTakes : kLeisureBetweenMoves;
}

// It needs no lock, which is held across page faults. A race can only end the leisure early.
void IndexFitter::end_leisure_if_load_has_moved() {
  if (!is_at_leisure_) return;
  const double load = store_.index.load_of_first();
  if (load < kFittedLoad || load >= kMostLoadAtLeisure) is_at_leisure_ = false;
}

void IndexFitter::help(bool found_no_room) {
  if (!store_.index.take_crowded() && !found_no_room) return;
  found_no_room ? void(is_at_leisure_ = false) : end_leisure_if_load_has_moved();
  if (is_at_leisure_) return;
  std::unique_lock lock(mutex_, std::defer_lock);
  const bool lacks_memory = has_work() && paid_buckets_ < buckets_to_hold_;
  if ((lacks_memory && !found_no_room) || !lock.try_lock()) {
    if (has_work()) pause_for_late_growth();
    return;
  }
  // Some inserts go far at any load.
  const Instant now = Clock::now();
  if (!has_work() && !found_no_room && now < helped_at_ + kTimeBetweenHelpersLooks) return;
  helped_at_ = now;
  advance(found_no_room, now);
}

bool IndexFitter::fit_memory() {
  if (!has_memory_to_fit()) return false;
  const std::lock_guard lock(mutex_);
  if (paid_buckets_ > buckets_to_hold_) {
    store_.index.release_from(buckets_to_hold_);
    pay_for(buckets_to_hold_);
    return true;
  }
  // Eviction first makes up for the last step. Writers stop sooner, and misses keep their reserve.
  const std::int64_t needed_bytes = store_.log.reserve_bytes(Urgency::kEviction) +
                                    std::int64_t{kBucketsToTakeAtOnce * sizeof(Index::Bucket)};
  if (!has_memory_to_fit() || store_.arena.room() < needed_bytes) return false;
  take_memory();
  has_taken_since_step_ = true;
  return true;
}

void IndexFitter::advance(bool must_grow, Instant now) {
  if (!has_work()) return plan(must_grow, now);
  if (paid_buckets_ < buckets_to_hold_) {
    if (must_grow) take_memory();  // The caller has to wait for it anyway.
    return;
  }
  for (std::size_t buckets = 0; buckets < kBucketsToMoveAtOnce && has_work();
       buckets += most_buckets_) {
    move_partition();
  }
  roomy_at_ = now;
}

void IndexFitter::plan(bool must_grow, Instant now) {
  const std::size_t partitions = store_.index.partitions();
  const double load = std::max(store_.index.load(), must_grow ? kCrowdedLoad : 0);
  const double crowded = least_buckets_ < kTinyPartitionBuckets ? kCrowdedTinyLoad : kCrowdedLoad;
  const std::uint32_t next_buckets = fitted_buckets(crowded);
  if (load < kRoomyLoad) roomy_at_ = now;
  if (load >= kSparseLoad && load < crowded) return look_ahead(next_buckets);
  wanted_buckets_ = fitted_buckets(load);
  if (wanted_buckets_ > least_buckets_) {
    // What was taken ahead will do, though the load has gone a little further.
    if (paid_buckets_ >= partitions * next_buckets) wanted_buckets_ = next_buckets;
    wanted_buckets_ = std::max(wanted_buckets_, most_buckets_);  // So that no partition moves down.
  }
  buckets_to_hold_ = std::max(table_buckets_, partitions * wanted_buckets_);
  is_at_leisure_ = wanted_buckets_ > least_buckets_ && !must_grow && load < kMostLoadAtLeisure &&
                   table_buckets_ >= kLeastBucketsForLeisure &&
                   now >= roomy_at_ + kLeastTimeToFillSlowly;
  resizing_ = wanted_buckets_ != least_buckets_;
  moved_ = packed_buckets_ = 0;
}

// A small table costs little memory and fills quickly, so it grows in longer steps.
std::uint32_t IndexFitter::fitted_buckets(double load) const {
  const std::uint32_t most = store_.index.most_partition_buckets();
  const bool small = least_buckets_ < std::max(kTinyPartitionBuckets, most / 32);
  const double fitted = least_buckets_ * load / (small ? kFittedLoad * 2 / 3 : kFittedLoad);
  return std::clamp(static_cast<std::uint32_t>(fitted), Index::kMinPartitionBuckets, most);
}

// It is given back before eviction would begin, so it never costs an object its place.
void IndexFitter::look_ahead(std::uint32_t next_buckets) {
  const std::size_t next = std::max(table_buckets_, store_.index.partitions() * next_buckets);
  const auto cost = static_cast<std::int64_t>((next - table_buckets_) * sizeof(Index::Bucket));
  const bool has_it = buckets_to_hold_ == next;
  const bool affords =
      store_.arena.pages() == Mapping::Pages::kHuge && spare_bytes() >= (has_it ? cost : 2 * cost);
  buckets_to_hold_ = affords ? next : table_buckets_;
}

std::int64_t IndexFitter::spare_bytes() const {
  const std::size_t ahead_bytes = bytes() - (table_buckets_ * sizeof(Index::Bucket));
  return store_.arena.room() + static_cast<std::int64_t>(ahead_bytes) -
         static_cast<std::int64_t>(store_.arena.limit_bytes() / kBudgetBytesPerRoomByte);
}

void IndexFitter::take_memory() {
  const std::size_t before = paid_buckets_;
  pay_for(std::min<std::size_t>(before + kBucketsToTakeAtOnce, buckets_to_hold_));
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
  if (grows) most_buckets_ = wanted_buckets_;
  table_buckets_ = grows ? index.partitions() * wanted_buckets_ : packed_buckets_;
  buckets_to_hold_ = table_buckets_;
  least_buckets_ = wanted_buckets_;
  is_at_leisure_ = false;
  resizing_ = false;
}

void IndexFitter::pay_for(std::size_t buckets) {
  const auto more = static_cast<std::int64_t>(buckets - paid_buckets_.exchange(buckets));
  store_.arena.charge(more * std::int64_t{sizeof(Index::Bucket)});
}

}  // namespace farheap::runtime
