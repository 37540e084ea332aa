#include "containers/cache/pending_puts.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/cache/cache_entry.hpp"
#include "containers/cache/entry_headers.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kMostBytes = std::size_t{256} << 10;
constexpr std::size_t kLookupBatch = 64;

}  // namespace

PendingPuts::PendingPuts(runtime::Space& space, EntryHeaders& headers, Apply apply)
    : space_(space),
      headers_(headers),
      apply_(std::move(apply)),
      room_(space.heap().budget().for_pending_puts()) {}

bool PendingPuts::try_take_room(std::size_t bytes) {
  return added_ - applied_ < kMostPuts && bytes_ + bytes <= kMostBytes &&
         room_.try_grow_to(kBytesOfSlots + bytes_ + bytes);
}

void PendingPuts::give_back_spare_room() {
  if (applied_ == added_) slots_ = std::vector<Slot>();
  room_.shrink_to(slots_.empty() ? 0 : kBytesOfSlots + bytes_);
}

bool PendingPuts::try_add(std::string_view key, std::string_view value, std::int64_t expires_ms,
                          FunctionRef<void()> added) {
  if (key.size() > kMaxKeyBytes || value.size() > kMaxChunkBytes) return false;
  const std::size_t bytes = key.size() + value.size();
  const runtime::OpenWrite change(space_);
  std::unique_lock lock(add_mutex_);
  while (!try_take_room(bytes)) {
    if (applied_ == added_) return false;
    lock.unlock();
    apply_before(std::min(applied_ + kLookupBatch / 4, added_.load()));
    lock.lock();
  }
  const std::uint64_t hash = space_.hash(key);
  const std::uint64_t cost = protocol::footprint(key.size(), sizeof(EntryHeader) + value.size());
  if (!space_.try_charge(hash, cost)) {
    give_back_spare_room();
    return false;
  }
  slots_.resize(kMostPuts);
  Slot& next = slot(added_);
  next.put.key = key;
  next.put.value = value;
  next.put.expires_ms = expires_ms;
  next.put.used = next.handed_over = false;
  next.hash = hash;
  next.credit_bytes = cost;
  bytes_ += bytes;
  ++listed(next.hash);
  // From here a call on the key waits for the lock, and only after this can the put be applied.
  added();
  ++added_;
  space_.wake_attachment();
  space_.heap().note_plain_write();
  lock.unlock();
  if (added_ - looked_up_ >= std::min(kLookupBatch, kMostBytes / 4 / bytes)) {
    std::unique_lock applying(apply_mutex_, std::defer_lock);
    if (runtime::AbandonedCalls::try_lock(applying)) start_lookups();
  }
  return true;
}

void PendingPuts::start_lookups() {
  std::array<std::string_view, kLookupBatch> keys;
  const std::size_t count = std::min<std::uint64_t>(keys.size(), added_ - looked_up_);
  for (std::size_t i = 0; i < count; ++i) keys[i] = slot(looked_up_ + i).put.key;
  headers_.look_ahead({keys.data(), count}, Access::kNormal);
  looked_up_ += count;
}

bool PendingPuts::find_if_listed(std::string_view key, FunctionRef<void(Put&)> visit) {
  const std::uint64_t hash = space_.hash(key);
  if (listed(hash) == 0) return false;
  const std::lock_guard lock(add_mutex_);
  for (std::uint64_t end = added_; end > applied_; --end) {
    Slot& found = slot(end - 1);
    if (found.hash != hash || found.put.key != key) continue;
    if (!found.handed_over) visit(found.put);
    return !found.handed_over;
  }
  return false;
}

const PendingPuts::Put& PendingPuts::hand_over() {
  const std::lock_guard lock(add_mutex_);
  Slot& first = slot(applied_);
  first.handed_over = true;
  return first.put;
}

void PendingPuts::settle_if_listed(std::string_view key) {
  const std::uint64_t hash = space_.hash(key);
  if (listed(hash) == 0) return;
  std::unique_lock lock(add_mutex_);
  std::uint64_t end = added_;
  while (end > applied_ && slot(end - 1).hash != hash) --end;
  lock.unlock();
  apply_before(end);
}

// It may also end by others' work, so a flush does not depend on winning the lock.
void PendingPuts::apply_before(std::uint64_t number) {
  if (applied_ >= number) return;
  const runtime::OpenChange change(space_.gate());
  const runtime::OwnChanges already_admitted;
  std::unique_lock applying(apply_mutex_, std::defer_lock);
  const auto ready = [&] {
    return applied_ >= number || runtime::AbandonedCalls::try_lock(applying);
  };
  runtime::OpenHeap& heap = space_.heap();
  runtime::Patience patience = heap.patience(Clock::now());
  for (std::uint64_t seen = applied_; !ready();) {
    if (runtime::wait_no_later_than(patience.next_look(), ready)) break;
    patience.look(Clock::now());
    if (std::exchange(seen, applied_) != applied_) patience.note_progress();
    if (patience.is_spent()) heap.throw_unavailable();
  }
  while (applied_ < number) apply_first();
}

void PendingPuts::clear_all(FunctionRef<void()> cut_off) {
  const std::lock_guard lock(add_mutex_);
  for (std::uint64_t number = applied_; number < added_; ++number) {
    if (!slot(number).handed_over) slot(number).put.expires_ms = EntryHeader::kCleared;
  }
  cleared_ = added_.load();
  cut_off();
}

void PendingPuts::apply_first() {
  if (looked_up_ == applied_ || added_ - looked_up_ >= kLookupBatch) start_lookups();
  pause_point("cache.applying");
  Slot& first = slot(applied_);
  try {
    runtime::Headroom headroom(space_, first.put.key, sizeof(EntryHeader) + first.put.value.size());
    headroom.add_credit(first.credit_bytes);
    runtime::CallCleanup keep_the_rest([&] { first.credit_bytes = headroom.take_credit(); });
    apply_(first.put.key, headroom);
  } catch (const DataLost&) {
    space_.heap().note_lost_write();  // Whoever is applying it did not make this put.
  }
  refund(first);
  const std::lock_guard lock(add_mutex_);
  bytes_ -= first.put.key.size() + first.put.value.size();
  std::string().swap(first.put.key);
  std::string().swap(first.put.value);
  --listed(first.hash);
  ++applied_;
  give_back_spare_room();
}

void PendingPuts::refund(Slot& slot) {
  space_.refund(slot.hash, std::exchange(slot.credit_bytes, 0));
}

void PendingPuts::abandon() {
  const std::scoped_lock lock(apply_mutex_, add_mutex_);
  for (Slot& each : slots_) refund(each);
  room_ = {};  // Handles may keep this for longer than the runtime lasts.
}

}  // namespace farheap::containers
