// Eviction from slabs: drops cold entries, relinks hot ones, and empties slabs that a class can
// spare. Classes are served oldest head first, so slots come free where they are least wanted, and
// rebalancing has only to follow the free slots. It never waits.
#pragma once

#include <deque>

#include "runtime/memory/rent.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class SlabEvictor {
 public:
  SlabEvictor(Store& store, Rents& rents) : store_(store), slabs_(store.log.slabs), rents_(rents) {}

  /// Each returns true if it got something done.
  bool evict(std::uint32_t size_class, Queue queue, bool admitted, Instant now);
  bool retry_unsaved(Instant now);
  bool purge_stale();
  bool start_drain(std::size_t spare_quarters, Instant now);
  bool continue_drain(Instant now, std::uint32_t thread_number);

  std::size_t unsaved_bytes() const { return unsaved_bytes_.load(std::memory_order_relaxed); }
  std::size_t drains() const { return drain_count_.load(std::memory_order_relaxed); }

 private:
  struct Batch {
    std::uint32_t size_class;
    Queue queue;
    Instant started;
    Instant retry_at;
    Slabs::Records records;
  };
  struct Draining : Slabs::Drain {
    std::size_t next = 0;
    Instant started;
    Instant retry_at;
  };

  bool settle(Batch& batch, bool is_new, bool admitted, Instant now);
  void save_dirty(std::span<const Resident> locked, bool admitted);
  bool waits_for_pool(Slabs::Record record);
  void rehouse(const Resident& locked, std::uint32_t thread_number);

  Store& store_;
  Slabs& slabs_;
  Rents& rents_;
  alignas(kCacheLineBytes) SpinLock lock_;
  std::atomic<std::size_t> unsaved_bytes_{0};
  std::atomic<std::size_t> drain_count_{0};
  std::deque<Batch> unsaved_;
  std::deque<Draining> drains_;
};

}  // namespace farheap::runtime
