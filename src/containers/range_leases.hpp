// The positions of a sequence that some caller has copied and means to write back.
//
// Other writers of those positions wait, so that the write-back undoes none of their work. Readers
// and flushes do not. A writer asks `blocks` while it has its elements pinned, and a lease is taken
// before the copy is made, so each write is either in the copy or after the lease. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "farheap/prefetcher.hpp"

namespace farheap::containers {

class RangeLeases {
 public:
  enum class Kind : std::uint8_t {
    /// Its holder may be waiting for the writer, so a writer who has waited long ends it. The
    /// holder must therefore look for other writes before it writes back.
    kRevocable,
    kFirm,
  };

  /// Belongs to the thread or task that made it, whose own writes it does not block.
  class Lease {
   public:
    Lease(RangeLeases& leases, ItemRange positions, Kind kind);
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease();

   private:
    RangeLeases& leases_;
  };

  /// Whether someone else has a lease on any of these.
  bool blocks(ItemRange positions) const { return count_ != 0 && find(positions).lease != nullptr; }
  /// Waits for one such lease to end. Throws `Unavailable` if a firm one outlasts the timeout.
  void wait(ItemRange positions, const ObjectSpace& space);

 private:
  struct Held {
    const Lease* lease = nullptr;
    /// Tells apart leases that follow one another at the same address.
    std::uint64_t serial = 0;
    const void* holder = nullptr;
    ItemRange positions;
    Kind kind = Kind::kRevocable;
  };

  Held find(ItemRange positions) const;
  bool is_held(std::uint64_t serial) const;
  void remove_if(FunctionRef<bool(const Held&)> matches);

  std::atomic<std::size_t> count_{0};
  mutable SpinLock lock_;
  std::vector<Held> held_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace farheap::containers
