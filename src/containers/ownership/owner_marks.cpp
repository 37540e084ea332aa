#include "containers/ownership/owner_marks.hpp"

#include <algorithm>
#include <chrono>
#include <memory>
#include <mutex>
#include <vector>

#include "base/pause_point.hpp"
#include "base/per_thread.hpp"
#include "base/random_id.hpp"
#include "containers/common/at_hand.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/ownership/local_claims.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/saved_pages.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/heap_gate.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

using namespace std::chrono_literals;

using runtime::kMarksContainer;

// A barrier starts when there is a mark for this much of the budget.
constexpr std::size_t kBudgetBytesPerMark = 16384;
// The list of marks is charged in steps, at the size of a table that has just grown.
constexpr std::size_t kMarksPerCharge = 256;
constexpr std::size_t kBytesPerListedMark = 64;
// The largest filter is wrong once in a hundred times with five million objects in doubt.
constexpr std::size_t kBudgetBytesPerFilterByte = 256;
constexpr std::size_t kLargestFilterBytes = std::size_t{8} << 20;
// A full pool lets a heap overdraw by about twice this many marks, until its next barrier.
constexpr std::size_t kMostUnpaidMarks = 512;
// Learning that the pool is full is slow, so the answer is kept for a while.
constexpr Duration kUnpaidTime = 2s;
// The barrier may be waiting for something that the caller holds.
constexpr Duration kLongestPause = 1ms;
// A mark keeps out of a lost shard by taking the number of a period that will never come.
constexpr std::uint64_t kPeriodsApart = std::uint64_t{1} << 48;
// Work in the background may yet end or count an extra owner, so this many outlast a barrier.
constexpr std::size_t kMostExtrasKept = 256;
constexpr std::size_t kErasuresPerTurn = 256;
constexpr std::size_t kErasuresToWarm = 8;

struct LastMarks {
  std::uint64_t heap = 0;
  std::shared_ptr<OwnerMarks> marks;
};

}  // namespace

OwnerMarks& OwnerMarks::of_heap(std::uint64_t heap) {
  auto& last = per_thread<LastMarks>();
  if (last.heap != heap || !last.marks || last.marks->is_closed()) [[unlikely]] {
    if (last.marks && !last.marks->is_closed() && runtime::is_same_heap(last.heap, heap)) {
      return *last.marks;
    }
    last = {heap, SharedState::of<OwnerMarks>(detail::objects_of(heap))};
  }
  return *last.marks;
}

OwnerMarks::OwnerMarks(const ObjectSpace& objects)
    : SharedState(objects),
      marks_({std::shared_ptr<void>(), &unwrap(objects).heap().space(kMarksContainer, "")}),
      in_doubt_(
          std::min(objects.local_budget_bytes() / kBudgetBytesPerFilterByte, kLargestFilterBytes)),
      first_period_(random_id() % (kPeriodsApart / 2)),
      local_owners_(unwrap(objects).heap().opening()),
      background_flush_(std::make_shared<BackgroundFlush>(unwrap(objects).heap())) {}

void OwnerMarks::close() {
  SharedState::close();
  revise_charge();
}

void OwnerMarks::revise_charge() {
  const std::size_t listed = marked_ / kMarksPerCharge * kMarksPerCharge * kBytesPerListedMark;
  const auto due = static_cast<std::int64_t>(is_closed() ? 0 : listed + in_doubt_.used_bytes());
  if (charged_bytes_ == due) return;
  unwrap(marks_).heap().budget().charge(due - charged_bytes_.exchange(due));
}

bool OwnerMarks::is_own(std::uint64_t object) const {
  return object >= unwrap(marks_).heap().catalog().first_own_id();
}

bool OwnerMarks::is_own_mark(const Key& key) const {
  const std::uint64_t period = key.period % kPeriodsApart;
  return period >= first_period_ && period <= period_;
}

void OwnerMarks::read_old_marks_once() {
  if (old_marks_read_) return;
  const auto lock = runtime::AbandonedCalls::lock(old_marks_mutex_);
  try {
    if (!old_marks_read_) read_old_marks();
  } catch (const DataLost&) {
    old_marks_lost_ = true;
  }
  old_marks_read_ = true;
}

// The mark that lasts is saved before the one that it replaces is erased, and takes the same room.
void OwnerMarks::read_old_marks() {
  using runtime::SavedPages;
  SavedPages pages(unwrap(marks_).heap(), kMarksContainer, SavedPages::Content::kKeys);
  while (const auto page = pages.next()) {
    for (const client::ScannedObject& mark : page->objects) {
      const Key key = Stored<Key>::load(mark.key);
      if (is_own_mark(key)) continue;
      in_doubt_.add(key.object);
      if (key.period == kForGood || unwrap(marks_).heap().is_published()) continue;
      save_unpaid_mark({key.object, kForGood});
      marks_.erase(mark.key);
    }
  }
  revise_charge();
}

bool OwnerMarks::is_in_doubt(std::uint64_t object) {
  if (!is_own(object)) {
    read_old_marks_once();
    if (old_marks_lost_) return true;
  }
  if (!in_doubt_.may_contain(object)) return false;
  {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.marks.find(object);
    if (found != shard.marks.end() && found->second.awaits_lasting_mark) return true;
  }
  return static_cast<bool>(marks_.read(bytes_of(Key{object, kForGood})));
}

bool OwnerMarks::knows_at_once(std::uint64_t object) {
  return (old_marks_read_ || is_own(object)) &&
         (!in_doubt_.may_contain(object) ||
          is_resident(unwrap(marks_), bytes_of(Key{object, kForGood})));
}

bool OwnerMarks::can_mark_at_once(std::uint64_t object) {
  {
    Shard& shard = shard_of(object);
    const std::unique_lock lock(shard.mutex, std::try_to_lock);
    if (lock && shard.marks.contains(object)) return true;
  }
  runtime::Space& space = unwrap(marks_);
  const std::uint64_t hash = space.hash(bytes_of(Key{object, period_}));
  constexpr std::uint64_t kCost = protocol::footprint(sizeof(Key), 0);
  if (space.heap().is_pool_behind() || !space.try_charge(hash, kCost)) return false;
  space.refund(hash, kCost);
  return true;
}

void OwnerMarks::expect_change(std::uint64_t object) const {
  unwrap(marks_).expect_create(bytes_of(Key{object, period_}));
}

void OwnerMarks::open_change(std::uint64_t object) {
  open_change(object, [this](const Key& key) { save_mark(key); });
}

void OwnerMarks::open_change_surely(std::uint64_t object) {
  open_change(object, [this](const Key& key) {
    try {
      save_unpaid_mark(key);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
      // The list still has it, so only a crash before the next barrier finds the object unmarked.
    }
  });
}

void OwnerMarks::open_change(std::uint64_t object, FunctionRef<void(const Key&)> save) {
  const runtime::OpenChange change(unwrap(marks_).gate());  // A flush needs the lock.
  Shard& shard = shard_of(object);
  const auto lock = runtime::AbandonedCalls::lock(shard.mutex);
  auto found = shard.marks.find(object);
  if (found == shard.marks.end()) {
    Key key{object, period_};
    while (runtime::should_avoid(unwrap(marks_), bytes_of(key))) key.period += kPeriodsApart;
    pause_point("marks.saving");
    save(key);
    found = shard.marks.emplace(object, Mark{key.period}).first;
    ++marked_;
  }
  ++found->second.open_changes;
}

void OwnerMarks::save_mark(const Key& key) {
  if (!pool_was_full()) {
    try {
      return marks_.put_first(bytes_of(key), {}, Access::kOnce);
    } catch (const PoolFull&) {
      unpaid_until_ = Clock::now() + kUnpaidTime;
    }
  }
  save_unpaid_mark(key);
}

void OwnerMarks::save_unpaid_mark(const Key& key) {
  runtime::put_first_unpaid(unwrap(marks_), bytes_of(key));
}

bool OwnerMarks::pool_was_full() const {
  const Instant until = unpaid_until_;
  return until != Instant::min() && Clock::now() < until;
}

void OwnerMarks::close_change(std::uint64_t object, bool in_doubt) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.mutex);
  Mark& mark = shard.marks.at(object);
  if (in_doubt) {
    in_doubt_.add(object);
    mark.awaits_lasting_mark = true;
  }
  --mark.open_changes;
}

// The second step may wait for the pool, so an extra owner can come between the first and the last.
void OwnerMarks::end_last_claim(const detail::Claim& claim, FunctionRef<void()> free) {
  if (unsettled_.try_absorb(claim)) return;
  const bool is_doubted = is_in_doubt(claim.id.number);
  if (!is_doubted && carried_.try_take(claim.id)) return;
  if (try_leave_to_heirs(claim) || is_doubted) return;
  unsettled_.absorb_or_free(claim, [&] {
    // A barrier may also have turned that owner into a doubt.
    if (is_in_doubt(claim.id.number)) return;
    pause_point("owners.freeing");
    free();
  });
}

void OwnerMarks::put_in_doubt(std::uint64_t object) {
  open_change(object);
  close_change(object, /*in_doubt=*/true);
}

void OwnerMarks::put_in_doubt_surely(std::uint64_t object) {
  open_change_surely(object);
  close_change(object, /*in_doubt=*/true);
}

std::uint64_t OwnerMarks::new_lone_number() {
  read_old_marks_once();  // Its marks would later pass for those.
  return 1 + (random_id() / 2);
}

bool OwnerMarks::try_add_lone_mark(std::uint64_t object, std::uint64_t number) {
  const Key key{object, number};
  if (runtime::should_avoid(unwrap(marks_), bytes_of(key))) return false;
  marks_.put_first(bytes_of(key), {}, Access::kOnce);
  return true;
}

std::uint64_t OwnerMarks::add_lone_mark(std::uint64_t object) {
  std::uint64_t number = new_lone_number();
  while (!try_add_lone_mark(object, number)) ++number;
  return number;
}

bool OwnerMarks::has_lone_mark(std::uint64_t object, std::uint64_t number) const {
  return static_cast<bool>(marks_.read(bytes_of(Key{object, number}), Access::kOnce));
}

bool OwnerMarks::try_remove_lone_mark(std::uint64_t object, std::uint64_t number) {
  WritePin mark = marks_.write(bytes_of(Key{object, number}), Access::kOnce);
  if (!mark.exists()) return false;
  mark.erase_last();
  return true;
}

void OwnerMarks::for_each_lone_mark(std::uint64_t number,
                                    FunctionRef<void(std::uint64_t)> visit) const {
  for (ObjectScan scan = marks_.scan(/*keys_only=*/true); scan.next();) {
    const Key key = Stored<Key>::load(scan.key());
    if (key.period == number) visit(key.object);
  }
}

void OwnerMarks::remove_lone_mark(std::uint64_t object, std::uint64_t number) {
  unwrap(marks_).overwrite(bytes_of(Key{object, number}), std::nullopt, Access::kOnce).erase_last();
}

void OwnerMarks::make_mark_last(std::uint64_t object) {
  save_unpaid_mark({object, kForGood});
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.mutex);
  shard.marks.at(object).awaits_lasting_mark = false;
}

void OwnerMarks::hasten_barrier() {
  revise_charge();
  // The runtime starts a barrier in time for any held erasure, even of a key that was never there.
  if (!barrier_due_ && !barrier_due_.exchange(true)) {
    unwrap(marks_).overwrite(bytes_of(period_.load()), std::nullopt, Access::kOnce).erase_last();
  }
  const bool needs_room = pool_was_full();
  const std::size_t most =
      needs_room ? kMostUnpaidMarks : marks_.local_budget_bytes() / kBudgetBytesPerMark;
  if (marked_ < most) return;
  if (!barrier_requested_ && !barrier_requested_.exchange(true)) {
    runtime::OpenHeap& heap = unwrap(marks_).heap();
    needs_room ? heap.start_flush() : heap.start_unasked_flush();
  }
  if (marked_ < 2 * most) return;
  const Instant deadline = Clock::now() + kLongestPause;
  wait_until([&] { return marked_ < 2 * most || Clock::now() >= deadline; });
}

// The doubt comes first, so a claim that finds no extra owner finds that.
bool OwnerMarks::keep_for_extras(std::uint64_t object, Mark& mark, bool may_wait) {
  if (unsettled_.extras(object) == 0) return false;
  // Such work starts before the change closes, and its result shows before it ends.
  if (may_wait && !unwrap(marks_).heap().catalog().is_idle()) return true;
  const std::uint32_t extras = unsettled_.extras(object);
  if (extras == 0) return true;
  in_doubt_.add(object);
  mark.awaits_lasting_mark = true;
  unsettled_.remove_extras(object, extras);
  return true;
}

// Attachments run in the order of their containers' IDs, so a sequence publishes after this. A pop
// whose change is closed here is therefore part of this barrier.
void OwnerMarks::before_flush() {
  barrier_due_ = barrier_requested_ = false;
  const std::uint64_t new_period = ++period_;
  pause_point("marks.new_period");
  if (marked_ == 0) return;
  std::vector<Key> settled;
  std::vector<std::uint64_t> doubted;
  std::size_t kept = 0;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    marked_ -= absl::erase_if(shard.marks, [&](auto& entry) {
      auto& [object, mark] = entry;
      // The key of a mark of the new period may be used again, so it must not be erased yet.
      const bool is_open = mark.open_changes != 0 || mark.period % kPeriodsApart == new_period;
      const bool has_extras = !is_open && keep_for_extras(object, mark, kept < kMostExtrasKept);
      if (has_extras) ++kept;
      if (mark.awaits_lasting_mark) doubted.push_back(object);
      if (is_open || has_extras || mark.awaits_lasting_mark) return false;
      settled.push_back({object, mark.period});
      return true;
    });
  }
  pause_point("marks.settled");
  for (std::size_t i = 0; i < settled.size(); ++i) {
    if (i % kErasuresPerTurn == kErasuresPerTurn - 1) yield();
    if (i + kErasuresToWarm < settled.size()) {
      unwrap(marks_).expect_create(bytes_of(settled[i + kErasuresToWarm]));
    }
    // `ObjectSpace::erase_last` would pace this on the barrier that is calling it.
    unwrap(marks_).overwrite(bytes_of(settled[i]), std::nullopt, Access::kOnce).erase_last();
  }
  for (const std::uint64_t object : doubted) make_mark_last(object);
  revise_charge();
}

}  // namespace farheap::containers
