// Frees the oldest blocks: drops what is cold, saves what is also dirty, and moves on what is hot.
//
// It never waits. A block whose entries cannot all leave yet is set aside and tried again. The
// background thread normally does all of this, and a thread that needs room joins in.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class Evictor {
 public:
  explicit Evictor(Store& store) : store_(store) {}

  /// Works on one block, if any needs it. True if it did.
  bool step(Instant now, std::uint32_t thread_number);
  /// Frees one block of the reserve for read misses. True if there was one.
  bool recycle_borrowed(Instant now, std::uint32_t thread_number);
  /// Whether `step` will have more to do later.
  bool has_work() const { return set_aside_bytes_.load() != 0 || is_short_of_room(); }
  bool is_short_of_room() const;

  /// Copies of a large object pass through other memory on their way to and from the pool.
  void expect_large_object(std::size_t bytes);

 private:
  struct Resident {
    Entry* entry;
    std::uint64_t hash;
  };
  struct Sweep {
    QueuedBlock victim;
    std::vector<Resident> left;
    Instant started;
    Instant retry_at;
  };
  enum class Fate : std::uint8_t { kGone, kHot, kPinned, kUnsaved };

  std::optional<Sweep> take_due(Instant now);
  void start(const QueuedBlock& victim, Instant now, std::uint32_t thread_number);
  void advance(Sweep sweep, Instant now, std::uint32_t thread_number);
  /// Applies `settle` to each entry that is left, and returns the set of their fates.
  template <class Settle>
  unsigned settle_each(Sweep& sweep, Settle settle);
  Fate evict_if_cold(const Resident& resident, Queue queue);
  Fate evict_locked(const Resident& resident, Queue queue);
  Fate promote(const Resident& resident, Queue queue, std::uint32_t thread_number);
  void keep_in_place(const Sweep& sweep);
  bool offer_gaps(const Sweep& sweep);

  Store& store_;
  std::atomic<std::size_t> largest_object_bytes_{0};
  std::atomic<std::size_t> set_aside_bytes_{0};
  SpinLock lock_;
  std::deque<Sweep> set_aside_;
};

}  // namespace farheap::runtime
