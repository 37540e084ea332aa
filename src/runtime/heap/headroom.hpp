// The pool's credit and the local room that one object needs in order to take a new size.
//
// It keeps what it has gathered until a change takes it. So a caller may let go of the object to
// wait, and is sure to get further each time:
//
//   for (Headroom headroom(space, key, bytes);; headroom.wait()) {
//     WritePin pin = space.write(key);
//     if (space.try_resize(pin, headroom, prefix)) return;
//   }
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "runtime/engine.hpp"

namespace farheap::runtime {

class Space;

class Headroom {
 public:
  Headroom(Space& space, std::string_view key, std::size_t value_bytes,
           Queue queue = Queue::kProbation)
      : space_(space), key_(key), value_bytes_(value_bytes), queue_(queue) {}
  Headroom(const Headroom&) = delete;
  Headroom& operator=(const Headroom&) = delete;
  ~Headroom() { release(); }

  Space& space() const { return space_; }
  std::string_view key() const { return key_; }
  std::size_t value_bytes() const { return value_bytes_; }

  /// Has the new entry made a little larger, unless it is made already.
  void leave_room_to_grow() { roomy_ = roomy_ || entry_ == nullptr; }
  /// Gathers this much credit in all, and a new entry if one is needed. False if it must wait.
  bool try_gather(std::uint64_t credit_bytes, bool needs_entry);
  /// Gets what the last try lacked. Throws `PoolFull`, `BudgetExceeded` or `Unavailable`.
  void wait();

  /// For credit that the caller has already charged for this key.
  void add_credit(std::uint64_t bytes) { credit_bytes_ += bytes; }
  std::uint64_t take_credit() { return std::exchange(credit_bytes_, 0); }
  /// It is write-locked, and not yet in the index.
  Entry& take_entry() {
    if (roomy_) entry_->make_roomy(value_bytes_);
    return *std::exchange(entry_, nullptr);
  }
  void release() {
    if (credit_bytes_ != 0 || entry_ != nullptr) give_back();
  }

 private:
  Allocation allocation() const;
  void give_back();

  Space& space_;
  const std::string_view key_;
  const std::size_t value_bytes_;
  const Queue queue_;
  bool needs_entry_ = false;
  bool roomy_ = false;
  std::uint64_t needed_credit_bytes_ = 0;
  std::uint64_t credit_bytes_ = 0;
  Entry* entry_ = nullptr;
};

}  // namespace farheap::runtime
