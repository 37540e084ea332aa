// The pool's credit for objects that a container is about to add under its lock, and local room for
// the first of them. If those are not at hand, the container lets go of the lock to wait, so its
// other calls and its flushes go on.
//
//   for (Deposit deposit(space);; deposit.wait()) {
//     const std::lock_guard lock(mutex);
//     if (!deposit.try_cover(numbers, bytes)) continue;
//     deposit.put(number, value), return;
//   }
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "farheap/prefetcher.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

class Deposit {
 public:
  explicit Deposit(const ObjectSpace& space) : space_(unwrap(space)) {}
  Deposit(const Deposit&) = delete;
  Deposit& operator=(const Deposit&) = delete;
  ~Deposit() { release(); }

  /// The objects are keyed by their numbers.
  bool try_cover(ItemRange numbers, std::size_t value_bytes) {
    pause_point("credit.needed");
    const std::uint64_t cost = protocol::footprint(sizeof(std::uint64_t), value_bytes);
    if (numbers != wanted_ || cost != cost_) {
      release();
      // Others added theirs meanwhile. Waiting under the lock is better than starving.
      if (++changes_ > kMostChanges) return true;
      wanted_ = numbers;
      paid_ = {numbers.begin, numbers.begin};
      cost_ = cost;
      if (!numbers.empty()) room_.emplace(space_, bytes_of(wanted_.begin), value_bytes);
    }
    while (paid_.end < wanted_.end && space_.try_charge(hash_of(paid_.end), cost_)) {
      ++paid_.end;
    }
    return paid_.end >= wanted_.end && (!room_ || space_.try_gather(*room_, 0, true));
  }
  /// Throws `PoolFull`, `BudgetExceeded` or `Unavailable`.
  void wait() {
    for (; paid_.end < wanted_.end; ++paid_.end) {
      space_.charge(hash_of(paid_.end), cost_);
    }
    if (room_) room_->wait();
  }
  /// As `Space::overwrite`, for each of the objects in turn.
  WritePin put(std::uint64_t number, std::string_view value) {
    if (paid_.empty() || number != paid_.begin)
      return space_.overwrite(bytes_of(number), value, Access::kNormal);
    runtime::Headroom later(space_, bytes_of(number), value.size());
    runtime::Headroom& room = room_ && number == wanted_.begin ? *room_ : later;
    room.add_credit(cost_);
    ++paid_.begin;
    while (!space_.try_gather(room, cost_, true)) room.wait();
    return space_.put(room, value);
  }

 private:
  static constexpr int kMostChanges = 8;

  std::uint64_t hash_of(std::uint64_t number) const { return space_.hash(bytes_of(number)); }
  void release() {
    room_.reset();
    for (; !paid_.empty(); ++paid_.begin) space_.refund(hash_of(paid_.begin), cost_);
    wanted_ = paid_ = {};
  }

  runtime::Space& space_;
  ItemRange wanted_;
  ItemRange paid_;
  std::uint64_t cost_ = 0;
  int changes_ = 0;
  std::optional<runtime::Headroom> room_;
};

}  // namespace farheap::containers
