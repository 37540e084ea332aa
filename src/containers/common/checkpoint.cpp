#include "containers/common/checkpoint.hpp"

#include <array>
#include <mutex>
#include <optional>
#include <utility>

#include "containers/common/deadlines.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

constexpr std::string_view kSummaryKey = "s";
constexpr std::string_view kMarkKey = "m";

struct CheckpointRecord {
  std::optional<std::string> bytes;
  bool is_lost = false;
};

CheckpointRecord read_checkpoint_record(const ObjectSpace& space, std::string_view key) try {
  const ReadPin pin = space.read(key);
  return {.bytes = pin ? std::optional<std::string>(pin.bytes()) : std::nullopt};
} catch (const DataLost&) {
  return {.is_lost = true};
}

}  // namespace

Checkpoint::Change::Change(Checkpoint& checkpoint)
    : change_(unwrap(checkpoint.space_).gate()), checkpoint_(checkpoint) {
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

Checkpoint::Checkpoint(ObjectSpace space, std::size_t summary_bytes,
                       runtime::IsOwnWrite is_own_write)
    : space_(std::move(space)), summary_bytes_(summary_bytes) {
  unwrap(space_).tell_own_writes_by(is_own_write);
}

// Frees must work in a full pool, and must not wait for one that is down.
WritePin Checkpoint::put_without_credit(std::string_view key, std::size_t zero_bytes) const {
  WritePin pin = unwrap(space_).overwrite(key, std::nullopt, Access::kNormal);
  unwrap(space_).resize(pin, zero_bytes, {}, /*unpaid=*/true);
  return pin;
}

bool Checkpoint::is_lost(std::string_view key) const {
  return runtime::is_in_lost_shard(unwrap(space_), key);
}

// A summary of zeros says the same as a mark.
void Checkpoint::mark() {
  const auto lock = lock_with_deadline(space_, mutex_);
  if (marked_) return;
  const bool blanks_summary = is_lost(kMarkKey) && !is_lost(kSummaryKey);
  if (blanks_summary) give_up();
  WritePin mark = blanks_summary ? put_without_credit(kSummaryKey, summary_bytes_)
                                 : put_without_credit(kMarkKey, 0);
  unwrap(space_).save_first(mark);
  marked_ = true;
  unwrap(space_).wake_attachment();
}

// A summary of zeros holds the place of the first, and is not to be trusted.
void Checkpoint::recover_once(Restore restore) {
  const auto lock = runtime::AbandonedCalls::lock(recovery_mutex_);
  if (recovered_) return;
  const runtime::OwnChanges recovery;
  space_.prefetch(std::array{kSummaryKey, kMarkKey});
  const CheckpointRecord stored = read_checkpoint_record(space_, kSummaryKey);
  const CheckpointRecord stored_mark = read_checkpoint_record(space_, kMarkKey);
  std::string summary = stored.bytes.value_or("");
  const bool marked = stored_mark.bytes || stored_mark.is_lost;
  const bool is_new = summary.empty() && !stored.is_lost && !marked;
  if (summary.empty() && !stored.is_lost) {
    unwrap(space_).keep_books([&] {
      mark();
      put_without_credit(kSummaryKey, summary_bytes_);
    });
  }
  if (summary.find_first_not_of('\0') == std::string::npos) summary.clear();
  restore(is_new                      ? State::kNew
          : marked || summary.empty() ? State::kStale
                                      : State::kExact,
          summary);
  recovered_.store(true, std::memory_order_release);
}

void Checkpoint::drop_with(FunctionRef<void()> drop) {
  const auto lock = lock_with_deadline(space_, mutex_);
  drop();
  marked_ = false;
}

void Checkpoint::save(FunctionRef<std::string()> summarise) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && recovered_ && marked_) unmark(summarise);
  if (marked_) unwrap(space_).wake_attachment();
}

void Checkpoint::unmark(FunctionRef<std::string()> summarise) {
  if (has_given_up_ || is_lost(kSummaryKey) || is_lost(kMarkKey)) return;
  marked_ = false;
  if (changes_ != 0 || has_given_up_) {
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
