#include "server/store/store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/check.hpp"
#include "farheap/errors.hpp"
#include "server/store/memory_plan.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kBytesPerId = 16;

// Addresses cost nothing, and a prepaid write must never fail for want of them: not even while
// tombstones pile up, or old versions wait for a lane that has lost its core.
std::uint64_t address_space_for(std::uint64_t capacity_bytes) {
  constexpr std::uint64_t kMarginBytes = std::uint64_t{1} << 30;
  if (capacity_bytes > kMaxCapacityBytes) {
    throw InvalidArgument(
        fmt::format("a capacity of {} bytes is over the limit of {}: run several "
                    "servers in one failure domain",
                    capacity_bytes, kMaxCapacityBytes));
  }
  return (2 * capacity_bytes) + kMarginBytes;
}

}  // namespace

Store::Store(const StoreOptions& options)
    : pages_(address_space_for(options.memory_bytes())),
      budget_(pages_, MemoryPlan::of(options.memory_bytes(), options.lanes)) {
  if (options.flash.device != nullptr) flash_ = std::make_unique<FlashSpace>(options.flash);
  pages_.preallocate(options.preallocated_bytes, options.lanes);
  for (std::size_t i = 0; i < options.lanes; ++i) lanes_.push_back(std::make_unique<Lane>(*this));
}

std::uint64_t Store::total(LaneFlash::Share LaneFlash::* share) const {
  std::int64_t sum = 0;
  for (const auto& lane : lanes_) sum += (lane->flash()->*share).get();
  return std::max<std::int64_t>(sum, 0);
}

std::uint64_t Store::compacted_bytes() const {
  std::uint64_t bytes = budget_.held_bytes();
  for (const auto& lane : lanes_) bytes -= std::min(bytes, lane->spare_bytes());
  return bytes;
}

bool Store::must_spill_small() const {
  constexpr std::uint64_t kFromPercent = 97;
  return compacted_bytes() * 100 >= flash_->options().memory_bytes * kFromPercent;
}

TableId Store::new_table_id() {
  const std::lock_guard hold(tables_lock_);
  if (free_ids_.empty()) {
    FARHEAP_CHECK(tables_.size() <= Slot::kMaxOwner);
    tables_.push_back(nullptr);
    ids_charge_.shrink_to(0);
    ids_charge_ = budget_.charge_lasting(tables_.size() * kBytesPerId);
    return static_cast<TableId>(tables_.size() - 1);
  }
  const TableId id = free_ids_.back();
  free_ids_.pop_back();
  return id;
}

void Store::add_table(TableId id, Table& table) {
  const std::lock_guard hold(tables_lock_);
  tables_[id] = &table;
}

void Store::remove_table(TableId id) {
  const std::lock_guard hold(tables_lock_);
  FARHEAP_CHECK(tables_[id] != nullptr);
  tables_[id] = nullptr;
  free_ids_.push_back(id);
}

Table* Store::find_table(TableId id) {
  const std::lock_guard hold(tables_lock_);
  return id < tables_.size() ? tables_[id] : nullptr;
}

}  // namespace farheap::server
