#include "runtime/fetch_pool.hpp"

#include <algorithm>
#include <bit>
#include <memory>

#include "base/address_sanitizer.hpp"
#include "base/units.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBudgetBytesPerFetch = 64 * kKiB;
constexpr std::uint32_t kFetchesPerReserve = 64;
// Heaps beyond this many have only the common fetches.
constexpr std::size_t kMostReserves = 4096;
constexpr std::size_t kBudgetBytesPerLentByte = 64;

}  // namespace

FetchPool::FetchPool(Arena& arena, std::size_t budget_bytes)
    : common_count_(static_cast<std::uint32_t>(
          std::bit_floor(std::clamp<std::size_t>(budget_bytes / kBudgetBytesPerFetch, 256, 8192)))),
      memory_((common_count_ + (kMostReserves * kFetchesPerReserve)) * sizeof(Fetch),
              Mapping::Pages::kSmall, Mapping::Use::kAddresses),
      arena_(arena) {
  add(common_count_);
  // Or the fetches' keys would look leaked, in a program that exits with a heap open.
  if (has_address_sanitizer()) __lsan_register_root_region(memory_.data(), memory_.size());
}

FetchPool::~FetchPool() {
  if (has_address_sanitizer()) __lsan_unregister_root_region(memory_.data(), memory_.size());
  std::destroy_n(&at(0), count_.load());
}

// The reserve comes first, because it is quick to search.
Fetch* FetchPool::try_take_beyond(const Fetch& stretch, const Reserve* reserve) {
  for (Fetch& fetch : reserve != nullptr ? reserve->fetches_ : std::span<Fetch>()) {
    if (try_claim(fetch)) return &fetch;
  }
  // It goes on from the last one that it took, or a stream would pass all of its own for each.
  static constinit thread_local std::uint32_t offset = 0;
  for (std::uint32_t tries = 0; tries < common_count_; ++tries) {
    Fetch& fetch = at((number_of(stretch) + ++offset) & (common_count_ - 1));
    if (try_claim(fetch)) return &fetch;
  }
  return nullptr;
}

std::span<Fetch> FetchPool::add(std::uint32_t count) {
  open_.extend_to((count_ + count) * sizeof(Fetch));
  const std::span added(&at(count_), count);
  std::ranges::uninitialized_default_construct(added);
  count_ += count;
  arena_.charge(static_cast<std::int64_t>(added.size_bytes()));
  return added;
}

std::span<Fetch> FetchPool::take_reserve() {
  const std::lock_guard lock(mutex_);
  if (unused_reserves_.empty()) {
    return has_room_for_reserve() ? add(kFetchesPerReserve) : std::span<Fetch>();
  }
  const std::span reserve = unused_reserves_.back();
  unused_reserves_.pop_back();
  return reserve;
}

void FetchPool::give_back(std::span<Fetch> reserve) {
  const std::lock_guard lock(mutex_);
  if (!reserve.empty()) unused_reserves_.push_back(reserve);
}

bool FetchPool::has_room_for_reserve() const {
  return (count_ + kFetchesPerReserve) * sizeof(Fetch) <= memory_.size();
}

// Half of the addresses are left for heaps' reserves.
bool FetchPool::may_lend() const {
  const std::size_t loans = loans_.load(std::memory_order_relaxed);
  return loans < kMostReserves / 2 && loans * kFetchesPerReserve * sizeof(Fetch) <
                                          arena_.limit_bytes() / kBudgetBytesPerLentByte;
}

}  // namespace farheap::runtime
