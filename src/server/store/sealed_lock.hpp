// Notices a flipped bit in small state that no code could mend, so that the server ends and is
// replaced before it acts on it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/check.hpp"
#include "base/spin_lock.hpp"

namespace farheap::server {

/// The exclusive or of all the bytes, which any one flipped bit changes.
inline std::uint8_t column_parity(std::uint64_t word) {
  for (int shift = 32; shift >= 8; shift /= 2) word ^= word >> shift;
  return static_cast<std::uint8_t>(word);
}
inline std::uint8_t column_parity(std::span<const char> bytes) {
  std::uint64_t sum = 0;
  for (std::uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    sum ^= word;
  }
  for (const char byte : bytes) sum ^= static_cast<std::uint8_t>(byte);
  return column_parity(sum);
}

/// A lock that checks that the bytes which it guards are as its last holder left them.
class SealedLock {
 public:
  /// The bytes from `first` up to the lock itself must be set, and change only while it is held.
  /// It is never inlined, or the compiler could take any value for their padding.
  [[gnu::noinline]] explicit SealedLock(const void* first)
      : first_(static_cast<const char*>(first)), seal_(parity()) {}
  SealedLock(const SealedLock&) = delete;
  SealedLock& operator=(const SealedLock&) = delete;

  void lock() {
    lock_.lock();
    FARHEAP_CHECK(parity() == seal_);
  }
  void unlock() {
    seal_ = parity();
    lock_.unlock();
  }

 private:
  std::uint8_t parity() const {
    return column_parity({first_, reinterpret_cast<const char*>(this)});
  }

  const char* const first_;
  std::uint8_t seal_;
  SpinLock lock_;
};

}  // namespace farheap::server
