// The memory that a group needs to keep track of its objects. It is set aside ahead of need: from
// the budget's share for groups, and past that from what the process's memory limit has to spare.
#pragma once

#include <cstddef>

#include "base/units.hpp"
#include "runtime/groups/members.hpp"
#include "runtime/interface/budget.hpp"
#include "runtime/interface/state_room.hpp"

namespace farheap::runtime {

class MemberRoom {
 public:
  explicit MemberRoom(Budget& budget) : budget_(budget), loan_(budget.for_groups()) {}
  MemberRoom(const MemberRoom&) = delete;
  MemberRoom& operator=(const MemberRoom&) = delete;
  ~MemberRoom() {
    if (spare_ != nullptr) spare_->give_back(room_bytes_);
  }

  /// True if it has taken much of the budget, for which eviction must make up. Throws
  /// `BudgetExceeded`.
  [[nodiscard]] bool add_member(std::size_t key_bytes) {
    const std::size_t bytes = kBytesPerMember + key_bytes;
    const bool took_budget = used_bytes_ + bytes > room_bytes_ && grow();
    used_bytes_ += bytes;
    return took_budget;
  }
  /// The room stays, for the body's next run.
  void forget_members() { used_bytes_ = 0; }

 private:
  /// A member exists twice while the list grows. The rest is for the index and the commit.
  static constexpr std::size_t kBytesPerMember = (2 * sizeof(Member)) + 128;

  bool grow();

  Budget& budget_;
  std::size_t used_bytes_ = 0;
  /// Every group has the first of it for nothing.
  std::size_t room_bytes_ = 64 * kKiB;
  BufferShare::Loan loan_;
  /// Set once all of the room counts there.
  StateRoom* spare_ = nullptr;
};

}  // namespace farheap::runtime
