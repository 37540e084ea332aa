// A lock for sections of a few hundred nanoseconds that never wait. It does not sleep, because
// waking costs far more than the section.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace farheap {

inline constexpr std::size_t kCacheLineBytes = 64;

inline void cpu_relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

inline void prefetch_for_read(const void* address) {
  __builtin_prefetch(address, 0);
  asm volatile("");  // Or GCC drops calls to a function that only prefetches.
}
inline void prefetch_for_write(const void* address) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(address));  // The builtin needs a -march to emit this.
#else
  __builtin_prefetch(address, 1);
#endif
}

/// Each line that the bytes touch.
inline void prefetch_bytes(const char* start, std::size_t bytes, bool for_write) {
  const char* const end = start + bytes;
  start -= reinterpret_cast<std::uintptr_t>(start) % kCacheLineBytes;
  for (; start < end; start += kCacheLineBytes) {
    for_write ? prefetch_for_write(start) : prefetch_for_read(start);
  }
}

/// Adds to a counter that others read, but that only the caller is writing.
template <class Number>
void add_unshared(std::atomic<Number>& counter, Number amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_release);
}

class SpinLock {
 public:
  void lock() {
    if (locked_.exchange(true, std::memory_order_acquire)) [[unlikely]]
      lock_contended();
  }
  bool try_lock() {
    return !locked_.load(std::memory_order_relaxed) &&
           !locked_.exchange(true, std::memory_order_acquire);
  }
  void unlock() { locked_.store(false, std::memory_order_release); }

 private:
  void lock_contended() {
    // Each look takes the line from the holder, so they grow rarer.
    constexpr int kLongestPause = 64;
    constexpr int kPausesBeforeYield = 1000;  // By then the holder has lost its core.
    for (int paused = 0, pause = 1; !try_lock(); pause = std::min(2 * pause, kLongestPause)) {
      if (paused >= kPausesBeforeYield) {
        sched_yield();
        continue;
      }
      for (int i = 0; i < pause; ++i) cpu_relax();
      paused += pause;
    }
  }

  std::atomic<bool> locked_{false};
};

}  // namespace farheap
