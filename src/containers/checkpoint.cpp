#include "containers/checkpoint.hpp"

#include <mutex>
#include <utility>

#include "farheap/errors.hpp"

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
    : space_(std::move(space)), void_summary_(summary_bytes, '\0') {}

void Checkpoint::mark() {
  const std::lock_guard lock(mutex_);
  if (marked_) return;
  try {
    space_.put_first(kMarkKey, {});
  } catch (const PoolFull&) {
    // Frees must work in a full pool, and this write needs no room.
    space_.put_first(kSummaryKey, void_summary_);
    summary_voided_ = true;
  }
  marked_ = true;
}

void Checkpoint::recover_once(FunctionRef<bool(std::string_view)> restore,
                              FunctionRef<void()> rebuild) {
  const std::lock_guard lock(recovery_mutex_);
  if (recovered_) return;
  std::string summary;
  if (const ReadPin pin = space_.read(kSummaryKey)) summary = pin.bytes();
  if (summary.empty()) {
    space_.put(kSummaryKey, void_summary_);
    summary = void_summary_;
  }
  const bool marked = static_cast<bool>(space_.read(kMarkKey));
  if (marked || summary == void_summary_ || !restore(summary)) {
    const Change change(*this);
    rebuild();
  }
  recovered_.store(true, std::memory_order_release);
}

void Checkpoint::save(FunctionRef<std::string()> summarise) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !recovered_ || !marked_ || summary_voided_) return;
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
  }
}

}  // namespace farheap::containers
