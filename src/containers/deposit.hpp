// The pool's credit for objects that a container is about to add under its lock. If the credit is
// not at hand, the container lets go of the lock to wait, so its readers and flushes go on.
//
//   for (Deposit deposit(space);; deposit.wait()) {
//     const std::lock_guard lock(mutex);
//     if (!deposit.try_cover(numbers, bytes)) continue;
//     deposit.release(number), put(number), return;
//   }
#pragma once

#include <cstdint>

#include "base/pause_point.hpp"
#include "containers/bytes_of.hpp"
#include "farheap/prefetcher.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

class Deposit {
 public:
  explicit Deposit(const ObjectSpace& space) : space_(unwrap(space)) {}
  Deposit(const Deposit&) = delete;
  Deposit& operator=(const Deposit&) = delete;
  ~Deposit() { release(UINT64_MAX); }

  /// The objects are keyed by their numbers.
  bool try_cover(ItemRange numbers, std::size_t value_bytes) {
    pause_point("credit.needed");
    const std::uint64_t cost = protocol::footprint(sizeof(std::uint64_t), value_bytes);
    if (numbers != wanted_ || cost != cost_) {
      // Others added theirs meanwhile. Waiting under the lock is better than starving.
      if (++changes_ > kMostChanges) return true;
      release(UINT64_MAX);
      wanted_ = numbers;
      paid_ = {numbers.begin, numbers.begin};
      cost_ = cost;
    }
    while (paid_.end < wanted_.end && space_.try_charge(hash_of(paid_.end), cost_)) {
      ++paid_.end;
    }
    return paid_.end >= wanted_.end;
  }
  /// Throws `PoolFull`.
  void wait() {
    for (; paid_.end < wanted_.end; ++paid_.end) {
      space_.charge(hash_of(paid_.end), cost_);
    }
  }
  /// Puts the credit for objects up to this one where a put will find it.
  void release(std::uint64_t last_number) {
    for (; !paid_.empty() && paid_.begin <= last_number; ++paid_.begin) {
      space_.refund(hash_of(paid_.begin), cost_);
    }
  }

 private:
  static constexpr int kMostChanges = 8;

  std::uint64_t hash_of(std::uint64_t number) const { return space_.hash(bytes_of(number)); }

  runtime::Space& space_;
  ItemRange wanted_;
  ItemRange paid_;
  std::uint64_t cost_ = 0;
  int changes_ = 0;
};

}  // namespace farheap::containers
