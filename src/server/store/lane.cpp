#include "server/store/lane.hpp"

#include <algorithm>
#include <utility>

#include "server/store/store.hpp"
#include "server/store/table.hpp"

namespace farheap::server {
namespace {

constexpr int kMovesPerSlice = 16;
constexpr std::uint64_t kMovedBytesPerSlice = std::uint64_t{16} << 10;
constexpr std::size_t kFreesPerSlice = 64;
/// More batches wait only while another lane has lost its core.
constexpr std::size_t kUsuallyWaiting = 64;

}  // namespace

Lane::Lane(Store& store) : store_(store), arena_(store.pages_) {
  if (store.flash_) flash_ = std::make_unique<LaneFlash>(*store.flash_);
}

Lane::~Lane() = default;

void Lane::enter() {
  // Epoch zero blocks all freeing while the real one is read. So a thread that frees either waits
  // for this lane, or unlinked its slots before this lane could reach them.
  epoch_.store(0);
  epoch_.store(store_.epoch_.load());
}

void Lane::quiesce() {
  if (loaded_bytes_ != 0) free_loaded();
  if (!open_.empty()) open_.epoch = store_.epoch_.fetch_add(1) + 1;
  const std::uint64_t now = store_.epoch_.load(std::memory_order_acquire);
  if (epoch_.load(std::memory_order_relaxed) != now) epoch_.store(now, std::memory_order_release);
  if (open_.empty() && waiting_.empty()) return;

  const std::uint64_t oldest = oldest_epoch_in_use();
  if (!open_.empty() && open_.epoch > oldest) {
    if (waiting_.size() >= kUsuallyWaiting) {
      const std::size_t slots = open_.slots.capacity() + open_.overwritten.capacity();
      open_.charge = store_.budget_.charge_lasting(sizeof open_ + (slots * sizeof(void*)));
    }
    waiting_.push_back(std::exchange(open_, {}));
  } else {
    reclaim(open_);
  }
  // Two batches at a time drain a backlog without stalling on it.
  for (int i = 0; i < 2 && !waiting_.empty() && waiting_.front().epoch <= oldest; ++i) {
    reclaim(waiting_.front());
    waiting_.pop_front();
  }
}

void Lane::leave() {
  quiesce();
  epoch_.store(kAway, std::memory_order_release);
}

std::pmr::memory_resource& Lane::metadata() { return store_.metadata_; }

void Lane::retire(Slot* slot) {
  __builtin_prefetch(&store_.pages_.page_of(slot), 1);
  open_.slots.push_back(slot);
}

void Lane::discard(std::unique_ptr<Table> table) {
  table->close();
  store_.discarded_bytes_ += table->footprint();
  open_.tables.push_back(std::move(table));
}

bool Lane::tidy(absl::FunctionRef<void()> between) {
  const bool freed = free_discarded();
  return compact(between) || freed;
}

std::uint64_t Lane::oldest_epoch_in_use() const {
  std::uint64_t oldest = kAway;
  for (const auto& lane : store_.lanes_) oldest = std::min(oldest, lane->epoch_.load());
  return oldest;
}

void Lane::reclaim(Retired& retired) {
  arena_.recycle(retired.overwritten, retired.slots);
  retired.overwritten.clear();
  Arena::free(store_.pages_, retired.slots);
  retired.slots.clear();
  retired.others.clear();
  for (const auto& [place, value_bytes] : retired.records)
    flash_->space.release(place, record_bytes(value_bytes));
  retired.records.clear();
  for (auto& table : retired.tables) discarded_.push_back(std::move(table));
  retired.tables.clear();
}

bool Lane::compact(absl::FunctionRef<void()> between) {
  if (!arena_.needs_compaction()) return false;
  std::uint64_t moved = 0;
  for (int i = 0; i < kMovesPerSlice && moved < kMovedBytesPerSlice; ++i) {
    Slot* slot = arena_.next_to_move();
    if (slot == nullptr) break;
    // Another thread may free the slot meanwhile. Its label then names no table, or the wrong one,
    // and in neither case does a link lead to it.
    if (Table* table = store_.find_table(slot->owner())) moved += table->move(*this, slot);
    between();
  }
  moved_bytes_.fetch_add(moved, std::memory_order_relaxed);
  return true;
}

bool Lane::free_discarded() {
  if (discarded_.empty()) return false;
  Table& table = *discarded_.front();
  const std::uint64_t before = table.footprint();
  const bool finished = table.dismantle(*this, kFreesPerSlice);
  store_.discarded_bytes_ -= before - table.footprint();
  if (finished) discarded_.pop_front();
  return true;
}

}  // namespace farheap::server
