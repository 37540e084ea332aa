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

#include "runtime/interface/space.hpp"

namespace farheap::runtime {

class Headroom {
 public:
  /// Only the core looks at this.
  struct Room {
    /// The new object's place, once there is one.
    Entry* entry = nullptr;
    bool is_needed = false;
    /// It is a little larger than the value, which seems to be growing.
    bool is_roomy = false;
    std::uint64_t needed_credit_bytes = 0;
  };

  Headroom(Space& space, std::string_view key, std::size_t value_bytes,
           Access access = Access::kNormal)
      : space_(space), key_(key), value_bytes_(value_bytes), access_(access) {}
  Headroom(const Headroom&) = delete;
  Headroom& operator=(const Headroom&) = delete;
  ~Headroom() { release(); }

  Space& space() const { return space_; }
  std::string_view key() const { return key_; }
  std::size_t value_bytes() const { return value_bytes_; }
  Access access() const { return access_; }

  /// Gets what the last try lacked. Throws `PoolFull`, `BudgetExceeded` or `Unavailable`.
  void wait() { space_.gather(*this); }
  void release() {
    if (credit_bytes_ != 0 || room_.entry != nullptr) space_.give_back(*this);
  }

  std::uint64_t credit_bytes() const { return credit_bytes_; }
  /// For credit that the caller has already charged for this key.
  void add_credit(std::uint64_t bytes) { credit_bytes_ += bytes; }
  std::uint64_t take_credit() { return std::exchange(credit_bytes_, 0); }
  Room& room() { return room_; }

 private:
  Space& space_;
  const std::string_view key_;
  const std::size_t value_bytes_;
  const Access access_;
  std::uint64_t credit_bytes_ = 0;
  Room room_;
};

}  // namespace farheap::runtime
