#include "runtime/memory/log.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <mutex>
#include <utility>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSharedEntryBytes = 42 * kKiB;
constexpr std::size_t kMostLanes = 32;
constexpr std::size_t kWarmBytes = 8 * kKiB;
constexpr double kProbationPercent = 5;
// Long runs of the main queue are all hot, and free nothing. Probation gives way meanwhile.
constexpr double kLeastProbationPercent = 1;
constexpr double kOncePercent = 10;
// Small objects seldom empty a whole block, and counting them would contend.
constexpr std::size_t kLeastFreedBytes = 4 * kKiB;
constexpr std::size_t kOnceBlocksInUse = 2;
// Long enough for whoever fetched an object to use it.
constexpr Duration kBorrowedLifetime = 50ms;
constexpr Duration kOnceLifetime = 1s;

// Whether a scan has read what it fetched into a block. A sample will do for small objects.
bool is_spent(const QueuedBlock& block) {
  constexpr int kEntriesToCheck = 16;
  const char* at = block.first();
  for (int i = 0; i < kEntriesToCheck && at < block.last(); ++i) {
    const auto& entry = *reinterpret_cast<const Entry*>(at);
    if (!entry.has(State::kDead) && entry.has(State::kFresh | State::kDirty | State::kWriter))
      return false;
    at += entry.bytes();
  }
  return true;
}

}  // namespace

Log::Log(Arena& arena, std::function<void()> on_taken)
    : arena_(arena),
      on_taken_(std::move(on_taken)),
      waste_(arena.most_segments()),
      places_(arena.most_segments()) {
  follow_limit();
  for (auto& lanes : lanes_) lanes = std::vector<Lane>(lane_mask_ + 1);
}

void Log::follow_limit() {
  const std::size_t limit = arena_.limit_bytes();
  read_reserve_bytes_ = static_cast<std::int64_t>(
      std::clamp<std::size_t>(limit / 256, 4 * arena_.segment_bytes(), 256 * kMiB));
  const std::size_t most_lanes = lanes_.front().empty() ? kMostLanes : lanes_.front().size();
  const auto mask = static_cast<std::uint32_t>(
      std::bit_floor(std::clamp<std::size_t>(limit / arena_.segment_bytes() / 64, 1, most_lanes)) -
      1);
  if (lane_mask_.exchange(mask) > mask) seal_all();
}

std::int64_t Log::reserve_bytes(Urgency urgency) const {
  const auto segment = static_cast<std::int64_t>(arena_.segment_bytes());
  switch (urgency) {
    case Urgency::kNormal:
      return read_reserve_bytes_ + (5 * segment);
    case Urgency::kEviction:
      return read_reserve_bytes_ + (2 * segment);
    case Urgency::kReadMiss:
      return 2 * segment + segment / 8;
    case Urgency::kLateReadMiss:  // The margin that a default budget leaves.
      return -static_cast<std::int64_t>(std::max(arena_.limit_bytes() / 8, 4 * kMiB));
    case Urgency::kOverdraft:
      return INT64_MIN;
    case Urgency::kErase:
      break;
  }
  return 0;
}

std::size_t Log::block_bytes_for(std::size_t entry_bytes) const {
  return entry_bytes <= kMaxSharedEntryBytes
             ? arena_.segment_bytes()
             : Arena::large_block_bytes(entry_bytes + (2 * Entry::kStartOffset));
}

Entry* Log::try_allocate(Queue queue, Urgency urgency, std::uint32_t thread_number,
                         SpaceIndex space, std::string_view key, std::size_t value_bytes) {
  const std::size_t bytes = Entry::bytes_for(key.size(), value_bytes);
  if (bytes > kMaxSharedEntryBytes || urgency == Urgency::kOverdraft) {
    return allocate_large(queue, urgency, space, key, value_bytes);
  }

  // The reserves are too small to spread over many lanes.
  const bool from_reserve = urgency != Urgency::kNormal && urgency != Urgency::kEviction;
  Lane& lane =
      lanes_[static_cast<std::size_t>(queue)][from_reserve ? 0 : thread_number & lane_mask_];
  Entry* entry = nullptr;
  bool advanced = false;
  {
    const std::lock_guard lock(lane.lock);
    while (std::cmp_less(lane.limit - lane.cursor, bytes)) {
      if (!advance(lane, queue, urgency)) return nullptr;
      advanced = true;
    }
    entry = Entry::create(lane.cursor, space, key, value_bytes);
    lane.cursor += bytes;
    // Far enough ahead for a whole reply's objects.
    const auto left = static_cast<std::size_t>(lane.limit - lane.cursor);
    const std::size_t fresh = advanced ? kWarmBytes : std::min(bytes, kWarmBytes / 8);
    if (left >= kWarmBytes) prefetch_bytes(lane.cursor + kWarmBytes - fresh, fresh, true);
  }
  if (advanced) on_taken_();
  return entry;
}

Entry* Log::allocate_large(Queue queue, Urgency urgency, SpaceIndex space, std::string_view key,
                           std::size_t value_bytes) {
  const std::size_t bytes = Entry::bytes_for(key.size(), value_bytes);
  const std::optional<Block> block =
      arena_.take_large(bytes + (2 * Entry::kStartOffset), reserve_bytes(urgency));
  if (!block) return nullptr;
  const QueuedBlock bounds{*block};
  Entry* entry = Entry::create(bounds.first(), space, key, value_bytes);
  Entry::fill_gap(bounds.first() + bytes,
                  static_cast<std::size_t>(bounds.last() - bounds.first()) - bytes);
  requeue(*block, queue);
  on_taken_();
  return entry;
}

// Moves the lane to its next gap, or else to another segment. On failure, it keeps what it has.
bool Log::advance(Lane& lane, Queue queue, Urgency urgency) {
  if (lane.more_gaps.empty()) {
    Offer next;
    if (urgency == Urgency::kNormal && offered_bytes() != 0) {
      const std::lock_guard lock(lock_);
      if (!offers_.empty()) {
        next = std::move(offers_.back());
        offers_.pop_back();
        offered_bytes_ -= next.bytes;
      }
    }
    if (next.gaps.empty()) {
      const std::optional<Block> segment = arena_.take_segment(
          reserve_bytes(urgency) + (urgency == Urgency::kNormal ? demand_bytes() : 0));
      if (!segment) return false;
      const Block all{segment->begin + Entry::kStartOffset,
                      segment->bytes - (2 * Entry::kStartOffset)};
      next = {*segment, {all}};
    }
    seal(lane, queue);
    waste_of(next.segment.begin) = 0;
    lane.segment = next.segment;
    lane.more_gaps = std::move(next.gaps);
  }
  Entry::fill_gap(lane.cursor, static_cast<std::size_t>(lane.limit - lane.cursor));
  lane.cursor = lane.more_gaps.back().begin;
  lane.limit = lane.more_gaps.back().end();
  lane.more_gaps.pop_back();
  return true;
}

void Log::seal(Lane& lane, Queue queue) {
  if (lane.segment.begin == nullptr) return;
  const auto unused = static_cast<std::uint32_t>(lane.limit - lane.cursor);
  Entry::fill_gap(lane.cursor, unused);
  if (queue != Queue::kMain) waste_of(lane.segment.begin) += unused;
  lane.cursor = lane.limit = nullptr;
  lane.more_gaps.clear();
  requeue(std::exchange(lane.segment, {}), queue);
}

void Log::seal_if(FunctionRef<bool(const Block&)> matches) {
  for (std::size_t queue = 0; queue < kQueues; ++queue) {
    for (Lane& lane : lanes_[queue]) {
      const std::lock_guard lock(lane.lock);
      if (matches(lane.segment)) seal(lane, static_cast<Queue>(queue));
    }
  }
}

void Log::seal_all() {
  seal_if([](const Block&) { return true; });
  std::vector<Offer> untaken;
  {
    const std::lock_guard lock(lock_);
    untaken.swap(offers_);
    offered_bytes_ = 0;
  }
  for (const Offer& offer : untaken) requeue(offer.segment, Queue::kProbation);
}

bool Log::has_lent_enough() {
  const std::lock_guard lock(lock_);
  return std::cmp_greater_equal(fifo(Queue::kBorrowed).bytes + arena_.segment_bytes(),
                                read_reserve_bytes_.load());
}

void Log::requeue(Block block, Queue queue) {
  const Instant now = Clock::now();
  const std::lock_guard lock(lock_);
  fifo(queue).blocks.push_back({block, queue, now});
  fifo(queue).bytes += block.bytes;
  note_place(fifo(queue), fifo(queue).blocks.size() - 1);
}

void Log::note_place(const Fifo& in, std::size_t index) {
  const Block& block = in.blocks[index].block;
  if (arena_.is_segment(block)) places_[segment_of(block.begin)] = in.first_place + index;
}

// The oldest block fills the hole, because closing it would take time in proportion to the budget.
QueuedBlock Log::take_out(Fifo& from, std::size_t index) {
  const QueuedBlock taken = std::exchange(from.blocks[index], from.blocks.front());
  note_place(from, index);
  from.blocks.pop_front();
  ++from.first_place;
  from.bytes -= taken.block.bytes;
  return taken;
}

void Log::offer_gaps(Block segment, std::vector<Block> gaps) {
  std::int64_t bytes = 0;
  for (const Block& gap : gaps) bytes += static_cast<std::int64_t>(gap.bytes);
  const std::lock_guard lock(lock_);
  offers_.push_back({segment, std::move(gaps), bytes});
  offered_bytes_ += bytes;
}

void Log::note_waste(const Entry& entry, std::size_t bytes) {
  if (bytes >= kLeastFreedBytes) freed_bytes_.fetch_add(bytes, std::memory_order_relaxed);
  if (!arena_.is_segment({const_cast<char*>(entry.start())})) return;
  waste_of(entry.start()).fetch_add(static_cast<std::uint32_t>(bytes), std::memory_order_relaxed);
}

std::size_t Log::waste_in(const QueuedBlock& queued) {
  if (arena_.is_segment(queued.block)) return waste_of(queued.block.begin);
  const auto& only = *reinterpret_cast<const Entry*>(queued.first());
  return only.has(State::kDead | State::kAbsent) ? queued.block.bytes : 0;
}

// Left to their turn, a query's freed temporaries would grow the process to its whole budget, and
// then push out the older frame that the next query reads.
std::optional<QueuedBlock> Log::pop_emptied() {
  const bool search =
      freed_bytes_.load(std::memory_order_relaxed) >= std::min(arena_.limit_bytes() / 32, 4 * kMiB);
  if (!search && !has_emptied_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(lock_);
  if (search && emptied_.empty()) {
    freed_bytes_ = 0;
    gather_emptied(fifo(Queue::kOnce));
    gather_emptied(fifo(Queue::kProbation));
  }
  has_emptied_ = emptied_.size() > 1;
  if (emptied_.empty()) return std::nullopt;
  const QueuedBlock victim = emptied_.back();
  emptied_.pop_back();
  return victim;
}

// Only the newest blocks are searched, which bounds the time under the lock.
void Log::gather_emptied(Fifo& from) {
  constexpr std::ptrdiff_t kMostSearched = 4096;
  const auto newest = from.blocks.end() - std::min(std::ssize(from.blocks), kMostSearched);
  const auto take_if_empty = [&](const QueuedBlock& queued) {
    if (waste_in(queued) + (2 * Entry::kStartOffset) < queued.block.bytes) return false;
    emptied_.push_back(queued);
    from.bytes -= queued.block.bytes;
    return true;
  };
  const auto first_moved = static_cast<std::size_t>(newest - from.blocks.begin());
  from.blocks.erase(std::remove_if(newest, from.blocks.end(), take_if_empty), from.blocks.end());
  for (std::size_t index = first_moved; index < from.blocks.size(); ++index)
    note_place(from, index);
}

// The main queue moves only when objects are promoted, so without this its waste could stay for
// good.
std::optional<QueuedBlock> Log::pop_wasteful() {
  // Over an eighth, or the evictor would keep the block as it is.
  constexpr std::size_t kWasteDivisor = 5;
  constexpr int kBlocksToCheck = 4;
  Fifo& main = fifo(Queue::kMain);
  for (int i = 0; i < kBlocksToCheck && !main.blocks.empty(); ++i) {
    waste_cursor_ = (waste_cursor_ + 1) % main.blocks.size();
    QueuedBlock found = main.blocks[waste_cursor_];
    if (waste_in(found) < found.block.bytes / kWasteDivisor) continue;
    if (arena_.is_segment(found.block)) waste_of(found.block.begin) = 0;
    take_out(main, waste_cursor_);
    found.early = true;
    return found;
  }
  return std::nullopt;
}

std::optional<QueuedBlock> Log::pop_closing() {
  const Block page = arena_.closing_page();
  if (gathered_page_.load(std::memory_order_relaxed) != page.begin &&
      gathered_page_.exchange(page.begin) != page.begin && page.bytes != 0) {
    gather_closing(page);
  }
  if (!has_closing_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(lock_);
  if (closing_.empty()) return std::nullopt;
  const QueuedBlock victim = closing_.back();
  closing_.pop_back();
  has_closing_ = !closing_.empty();
  return victim;
}

void Log::gather_closing(Block page) {
  seal_if([&](const Block& segment) { return page.contains(segment.begin); });
  const std::lock_guard lock(lock_);
  for (const char* segment = page.begin; segment != page.end(); segment += arena_.segment_bytes()) {
    for (Fifo& each : fifos_) {
      const std::size_t index = places_[segment_of(segment)] - each.first_place;
      if (index >= each.blocks.size() || each.blocks[index].block.begin != segment) continue;
      closing_.push_back(take_out(each, index));
      closing_.back().early = closing_.back().queue == Queue::kMain;
    }
  }
  has_closing_ = !closing_.empty();
}

std::optional<QueuedBlock> Log::pop_victim(Instant now, double shortage) {
  const std::lock_guard lock(lock_);
  const auto exceeds = [&](Queue queue, double percent) {
    std::size_t total = 0;
    for (const Fifo& each : fifos_) total += each.bytes;
    return static_cast<double>(fifo(queue).bytes) * 100 > static_cast<double>(total) * percent;
  };
  const auto outlived = [&](Queue queue, Duration lifetime) {
    return !fifo(queue).blocks.empty() && now >= fifo(queue).blocks.front().queued + lifetime;
  };
  // What a scan has read goes early, or it would take its whole share from the others, faster than
  // they can be saved.
  const bool spent = fifo(Queue::kOnce).blocks.size() > kOnceBlocksInUse &&
                     is_spent(fifo(Queue::kOnce).blocks.front());
  Queue queue = Queue::kMain;
  if (outlived(Queue::kBorrowed, kBorrowedLifetime)) {
    queue = Queue::kBorrowed;
  } else if (!fifo(Queue::kErased).blocks.empty()) {
    queue = Queue::kErased;
  } else if (const std::optional<QueuedBlock> wasteful = spent ? std::nullopt : pop_wasteful()) {
    return wasteful;
  } else if (spent || exceeds(Queue::kOnce, kOncePercent) ||
             outlived(Queue::kOnce, kOnceLifetime)) {
    queue = Queue::kOnce;
  } else if (exceeds(Queue::kProbation,
                     std::lerp(kProbationPercent, kLeastProbationPercent, shortage)) ||
             fifo(Queue::kMain).blocks.empty()) {
    queue = Queue::kProbation;
  }
  if (queue == Queue::kProbation) has_uncleaned_.store(true, std::memory_order_relaxed);
  return pop_oldest(queue);
}

// A caller that has fallen behind skips the segments that it would finish too late.
std::optional<Block> Log::next_to_clean(std::size_t lead_bytes) {
  if (!has_uncleaned_.load(std::memory_order_relaxed)) return std::nullopt;
  const std::lock_guard lock(lock_);
  const Fifo& probation = fifo(Queue::kProbation);
  const std::size_t lead =
      std::min(lead_bytes / arena_.segment_bytes(), probation.blocks.size() / 2);
  cleaning_place_ = std::max(cleaning_place_, probation.first_place + (lead / 4));
  while (cleaning_place_ < probation.first_place + lead) {
    const Block block = probation.blocks[cleaning_place_++ - probation.first_place].block;
    if (arena_.is_segment(block)) return block;
  }
  has_uncleaned_.store(false, std::memory_order_relaxed);
  return std::nullopt;
}

std::optional<QueuedBlock> Log::pop_borrowed() {
  const std::lock_guard lock(lock_);
  return pop_oldest(Queue::kBorrowed);
}

std::optional<QueuedBlock> Log::pop_oldest(Queue queue) {
  Fifo& from = fifo(queue);
  if (from.blocks.empty()) return std::nullopt;
  return take_out(from, 0);
}

}  // namespace farheap::runtime
