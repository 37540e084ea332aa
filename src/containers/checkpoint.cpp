#include "containers/checkpoint.hpp"

#include <array>
#include <mutex>
#include <utility>

#include "containers/deadlines.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::containers {
namespace {

constexpr std::string_view kSummaryKey = "s";
constexpr std::string_view kMarkKey = "m";

}  // namespace

Checkpoint::Change::Change(Checkpoint& checkpoint) : checkpoint_(checkpoint) {
  // Either `save` sees this change, or this sees that the mark is going.
  ++checkpoint.changes_;
  if (checkpoint.marked_) return;
  try {
    checkpoint.mark();
  } catch (...) {
    --checkpoint.changes_;
    throw;
  }
}

Checkpoint::Checkpoint(ObjectSpace space, std::size_t summary_bytes)
    : space_(std::move(space)), summary_bytes_(summary_bytes) {}

// Frees must work in a full pool, and must not wait for one that is down.
WritePin Checkpoint::put_without_credit(std::string_view key, std::size_t zero_bytes) const {
  WritePin pin = unwrap(space_).overwrite(key, std::nullopt, Access::kNormal);
  unwrap(space_).resize(pin, zero_bytes, {}, /*unpaid=*/true);
  return pin;
}

void Checkpoint::mark() {
  const auto lock = lock_with_deadline(space_, mutex_);
  if (marked_) return;
  WritePin mark = put_without_credit(kMarkKey, 0);
  unwrap(space_).save_first(mark);
  marked_ = true;
}

// A summary of zeros holds the place of the first, and is not to be trusted.
void Checkpoint::recover_once(Restore restore) {
  const std::lock_guard lock(recovery_mutex_);
  if (recovered_) return;
  space_.prefetch(std::array{kSummaryKey, kMarkKey});
  std::string summary;
  if (const ReadPin pin = space_.read(kSummaryKey)) summary = pin.bytes();
  const bool marked = static_cast<bool>(space_.read(kMarkKey));
  const bool is_new = summary.empty() && !marked;
  if (summary.empty()) {
    mark();
    put_without_credit(kSummaryKey, summary_bytes_);
  }
  if (summary.find_first_not_of('\0') == std::string::npos) summary.clear();
  restore(is_new                      ? State::kNew
          : marked || summary.empty() ? State::kStale
                                      : State::kExact,
          summary);
  recovered_.store(true, std::memory_order_release);
}

void Checkpoint::save(FunctionRef<std::string()> summarise) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !recovered_ || !marked_) return;
  marked_ = false;
  if (changes_ != 0) {
    marked_ = true;
    return;
  }
  try {
    space_.put(kSummaryKey, summarise());
    space_.erase_last(kMarkKey);
  } catch (const PoolFull&) {
    marked_ = true;
  } catch (...) {
    marked_ = true;
    throw;
  }
}

}  // namespace farheap::containers
