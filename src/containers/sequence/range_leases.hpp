// The positions of a sequence that some caller is changing in more than one step.
//
// Whoever would write or remove them meanwhile waits, so that neither undoes the other's work.
// Readers and flushes do not. A caller asks `blocks` while it has its elements pinned, and a lease
// is taken before the first step, so each change comes before that step or after the lease.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "farheap/prefetcher.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::containers {

class RangeLeases {
 public:
  enum class Kind : std::uint8_t {
    /// Elements that a callback has a copy of. It may be waiting for the writer, so a writer who
    /// has waited long ends the lease. The holder must look for other writes before it writes back.
    kSpan,
    /// Elements that one call is writing in turn. Others may write them too, but not remove them.
    kRun,
    /// Between this and any other lease, the older goes first.
    kRearrangement,
    /// A removal that is waiting. New leases let it go first, or a loop could starve it.
    kTurn,
  };
  enum class Intent : std::uint8_t { kWrite, kRemove, kLease };

  /// Belongs to the thread or task that made it, which it does not block.
  class Lease {
   public:
    Lease(RangeLeases& leases, ItemRange positions, Kind kind);

   private:
    struct End {
      void operator()() const;
      RangeLeases& leases;
      const Lease* lease;
    };

    runtime::CallCleanup<End> end_;
  };

  /// One call's attempts to remove elements.
  class Removal {
   public:
    explicit Removal(RangeLeases& leases) : leases_(leases) {}

    bool may_take(ItemRange positions) {
      wanted_ = positions;
      return !leases_.blocks(positions, Intent::kRemove);
    }
    /// After a refusal, with no lock or pin held.
    void wait(const ObjectSpace& space);

   private:
    RangeLeases& leases_;
    ItemRange wanted_;
    std::optional<Lease> turn_;
  };

  /// Whether someone else's lease on any of these stands in the way.
  bool blocks(ItemRange positions, Intent intent) const {
    return count_ != 0 && find(positions, intent).lease != nullptr;
  }
  /// Waits for one such lease to end. Throws `Unavailable` if it outlasts the timeout.
  void wait(ItemRange positions, Intent intent, const ObjectSpace& space);

 private:
  struct Held {
    const Lease* lease = nullptr;
    /// Gives their order, and tells apart leases that follow one another at the same address.
    std::uint64_t serial = 0;
    const void* holder = nullptr;
    ItemRange positions;
    Kind kind = Kind::kSpan;
  };

  Held find(ItemRange positions, Intent intent) const;
  bool is_held(std::uint64_t serial) const;
  void remove_if(FunctionRef<bool(const Held&)> matches);

  std::atomic<std::size_t> count_{0};
  mutable SpinLock lock_;
  /// Oldest first.
  std::vector<Held> held_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace farheap::containers
