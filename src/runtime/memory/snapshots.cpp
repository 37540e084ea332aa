#include "runtime/memory/snapshots.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "runtime/memory/hazards.hpp"

namespace farheap::runtime {
namespace {

// A pin may end with a bare store, so snapshots are found to have ended by whoever looks next.
class SnapshotList {
 public:
  struct Item {
    Entry* snapshot;
    const Entry* current;
  };

  static SnapshotList& of_process() { return per_process<SnapshotList>(); }

  bool is_empty() const { return is_empty_.load(); }
  /// Lends the list of those that are still pinned.
  void use(FunctionRef<void(std::vector<Item>&)> action) {
    const std::lock_guard lock(lock_);
    std::erase_if(items_, [](const Item& item) { return try_end(*item.snapshot); });
    action(items_);
    is_empty_ = items_.empty();
  }

 private:
  static bool try_end(Entry& snapshot) {
    if (snapshot.has(State::kReaders)) return false;
    if (snapshot.has(State::kBiased) && ThreadHazards::any_pins(snapshot)) return false;
    snapshot.state = State::kDead;
    return true;
  }

  SpinLock lock_;
  std::vector<Item> items_;
  std::atomic<bool> is_empty_{true};
};

using SnapshotItems = std::vector<SnapshotList::Item>;

void use_snapshots_if_any(FunctionRef<void(SnapshotItems&)> action) {
  SnapshotList& list = SnapshotList::of_process();
  if (!list.is_empty()) list.use(action);
}

}  // namespace

void Snapshots::add(Entry& snapshot, Entry& current) {
  current.change_locked(State::kBiased, 0);
  SnapshotList::of_process().use(
      [&](SnapshotItems& items) { items.push_back({&snapshot, &current}); });
}

void Snapshots::add_of_no_object(Entry& snapshot) {
  SnapshotList::of_process().use(
      [&](SnapshotItems& items) { items.push_back({&snapshot, nullptr}); });
}

void Snapshots::follow(const Entry& old, const Entry& fresh) {
  use_snapshots_if_any([&](SnapshotItems& items) {
    for (SnapshotList::Item& item : items) {
      if (item.current != &old) continue;
      item.current = &fresh;
      item.snapshot->set_space(fresh.space());
    }
  });
}

bool Snapshots::any_of(const Entry& current, FunctionRef<bool(const Entry&)> matches) {
  bool found = false;
  use_snapshots_if_any([&](SnapshotItems& items) {
    found = std::ranges::any_of(items, [&](const SnapshotList::Item& item) {
      return item.current == &current && matches(*item.snapshot);
    });
  });
  return found;
}

bool Snapshots::is_still_pinned(const Entry& snapshot) {
  use_snapshots_if_any([](SnapshotItems&) {});
  return snapshot.is_snapshot();
}

void Snapshots::forget_all_in(const Block& memory) {
  use_snapshots_if_any([&](SnapshotItems& items) {
    std::erase_if(items, [&](const auto& item) { return memory.contains(item.snapshot); });
  });
}

}  // namespace farheap::runtime
