// Puts right a flipped bit in small state before anybody acts on it. Worse damage ends the server,
// which is then replaced.
#pragma once

#include <cstdint>
#include <span>

#include "base/check.hpp"
#include "base/crc32c.hpp"
#include "base/spin_lock.hpp"

namespace farheap::server {

/// A lock that hands over the bytes which it guards as its last holder left them.
class SealedLock {
 public:
  /// The bytes from `first` up to the lock itself must be set, and change only while it is held.
  /// It is never inlined, or the compiler could take any value for their padding.
  [[gnu::noinline]] explicit SealedLock(void* first) : first_(static_cast<char*>(first)) { seal(); }
  SealedLock(const SealedLock&) = delete;
  SealedLock& operator=(const SealedLock&) = delete;

  void lock() {
    lock_.lock();
    FARHEAP_CHECK(check_or_correct(guarded(), seal_));
  }
  void unlock() {
    seal();
    lock_.unlock();
  }

 private:
  std::span<char> guarded() { return {first_, reinterpret_cast<char*>(this)}; }
  void seal() { seal_ = crc32c({first_, guarded().size()}); }

  char* const first_;
  std::uint32_t seal_ = 0;
  SpinLock lock_;
};

}  // namespace farheap::server
