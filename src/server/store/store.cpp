#include "server/store/store.hpp"

#include <fmt/format.h>

#include <mutex>

#include "farheap/errors.hpp"
#include "server/store/leaf.hpp"

namespace farheap::server {
namespace {

// Addresses cost nothing, and a prepaid write must never fail for want of them: not even while
// tombstones pile up, or old versions wait for a lane that has lost its core.
std::uint64_t address_space_for(std::uint64_t capacity_bytes) {
  constexpr std::uint64_t kMarginBytes = std::uint64_t{1} << 30;
  constexpr std::uint64_t kMaxCapacityBytes = (Leaf::kAddressableBytes / 2) - kMarginBytes;
  if (capacity_bytes > kMaxCapacityBytes) {
    throw InvalidArgument(
        fmt::format("a capacity of {} bytes is over the limit of {}: run several "
                    "servers in one failure domain",
                    capacity_bytes, kMaxCapacityBytes));
  }
  return (2 * capacity_bytes) + kMarginBytes;
}

}  // namespace

Store::Store(const StoreOptions& options) : pages_(address_space_for(options.capacity_bytes)) {
  pages_.preallocate(options.preallocated_bytes, options.lanes);
  for (std::size_t i = 0; i < options.lanes; ++i) lanes_.push_back(std::make_unique<Lane>(*this));
}

TableId Store::new_table_id() {
  const std::lock_guard hold(tables_lock_);
  if (free_ids_.empty()) {
    tables_.push_back(nullptr);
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
  tables_[id] = nullptr;
  free_ids_.push_back(id);
}

Table* Store::find_table(TableId id) {
  const std::lock_guard hold(tables_lock_);
  return id < tables_.size() ? tables_[id] : nullptr;
}

}  // namespace farheap::server
