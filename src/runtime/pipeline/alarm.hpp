// A descriptor that is readable from a chosen time on.
#pragma once

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"

namespace farheap::runtime {

class Alarm {
 public:
  /// Throws `Unavailable` if no descriptor is left.
  Alarm();

  int descriptor() const { return timer_.get(); }
  /// It is silent until then, or for good with `Instant::max()`.
  void set(Instant when);
  /// This makes no system call if it is ringing already.
  void ring() {
    if (rings_at_ == kLongAgo) return;
    rings_at_ <= Clock::now() ? void(rings_at_ = kLongAgo) : set(kLongAgo);
  }

 private:
  /// Zero would turn the timer off.
  static constexpr Instant kLongAgo{Duration(1)};

  const FileDescriptor timer_;
  Instant rings_at_ = Instant::max();
};

}  // namespace farheap::runtime
