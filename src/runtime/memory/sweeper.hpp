// Drops the resident entries of containers that have been emptied or have ended. They leave in the
// background, or by eviction if that comes first, so neither call takes time for what was resident.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstddef>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class Sweeper final : private EntryOwner {
 public:
  /// A sweep looks at every resident entry, so one that will free little should go slowly.
  enum class Haste : std::uint8_t { kAtLeisure, kSoon };

  explicit Sweeper(Store& store) : store_(store) {}

  /// Drops the space's entries, and then removes it. It must get no new ones.
  void add(SpaceIndex space, Haste haste);
  /// The same for a group's last spaces. It takes the place of their owners, and of those of the
  /// group's spaces that were added before. A step that is under way may still call the old ones.
  void adopt(const void* group, std::span<const SpaceIndex> spaces);
  bool has_work() const { return count_.load(std::memory_order_relaxed) != 0; }
  /// For the background thread: sweeps one partition of the index, if that is due.
  bool step(Instant now);

 private:
  using Spaces = absl::flat_hash_set<SpaceIndex>;

  void start_pass();
  void sweep(std::size_t partition);
  void remove_emptied();

  bool try_save(std::span<const Resident> dirty, bool admitted) override;
  bool is_saved(const Resident& /*resident*/) const override { return true; }
  void on_leaving(std::span<const Leaver> /*leavers*/) override {}
  void on_dropped(std::size_t /*count*/) override {}
  bool is_awaited(const Entry& /*entry*/) const override { return false; }
  void on_awaited_moved(std::string_view /*key*/) override {}

  Store& store_;
  std::atomic<std::size_t> count_{0};
  std::atomic<bool> hurries_{false};
  std::mutex mutex_;
  /// These wait for the next pass over the index.
  std::vector<SpaceIndex> waiting_;
  bool next_pass_hurries_ = false;
  /// Only the background thread changes it, and so that reads it without the lock.
  Spaces leaving_;

  // The background thread's own.
  bool is_in_pass_ = false;
  std::size_t partition_ = 0;
  /// The partitions that still have pinned entries, and whose they are.
  std::map<std::size_t, Spaces> pinned_;
  Instant next_step_;
};

}  // namespace farheap::runtime
