// The pin of a read guard that shows owning fields in place. They are not local fields, so they
// name nothing. The pin keeps other holders from removing them, but its own holder's writes pass
// it, and a pin on a copy stops nobody. In those cases it names their objects until it ends.
#pragma once

#include <memory>
#include <string_view>
#include <utility>

#include "farheap/detail/claims.hpp"
#include "farheap/pin.hpp"

namespace farheap::containers {
class ShownValue;
}

namespace farheap::detail {

class ShowingPin {
 public:
  ShowingPin() = default;
  explicit ShowingPin(ReadPin pin) : pin_(std::move(pin)) {}
  ShowingPin(ShowingPin&& other) noexcept = default;
  ShowingPin& operator=(ShowingPin&& other) noexcept {
    shown_ = std::move(other.shown_);  // First, since it reads the pinned bytes.
    pin_ = std::move(other.pin_);
    return *this;
  }
  ~ShowingPin() = default;

  /// Call it once the bytes are known to be a value that `list` can read.
  void show(ListClaims list);
  explicit operator bool() const { return static_cast<bool>(pin_); }
  std::string_view bytes() const { return pin_.bytes(); }
  void reset() noexcept { *this = {}; }

 private:
  struct End {
    void operator()(containers::ShownValue* value) const noexcept;
  };

  ReadPin pin_;
  std::unique_ptr<containers::ShownValue, End> shown_;
};

}  // namespace farheap::detail
