// The list of all pin tables, which `fork` and `exit` go through.
#include <absl/cleanup/cleanup.h>
#include <linux/membarrier.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

using PinTables = std::vector<std::shared_ptr<PinTable>>;

// A table's lock comes before this one.
struct TableList {
  SpinLock lock;
  std::map<std::uint64_t, PinTable*> by_serial;
  /// Those that may be half changed, and so never end.
  PinTables of_parent;
};

constinit std::atomic<std::uint64_t> tables_made{0};
// One thread forks at a time.
constinit PinTables* locked_for_fork = nullptr;

// As if every thread of the process had made a full fence just now.
bool try_fence_all_threads() {
  return syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0 &&
         syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == 0;
}

}  // namespace

alignas(kCacheLineBytes) constinit std::atomic<std::uint32_t> PinTable::onlookers_{0};

std::shared_ptr<PinTable> PinTable::make(ThreadHazards& thread) {
  std::shared_ptr<PinTable> table(new PinTable(thread, ++tables_made));
  table->add_to_list();
  return table;
}

void PinTable::add_to_list() {
  auto& list = per_process<TableList>();
  const std::lock_guard lock(list.lock);
  list.by_serial.emplace(serial_, this);
}

PinTable::~PinTable() {
  auto& list = per_process<TableList>();
  const std::lock_guard lock(list.lock);
  list.by_serial.erase(serial_);
}

std::vector<std::shared_ptr<PinTable>> PinTable::all() {
  PinTables tables;
  auto& list = per_process<TableList>();
  const std::lock_guard lock(list.lock);
  tables.reserve(list.by_serial.size());
  for (const auto& [serial, table] : list.by_serial) {
    if (auto alive = table->weak_from_this().lock()) tables.push_back(std::move(alive));
  }
  return tables;
}

void PinTable::wait_for_onlooker() const { const std::lock_guard lock(lock_); }

// After the fence, a holder that begins a call has either been seen to, or takes the lock first.
void PinTable::look_at_guards(const Block& memory, FunctionRef<void(PinTable&, Pin)> look) {
  const auto is_wanted = [&](const Held& held) {
    return held.is_at_rest() && memory.contains(held.get());
  };
  const PinTables tables = all();
  std::vector<PinTable*> likely;
  for (const auto& table : tables) {
    const std::lock_guard lock(table->lock_);
    if (std::ranges::any_of(table->places_, is_wanted)) likely.push_back(table.get());
  }
  if (likely.empty()) return;
  ++onlookers_;
  const absl::Cleanup leave = [] { --onlookers_; };
  if (!try_fence_all_threads()) return;
  for (PinTable* table : likely) {
    const std::lock_guard lock(table->lock_);
    for (Pin pin = 0; pin < table->places_.size(); ++pin) {
      if (is_wanted(table->place(pin))) look(*table, pin);
    }
  }
}

bool PinTable::any_pin_in(const Block& memory) {
  for (const auto& table : all()) {
    const std::lock_guard lock(table->lock_);
    const auto is_there = [&](const Held& held) { return memory.contains(held.get()); };
    if (!table->is_background() && std::ranges::any_of(table->places_, is_there)) return true;
  }
  return ThreadHazards::any([&](const ThreadHazards&, std::uint32_t slot, const Entry* entry) {
    return slot != ThreadHazards::kLookupSlot && memory.contains(entry);
  });
}

void PinTable::before_fork(FunctionRef<void(const Entry*)> show) {
  PinTables tables = all();
  for (const auto& table : tables) {
    table->lock_.lock();
    for (const Held& held : table->places_) {
      if (const Entry* entry = held.get()) show(entry);
    }
  }
  ThreadHazards::any([&](const ThreadHazards&, std::uint32_t slot, const Entry* entry) {
    if (slot != ThreadHazards::kLookupSlot) show(entry);
    return false;
  });
  locked_for_fork = new PinTables(std::move(tables));
}

void PinTable::after_fork_in_parent() {
  const std::unique_ptr<PinTables> tables(std::exchange(locked_for_fork, nullptr));
  for (const auto& table : *tables) table->lock_.unlock();
}

// The child has a new list, for the forking thread's tables.
void PinTable::after_fork_in_child() {
  // Other threads' lookups never end here, and a gate that drains would wait for them.
  ThreadHazards::any([](const ThreadHazards& thread, std::uint32_t slot, const Entry*) {
    if (slot == ThreadHazards::kLookupSlot) const_cast<HazardSlot&>(thread.slots[slot]) = nullptr;
    return false;
  });
  if (locked_for_fork == nullptr) return;
  const auto* const own = static_cast<const PinTable*>(running_caller);
  const std::unique_ptr<PinTables> tables(std::exchange(locked_for_fork, nullptr));
  for (const auto& table : *tables) {
    table->lock_.unlock();
    table->is_holder_in_parent_ = own == nullptr || &table->thread_ != &own->thread_;
    table->is_holder_in_parent_ ? per_process<TableList>().of_parent.push_back(table)
                                : table->add_to_list();
  }
}

}  // namespace farheap::runtime
