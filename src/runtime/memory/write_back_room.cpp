#include "runtime/memory/write_back_room.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// When the pool is the limit, each saver's rate follows its share.
constexpr WriteBackRoom::Bytes kSharePercent = {70, 20, 10};
constexpr WriteBackRoom::Bytes kSharePercentBesideLateBarrier = {35, 55, 10};
constexpr std::size_t kBudgetBytesPerAllowedByte = 80;
// What a budget has beyond a small one goes sooner to the outbox, until batches have their full
// size.
constexpr std::size_t kBudgetWithSmallBatches = 128 * kMiB;
constexpr std::size_t kBudgetBytesPerBatchingByte = 28;
// A saver may borrow this share of the budget, in steps, while the other share stays free.
constexpr std::int64_t kBudgetBytesPerBorrowedByte = 64;
constexpr std::int64_t kBudgetBytesPerUnlentByte = 128;
constexpr std::int64_t kBudgetBytesPerByteLentBesideDisks = 24;
constexpr std::int64_t kLoanStepBytes = 256 * kKiB;

}  // namespace

std::int64_t WriteBackRoom::Copying::large_bytes(std::span<const Resident> entries) {
  std::size_t bytes = 0;
  for (const Resident& each : entries) {
    if (each.entry->value_bytes() >= kLargeBytes) bytes += each.entry->value_bytes();
  }
  return static_cast<std::int64_t>(bytes);
}

WriteBackRoom::Copying::Copying(WriteBackRoom& room, Saver saver, std::span<const Resident> entries)
    : room_(room) {
  is_large_ = (bytes_[static_cast<std::size_t>(saver)] = large_bytes(entries)) != 0;
  if (!is_large_) return;
  ++room_.copying_;
  room_.take(bytes_);
}

WriteBackRoom::Copying::~Copying() {
  if (!is_large_) return;
  room_.give_back(bytes_);
  --room_.copying_;
}

WriteBackRoom::WriteBackRoom(Arena& arena, std::function<std::int64_t()> free_bytes)
    : arena_(arena), free_bytes_(std::move(free_bytes)) {
  follow_limit();
}

void WriteBackRoom::follow_limit() {
  const std::size_t limit = arena_.limit_bytes();
  const std::size_t for_batches = std::min(
      (limit - std::min(limit, kBudgetWithSmallBatches)) / kBudgetBytesPerBatchingByte, 10 * kMiB);
  allowance_bytes_ = static_cast<std::int64_t>(
      std::clamp(std::max(limit / kBudgetBytesPerAllowedByte, for_batches), kMiB, 64 * kMiB));
  settle_charge();
}

bool WriteBackRoom::has_room(std::size_t saver) const {
  return total_ < allowance_bytes_ / 3 || queued_[saver] < share_bytes(saver) + borrowed_[saver];
}

// A race may leave a saver admitted in error, until it next takes room.
void WriteBackRoom::publish_room() {
  for (std::size_t saver = 0; saver < kSavers; ++saver) {
    if (const bool has = has_room(saver); had_room_[saver] != has) had_room_[saver] = has;
  }
}

std::int64_t WriteBackRoom::most_loan_bytes(std::size_t saver) const {
  const auto limit = static_cast<std::int64_t>(arena_.limit_bytes());
  const std::int64_t usual = limit / kBudgetBytesPerBorrowedByte;
  if (saver != static_cast<std::size_t>(Saver::kBarrier)) return usual;
  return std::clamp(stall_room_bytes_ / 2, usual, limit / kBudgetBytesPerByteLentBesideDisks);
}

void WriteBackRoom::borrow(std::size_t saver) {
  const auto limit = static_cast<std::int64_t>(arena_.limit_bytes());
  std::int64_t loan = borrowed_[saver];
  const std::int64_t wanted = queued_[saver] - share_bytes(saver) + kLoanStepBytes;
  if (wanted > loan && wanted <= most_loan_bytes(saver) &&
      free_bytes_() - (wanted - loan) >= limit / kBudgetBytesPerUnlentByte &&
      borrowed_[saver].compare_exchange_strong(loan, wanted)) {
    settle_charge();
  }
}

// It keeps room for twice what is queued, since half of that may be for a server that has stopped.
void WriteBackRoom::repay(std::size_t saver) {
  for (std::int64_t loan = borrowed_[saver]; loan != 0;) {
    const std::int64_t kept = std::max<std::int64_t>((2 * queued_[saver]) - share_bytes(saver), 0);
    if (kept >= loan || borrowed_[saver].compare_exchange_weak(loan, kept)) return;
  }
}

Pressure WriteBackRoom::pressure() const {
  const std::int64_t used =
      std::max(used_sixteenths(Saver::kEviction), used_sixteenths(Saver::kCaller));
  return static_cast<Pressure>(std::clamp<std::int64_t>(used - kFullPressure, 0, kFullPressure));
}

std::int64_t WriteBackRoom::share_bytes(std::size_t saver) const {
  const Bytes& percent = late_barriers_.load(std::memory_order_relaxed) != 0
                             ? kSharePercentBesideLateBarrier
                             : kSharePercent;
  return allowance_bytes_ * percent[saver] / 100;
}

std::int64_t WriteBackRoom::used_sixteenths(Saver saver) const {
  const auto index = static_cast<std::size_t>(saver);
  return queued_[index].load(std::memory_order_relaxed) * 16 / share_bytes(index);
}

void WriteBackRoom::take(const Bytes& bytes) {
  constexpr auto kEviction = static_cast<std::size_t>(Saver::kEviction);
  count(bytes, 1);
  if (!has_room(kEviction)) borrow(kEviction);
  publish_room();
  settle_charge();
}

void WriteBackRoom::give_back(const Bytes& bytes) {
  count(bytes, -1);
  for (std::size_t saver = 0; saver < kSavers; ++saver) repay(saver);
  publish_room();
  settle_charge();
}

void WriteBackRoom::count(const Bytes& bytes, int sign) {
  std::int64_t change = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index] != 0) queued_[index] += sign * bytes[index];
    change += sign * bytes[index];
  }
  total_ += change;
}

std::int64_t WriteBackRoom::due_bytes() const {
  std::int64_t granted = allowance_bytes_;
  for (const std::atomic<std::int64_t>& loan : borrowed_) granted += loan;
  return std::max(granted, total_ - static_cast<std::int64_t>(kMiB / 2));
}

// It looks again after each change, since a caller that saw nothing to do may have raced with it.
void WriteBackRoom::settle_charge() {
  while (due_bytes() != charged_bytes_) {
    const std::lock_guard lock(charging_);
    const std::int64_t due = due_bytes();
    arena_.charge(due - charged_bytes_.exchange(due));
  }
}

}  // namespace farheap::runtime
