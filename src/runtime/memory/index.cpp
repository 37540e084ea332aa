#include "runtime/memory/index.hpp"

#include <absl/cleanup/cleanup.h>
#include <sched.h>

#include <algorithm>
#include <mutex>

#include "base/check.hpp"

namespace farheap::runtime {
namespace {

// Whoever changes a partition waits while it is moved. That takes about 25 µs with the first size.
// The second takes eight times as long, but few threads meet one partition among so many, and an
// empty table stays small.
constexpr std::size_t kBudgetBytesPerShortPartition = std::size_t{256} << 10;
constexpr std::size_t kBudgetBytesPerPartition = std::size_t{2} << 20;
constexpr std::size_t kMostShortPartitions = 1024;
constexpr std::size_t kSmallestEntryBytes = Entry::bytes_for(0, 0);

// How many buckets an insert passes before it asks for growth, and before it gives up. One that
// gives up waits for a resize, so that must not happen by chance. See journal/real-size.md.
constexpr std::uint32_t kCrowdedDistance = 4;
constexpr std::uint32_t kLongestDistance = 128;
// It also gives up at a bucket that this many have passed.
constexpr std::uint32_t kMostSpilled = 128;
// A partition never shrinks to fewer buckets than give each this many entries.
constexpr std::size_t kMostEntriesPerBucket = 5;

std::size_t partitions_for(std::size_t budget_bytes) {
  const std::size_t least = std::clamp<std::size_t>(budget_bytes / kBudgetBytesPerShortPartition,
                                                    16, kMostShortPartitions);
  return std::bit_floor(
      std::clamp<std::size_t>(budget_bytes / kBudgetBytesPerPartition, least, 65536));
}

// It leaves the locks, which a thread that came too late may hold for a moment.
void clear(Index::Bucket* begin, const Index::Bucket* end) {
  for (; begin < end; ++begin) {
    begin->spilled.store(0, std::memory_order_relaxed);
    for (Index::Slot& slot : begin->slots) slot.store(0, std::memory_order_relaxed);
  }
}

}  // namespace

Index::Index(std::span<char> memory, std::size_t budget_bytes)
    : base_(memory.data()),
      offset_mask_(memory.size() / Entry::kAlignment >> kLengthShift == 0
                       ? (std::uint64_t{1} << kLengthShift) - 1
                       : kFetchBit - 1),
      tables_(partitions_for(budget_bytes)),
      partition_mask_(tables_.size() - 1),
      most_partition_buckets_(static_cast<std::uint32_t>(2 * budget_bytes / kSmallestEntryBytes /
                                                         kBucketSlots / partitions())),
      memory_(partitions() * most_partition_buckets_ * sizeof(Bucket),
              budget_bytes >= 32 * kHugePageBytes ? Mapping::Pages::kHuge : Mapping::Pages::kSmall,
              Mapping::Use::kAddresses),
      first_bucket_(reinterpret_cast<Bucket*>(memory_.data())) {
  open_.extend_to(partitions() * kMinPartitionBuckets * sizeof(Bucket));
  for (std::size_t partition = 0; partition < partitions(); ++partition) {
    thaw(partition, {first_bucket_ + (partition * kMinPartitionBuckets), kMinPartitionBuckets});
  }
}

void Index::prepare(std::size_t first, std::size_t end) {
  open_.extend_to(end * sizeof(Bucket));
  memory_.touch(first * sizeof(Bucket), (end - first) * sizeof(Bucket));
  // Or it would be allocated with a partition frozen.
  const std::size_t most_contents = (((end / partitions()) + 1) * kBucketSlots) + 1;
  if (moving_.capacity() < most_contents) moving_.resize(2 * most_contents);
}

void Index::release_from(std::size_t first) const {
  memory_.release(first * sizeof(Bucket), memory_.size() - (first * sizeof(Bucket)));
}

Index::Slot& Index::Locked::slot_of(const Entry& entry) const {
  Slot* slot = find([&](std::uint64_t content) {
    return !is_fetch(content) && index_.entry_of(content) == &entry;
  });
  FARHEAP_CHECK(slot != nullptr);
  return *slot;
}

// It passes a bucket that is locked, since that one's holder may be spilling too.
bool Index::Locked::spill(std::uint64_t content) {
  Bucket* bucket = home_;
  const bool can_grow = table_.size < index_.most_partition_buckets_;
  for (std::uint32_t distance = 1; distance < table_.size; ++distance) {
    if (distance == kCrowdedDistance && !index_.is_crowded()) index_.crowded_ = true;
    const bool is_far = distance >= kLongestDistance ||
                        bucket->spilled.load(std::memory_order_relaxed) >= kMostSpilled;
    if (is_far && can_grow) break;
    bucket = table_.after(bucket);
    const std::unique_lock lock(bucket->lock, std::try_to_lock);
    if (!lock || !try_fill(*bucket, content)) continue;
    for (Bucket* passed = home_; passed != bucket; passed = table_.after(passed))
      passed->count_spilled(1);
    return true;
  }
  return false;
}

void Index::replace(std::uint64_t hash, const Entry& old_entry, const Entry& new_entry) {
  const Locked home(*this, hash);
  home.slot_of(old_entry).store(content_of(new_entry, hash), std::memory_order_release);
}

// Whoever locks a bucket after this has been through it sees the mark, and lets go.
Index::Table Index::freeze(std::size_t partition) {
  std::uint64_t packed = 0;
  while (((packed = tables_[partition].fetch_or(kFrozen)) & kFrozen) != 0) sched_yield();
  const Table table = unpack(packed);
  constexpr std::uint32_t kBucketsAhead = 16;
  for (Bucket& bucket : std::span(table.buckets, table.size)) {
    prefetch_for_write(&bucket + kBucketsAhead);
    bucket.lock.lock();
    bucket.lock.unlock();
  }
  return table;
}

void Index::thaw(std::size_t partition, Table table) {
  const auto first = static_cast<std::uint64_t>(table.buckets - first_bucket_);
  tables_[partition].store(first << kTagBits | table.size, std::memory_order_release);
}

void Index::wait_for_thaw(std::uint64_t hash) const {
  while ((tables_[partition_of(hash)].load() & kFrozen) != 0) sched_yield();
}

void Index::list_contents(Table table, std::vector<std::uint64_t>& contents) const {
  contents.resize((std::size_t{table.size} * kBucketSlots) + 1);
  std::size_t count = 0;
  for (const Bucket& bucket : std::span(table.buckets, table.size)) {
    for (const Slot& slot : bucket.slots) {
      contents[count] = slot.load(std::memory_order_relaxed);
      count += contents[count] != 0 ? 1 : 0;
    }
  }
  contents.resize(count);
}

void Index::glance_at(std::size_t partition, HazardSlot& hazard,
                      FunctionRef<void(const Entry&)> visit) const {
  const HazardScope scope(hazard);
  for (std::uint32_t bucket = 0;; ++bucket) {
    const Table table = unpack(tables_[partition].load(std::memory_order_acquire));
    if (bucket >= table.size) return;
    for (const Slot& slot : table.buckets[bucket].slots) {
      const std::uint64_t content = slot.load(std::memory_order_acquire);
      if (const Entry* entry = content != 0 ? protect(slot, content, hazard) : nullptr)
        visit(*entry);
    }
  }
}

void Index::for_each(std::size_t partition, FunctionRef<void(Entry&)> visit) {
  const Table table = freeze(partition);
  const absl::Cleanup done = [&] { thaw(partition, table); };
  std::vector<std::uint64_t> contents;
  list_contents(table, contents);
  std::erase_if(contents, is_fetch);
  constexpr std::size_t kEntriesAhead = 32;
  for (std::size_t at = 0; at < contents.size(); ++at) {
    if (at + kEntriesAhead < contents.size())
      prefetch_for_read(entry_of(contents[at + kEntriesAhead]));
    visit(*entry_of(contents[at]));
  }
}

double Index::load_of(std::size_t count, std::size_t stride) const {
  constexpr std::uint32_t kBucketsEach = 64;
  std::size_t slots = 0;
  std::size_t empty = 0;
  for (std::size_t partition = 0; partition < count * stride; partition += stride) {
    const Table table = unpack(tables_[partition].load());
    for (const Bucket& bucket : std::span(table.buckets, std::min(table.size, kBucketsEach))) {
      slots += kBucketSlots;
      empty += static_cast<std::size_t>(std::popcount(slots_with(bucket, 0)));
    }
  }
  return 1 - (static_cast<double>(empty) / static_cast<double>(slots));
}

std::size_t Index::move(std::size_t partition, std::size_t first_bucket, std::uint32_t buckets) {
  const Table from = freeze(partition);
  list_contents(from, moving_);
  const auto needed = static_cast<std::uint32_t>((moving_.size() / kMostEntriesPerBucket) + 1);
  const Table to{first_bucket_ + first_bucket, std::max(buckets, std::min(needed, from.size))};
  // Lookups go on finding whatever does not have to make way.
  Bucket* const from_end = from.buckets + from.size;
  Bucket* const to_end = to.buckets + to.size;
  clear(std::max(from.buckets, to.buckets), std::min(from_end, to_end));
  for (const std::uint64_t content : moving_) {
    Bucket* bucket = to.home(content >> kTagShift);
    for (; bucket->slots.back().load(std::memory_order_relaxed) != 0; bucket = to.after(bucket)) {
      bucket->count_spilled(1);
    }
    bucket->slots[static_cast<std::size_t>(std::countr_zero(slots_with(*bucket, 0)))].store(
        content, std::memory_order_release);
  }
  tables_[partition].store(first_bucket << kTagBits | kFrozen | to.size, std::memory_order_release);
  clear(from.buckets, std::min(from_end, to.buckets));
  clear(std::max(from.buckets, to_end), from_end);
  thaw(partition, to);
  return first_bucket + to.size;
}

}  // namespace farheap::runtime
