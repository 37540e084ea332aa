#include "runtime/memory/evicted_keys.hpp"

#include <algorithm>
#include <bit>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// Half of the room that eviction keeps free, so taking it stalls no one.
constexpr std::size_t kBudgetShare = 128;
// Its size is fixed, and a default budget can shrink.
constexpr std::size_t kLargestBudgetShare = 32;
constexpr std::size_t kFilterStepBytes = 4 * kKiB;
// Most containers look for a record or two of their own when they open.
constexpr std::int32_t kAnswersWorthAFilter = 64;
// Each use of the filter is a cache miss, and an answer pays for this many.
constexpr std::int32_t kUsesPerAnswer = 16;
constexpr std::int32_t kMostMerit = 1024;
// Bits and uses are counted for one word of this many.
constexpr std::size_t kSampling = 64;

std::uint64_t bits_of(std::uint64_t hash) {
  return (std::uint64_t{1} << (hash % 64)) | (std::uint64_t{1} << (hash / 64 % 64));
}

}  // namespace

EvictedKeys::EvictedKeys(Arena& arena)
    : arena_(arena),
      filter_(std::max<std::size_t>(arena.limit_bytes() / kBudgetShare / kFilterStepBytes, 1) *
                  kFilterStepBytes,
              Mapping::Pages::kSmall) {}

std::size_t EvictedKeys::word_of(std::uint64_t hash) const {
  return (hash >> 32) * (filter_.size() / sizeof(std::uint64_t)) >> 32;
}

std::atomic<std::uint64_t>& EvictedKeys::word(std::size_t index) const {
  return reinterpret_cast<std::atomic<std::uint64_t>*>(filter_.data())[index];
}

void EvictedKeys::start(Record& record) {
  stop(record);
  record.merit_ = 0;
  record.state_ = kNoneLeft;
}

void EvictedKeys::stop(Record& record) {
  const std::lock_guard lock(mutex_);
  if (record.state_.exchange(kUnknown) == generation_ && --members_ == 0) end_generation();
}

void EvictedKeys::add(Record& record, std::uint64_t hash) {
  if (record.state_ == kNoneLeft) join(record);
  count_use(record, hash, false);
  const std::uint32_t generation = record.state_;
  if (generation != generation_) return stop(record);
  const std::size_t index = word_of(hash);
  const std::uint64_t bits = bits_of(hash);
  if ((word(index) & bits) == bits) return;
  const auto added = static_cast<std::size_t>(std::popcount(bits & ~word(index).fetch_or(bits)));
  // With seven bits in eight set, it rules out less than a quarter of the new keys.
  if (index % kSampling != 0 || (sampled_bits_ += added) * kSampling < filter_.size() * 7) return;
  const std::lock_guard lock(mutex_);
  if (generation == generation_) end_generation();
}

bool EvictedKeys::lacks(Record& record, std::uint64_t hash) {
  const std::uint32_t state = record.state_;
  if (state == kNoneLeft) {
    if (record.merit_.load(std::memory_order_relaxed) < kAnswersWorthAFilter) ++record.merit_;
    return true;
  }
  // The second look catches a filter that was wiped meanwhile.
  const bool lacking = state == generation_ &&
                       (word(word_of(hash)) & bits_of(hash)) != bits_of(hash) &&
                       state == generation_;
  count_use(record, hash, lacking);
  return lacking;
}

// Threads that race may count once, which is as good.
void EvictedKeys::count_use(Record& record, std::uint64_t hash, bool answered) {
  if (word_of(hash) % kSampling != 0) return;
  const std::int32_t merit = record.merit_ + (answered ? kUsesPerAnswer : -1);
  record.merit_ = std::min(merit, kMostMerit);
  if (merit <= 0) stop(record);
}

bool EvictedKeys::fits_budget() const {
  return filter_.size() <= arena_.limit_bytes() / kLargestBudgetShare;
}

void EvictedKeys::follow_limit() {
  const std::lock_guard lock(mutex_);
  if (members_ != 0 && !fits_budget()) end_generation();
}

void EvictedKeys::join(Record& record) {
  const std::lock_guard lock(mutex_);
  if (record.state_ != kNoneLeft) return;
  const bool worthwhile = record.merit_ >= kAnswersWorthAFilter && fits_budget();
  if (worthwhile && members_++ == 0) arena_.charge(static_cast<std::int64_t>(filter_.size()));
  record.merit_ = kMostMerit;
  record.state_ = worthwhile ? generation_.load() : kUnknown;
}

// The lock keeps the next generation's members out until the filter is blank.
void EvictedKeys::end_generation() {
  ++generation_;
  members_ = 0;
  sampled_bits_ = 0;
  filter_.release(0, filter_.size());
  arena_.charge(-static_cast<std::int64_t>(filter_.size()));
}

}  // namespace farheap::runtime
