#include "runtime/memory/log.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/prefetch_to_l2.hpp"
#include "base/units.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kWarmBytes = 8 * kKiB;
// Each partition has a few that are partly filled.
constexpr std::size_t kLeastSegmentsPerPartition = 48;

}  // namespace

// Far enough ahead for a whole reply's objects.
Block Log::Lane::next_to_warm(std::size_t taken_bytes) const {
  if (std::cmp_less(limit - cursor, kWarmBytes)) return {};
  const std::size_t bytes = std::min(taken_bytes, kWarmBytes);
  return {cursor + kWarmBytes - bytes, bytes};
}

Log::Appender::~Appender() {
  const Block cold = lane_.next_to_warm(static_cast<std::size_t>(lane_.cursor - first_));
  lane_.lock.unlock();
  prefetch_to_l2(cold.begin, cold.bytes);
}

Log::Log(Arena& arena, std::size_t partitions, std::function<void()> on_taken)
    : arena_(arena),
      on_taken_(std::move(on_taken)),
      lanes_(partitions),
      queues_(arena, partitions) {
  for (std::size_t partition = 0; partition < partitions; ++partition) {
    for (std::size_t queue = 0; queue < kQueues; ++queue) {
      lanes_[partition][queue].partition = static_cast<PartitionIndex>(partition);
      lanes_[partition][queue].queue = static_cast<Queue>(queue);
    }
  }
  follow_limit();
}

void Log::follow_limit() {
  const std::size_t limit = arena_.limit_bytes();
  read_reserve_bytes_ = static_cast<std::int64_t>(
      std::clamp<std::size_t>(limit / 256, 4 * arena_.segment_bytes(), 256 * kMiB));
  const auto count = static_cast<std::uint32_t>(std::clamp<std::size_t>(
      limit / arena_.segment_bytes() / kLeastSegmentsPerPartition, 1, lanes_.size()));
  if (partitions_in_use_.exchange(count) > count) seal_all();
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

Entry* Log::try_allocate(Queue queue, Urgency urgency, std::uint32_t home, SpaceIndex space,
                         std::string_view key, std::size_t value_bytes) {
  const std::size_t bytes = Entry::bytes_for(key.size(), value_bytes);
  // The reserves are too small to spread over many partitions.
  const bool from_reserve = urgency != Urgency::kNormal && urgency != Urgency::kEviction;
  const PartitionIndex partition = from_reserve ? 0 : partition_for(home);
  if (bytes > kMaxSharedEntryBytes || urgency == Urgency::kOverdraft) {
    return allocate_large(queue, urgency, partition, space, key, value_bytes);
  }

  Lane& lane = lanes_[partition][static_cast<std::size_t>(queue)];
  Entry* entry = nullptr;
  bool advanced = false;
  {
    const std::lock_guard lock(lane.lock);
    while (std::cmp_less(lane.limit - lane.cursor, bytes)) {
      if (!advance(lane, urgency)) return nullptr;
      advanced = true;
    }
    entry = Entry::create(lane.cursor, space, key, value_bytes);
    lane.cursor += bytes;
    const Block cold = lane.next_to_warm(advanced ? kWarmBytes : std::min(bytes, kWarmBytes / 8));
    prefetch_to_l2(cold.begin, cold.bytes);
  }
  if (advanced) on_taken_();
  return entry;
}

Entry* Log::allocate_large(Queue queue, Urgency urgency, PartitionIndex partition, SpaceIndex space,
                           std::string_view key, std::size_t value_bytes) {
  const std::size_t bytes = Entry::bytes_for(key.size(), value_bytes);
  const std::optional<Block> block =
      arena_.take_large(bytes + (2 * Entry::kStartOffset), reserve_bytes(urgency));
  if (!block) return nullptr;
  const QueuedBlock bounds{*block};
  Entry* entry = Entry::create(bounds.first(), space, key, value_bytes);
  Entry::fill_gap(bounds.first() + bytes,
                  static_cast<std::size_t>(bounds.last() - bounds.first()) - bytes);
  queues_.push(*block, queue, partition);
  on_taken_();
  return entry;
}

// Moves the lane to its next gap, or else to another segment. On failure, it keeps what it has.
bool Log::advance(Lane& lane, Urgency urgency) {
  if (lane.more_gaps.empty()) {
    Offer next;
    if (urgency == Urgency::kNormal && offered_bytes() != 0) {
      const std::lock_guard lock(offers_lock_);
      if (!offers_.empty()) {
        next = std::move(offers_.back());
        offers_.pop_back();
        offered_bytes_ -= next.bytes;
      }
    }
    if (next.gaps.empty()) {
      const std::optional<Block> segment = arena_.take_segment(
          reserve_bytes(urgency) + (urgency == Urgency::kNormal ? demand_bytes() : 0),
          [&](const char* spare) { return partition_of(spare) == lane.partition; });
      if (!segment) return false;
      const Block all{segment->begin + Entry::kStartOffset,
                      segment->bytes - (2 * Entry::kStartOffset)};
      next = {*segment, {all}};
    }
    seal(lane);
    queues_.note_reuse(next.segment, lane.partition);
    lane.segment = next.segment;
    lane.more_gaps = std::move(next.gaps);
  }
  Entry::fill_gap(lane.cursor, static_cast<std::size_t>(lane.limit - lane.cursor));
  lane.cursor = lane.more_gaps.back().begin;
  lane.limit = lane.more_gaps.back().end();
  lane.more_gaps.pop_back();
  return true;
}

void Log::seal(Lane& lane) {
  if (lane.segment.begin == nullptr) return;
  const auto unused = static_cast<std::size_t>(lane.limit - lane.cursor);
  Entry::fill_gap(lane.cursor, unused);
  if (lane.queue != Queue::kMain) queues_.note_waste(lane.segment.begin, unused);
  lane.cursor = lane.limit = nullptr;
  lane.more_gaps.clear();
  queues_.push(std::exchange(lane.segment, {}), lane.queue, lane.partition);
}

void Log::seal_if(FunctionRef<bool(const Block&)> matches) {
  for (auto& lanes : lanes_) {
    for (Lane& lane : lanes) {
      const std::lock_guard lock(lane.lock);
      if (matches(lane.segment)) seal(lane);
    }
  }
}

void Log::seal_all() {
  seal_if([](const Block&) { return true; });
  std::vector<Offer> untaken;
  {
    const std::lock_guard lock(offers_lock_);
    untaken.swap(offers_);
    offered_bytes_ = 0;
  }
  for (const Offer& offer : untaken) {
    queues_.push(offer.segment, Queue::kProbation, partition_of(offer.segment.begin));
  }
}

bool Log::has_lent_enough() {
  return std::cmp_greater_equal(queues_.bytes_in(Queue::kBorrowed) + arena_.segment_bytes(),
                                read_reserve_bytes_.load());
}

void Log::offer_gaps(Block segment, std::vector<Block> gaps) {
  std::int64_t bytes = 0;
  for (const Block& gap : gaps) bytes += static_cast<std::int64_t>(gap.bytes);
  const std::lock_guard lock(offers_lock_);
  offers_.push_back({segment, std::move(gaps), bytes});
  offered_bytes_ += bytes;
}

std::optional<QueuedBlock> Log::pop_closing() {
  const Block page = arena_.closing_page();
  if (gathered_page_.load(std::memory_order_relaxed) != page.begin &&
      gathered_page_.exchange(page.begin) != page.begin && page.bytes != 0) {
    seal_if([&](const Block& segment) { return page.contains(segment.begin); });
    queues_.gather_closing(page);
  }
  return queues_.pop_closing();
}

}  // namespace farheap::runtime
