// The resident entries of containers that have ended. They leave in the background, or by
// eviction if that comes first, so closing a heap takes no time in proportion to what it held.
#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class Orphans final : private EntryOwner {
 public:
  explicit Orphans(Store& store) : store_(store) {}

  /// Takes over the space's entries, and removes the space once they have gone. Eviction that is
  /// under way may still call its old owner.
  void adopt(SpaceIndex space);
  bool has_work() const { return count_.load(std::memory_order_relaxed) != 0; }
  /// For the background thread: drops those of one partition of the index, if that is due.
  bool step(Instant now);

 private:
  bool drop_partition();

  bool try_save(std::span<const Resident> dirty, bool admitted) override;
  bool is_saved(const Resident& /*resident*/) const override { return true; }
  void on_dropped(bool /*existed*/) override {}
  bool is_awaited(const Entry& /*entry*/) const override { return false; }
  void on_awaited_moved(std::string_view /*key*/) override {}

  Store& store_;
  std::atomic<std::size_t> count_{0};
  std::mutex mutex_;
  std::vector<SpaceIndex> adopted_;

  // The background thread's own.
  /// Those that were adopted before the present pass over the index began.
  std::vector<SpaceIndex> leaving_;
  std::size_t partition_ = 0;
  Instant next_step_;
};

}  // namespace farheap::runtime
