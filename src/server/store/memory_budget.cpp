#include "server/store/memory_budget.hpp"

#include <malloc.h>

#include <algorithm>

#include "base/check.hpp"

namespace farheap::server {
namespace {

/// Small buffers leave this much for the writes and replies that they lead to.
constexpr std::size_t kWorkingBytes = std::size_t{1} << 20;

}  // namespace

// Left alone, glibc keeps up to 64 MiB of freed buffers for each thread.
void tune_allocator() {
  ::mallopt(M_MMAP_THRESHOLD, kLargeBufferBytes);  // NOLINT(concurrency-mt-unsafe)
  ::mallopt(M_TRIM_THRESHOLD, kLargeBufferBytes);  // NOLINT(concurrency-mt-unsafe)
}

MemoryBudget::Charge::Charge(MemoryBudget& budget, Kind kind, std::size_t bytes)
    : budget_(&budget), kind_(kind), bytes_(bytes) {
  budget.add(kind, static_cast<std::int64_t>(bytes));
}

MemoryBudget::Charge& MemoryBudget::Charge::operator=(Charge&& other) noexcept {
  shrink_to(0);
  budget_ = other.budget_;
  kind_ = other.kind_;
  bytes_ = std::exchange(other.bytes_, 0);
  return *this;
}

void MemoryBudget::Charge::shrink_to(std::size_t bytes) {
  if (bytes >= bytes_) return;
  budget_->add(kind_, -static_cast<std::int64_t>(std::exchange(bytes_, bytes) - bytes));
}

MemoryBudget::Turn::Turn(MemoryBudget& budget, std::size_t bytes) : budget_(budget), bytes_(bytes) {
  const std::lock_guard hold(budget_.line_mutex_);
  place_ = budget_.line_.insert(budget_.line_.end(), this);
}

MemoryBudget::Turn::~Turn() {
  const std::lock_guard hold(budget_.line_mutex_);
  budget_.line_.erase(place_);
}

MemoryBudget::MemoryBudget(PagePool& pages, const MemoryPlan& plan)
    : pages_(pages),
      plan_(plan),
      roomy_bytes_(plan.held_bytes -
                   std::min(plan.held_bytes, plan.counted_bytes - plan.held_bytes)) {
  set_ceiling();
}

std::optional<MemoryBudget::Charge> MemoryBudget::try_charge(std::size_t bytes, const Turn* turn) {
  if (bytes <= kLargeBufferBytes) {
    if (!has_room(bytes + kWorkingBytes)) return std::nullopt;
    return Charge(*this, Kind::kSmallBuffer, bytes);
  }
  const std::lock_guard hold(line_mutex_);
  if (!has_room(bytes + bytes_owed_to_others(turn) + kSmallBuffersBytes)) return std::nullopt;
  return Charge(*this, Kind::kLargeBuffer, bytes);
}

// A turn that could not be served even with no other buffer holds nobody up.
std::size_t MemoryBudget::bytes_owed_to_others(const Turn* turn) const {
  for (const Turn* earlier : line_) {
    if (earlier == turn) break;
    const bool fits = held_bytes() + earlier->bytes_ + kSmallBuffersBytes <= plan_.counted_bytes;
    if (fits && earlier->bytes_ > kLargeBufferBytes) return earlier->bytes_;
  }
  return 0;
}

bool MemoryBudget::make_room(std::size_t bytes) {
  const auto fits = [&] { return resident_bytes() + bytes <= plan_.counted_bytes; };
  const auto trim_malloc = [this](std::uint64_t if_over_bytes) {
    if (malloc_peak_ <= malloc_bytes() + if_over_bytes) return;
    malloc_peak_ = malloc_bytes();
    ::malloc_trim(0);
    set_ceiling();
  };
  if (held_bytes() + buffer_bytes() + bytes <= plan_.counted_bytes) {
    const std::lock_guard hold(freeing_mutex_);
    trim_malloc(kWorkingBytes);
    while (!fits() && pages_.release_spare()) {
    }
    if (!fits()) trim_malloc(0);
    if (fits()) return true;
  }
  ++shortages_;
  return false;
}

void MemoryBudget::add(Kind kind, std::int64_t bytes) {
  const std::uint64_t before = charged_[static_cast<std::size_t>(kind)].fetch_add(bytes);
  FARHEAP_CHECK(static_cast<std::int64_t>(before) + bytes >= 0);
  bool changed = kind == Kind::kLargeBuffer;
  const std::uint64_t now = malloc_bytes();
  for (std::uint64_t peak = malloc_peak_; peak < now && !changed;) {
    changed = malloc_peak_.compare_exchange_weak(peak, now);
  }
  if (changed) set_ceiling();
}

void MemoryBudget::set_ceiling() {
  const std::uint64_t taken = outside_bytes() + kSmallBuffersBytes;
  pages_.set_ceiling(plan_.counted_bytes - std::min(plan_.counted_bytes, taken));
}

}  // namespace farheap::server
