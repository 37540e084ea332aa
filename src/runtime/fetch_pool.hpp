// The fetches that a runtime may have in progress. While one runs, the index holds its number in
// the object's place, so that other misses share it and a newer write can cancel it.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/reader/read.hpp"
#include "runtime/memory/lookahead.hpp"

namespace farheap::runtime {

class Space;

struct alignas(kCacheLineBytes) Fetch : client::Read {
  Space* space = nullptr;
  FetchEnd end;
};

inline Fetch& as_fetch(client::Read& read) {
  return static_cast<Fetch&>(read);  // NOLINT(*-static-cast-downcast)
}

class FetchPool {
 public:
  /// `count` is a power of two.
  explicit FetchPool(std::size_t count) : fetches_(count) {}

  /// Returns a fetch with one reference, or null if none was found free.
  Fetch* try_take(std::uint32_t thread_number) {
    // Each thread goes round its own stretch, and only then looks further.
    constexpr std::uint32_t kStretch = 128;
    thread_local std::uint32_t turn = 0;
    const std::uint32_t start = thread_number * kStretch;
    const Fetch& later = at(start + ((turn + 8) % kStretch));
    prefetch_for_write(&later);
    prefetch_for_write(&later.end);
    for (std::uint32_t tries = 0; tries < fetches_.size(); ++tries) {
      Fetch& fetch = at(start + (tries < kStretch ? ++turn % kStretch : tries));
      std::uint32_t free = 0;
      if (fetch.references.load(std::memory_order_relaxed) == 0 &&
          fetch.references.compare_exchange_strong(free, 1, std::memory_order_acquire)) {
        return &fetch;
      }
    }
    return nullptr;
  }

  Fetch& at(std::uint32_t number) { return fetches_[number & (fetches_.size() - 1)]; }
  std::uint32_t number_of(const Fetch& fetch) const {
    return static_cast<std::uint32_t>(&fetch - fetches_.data());
  }
  /// No other pool in this process has had it.
  std::uint64_t id() const { return id_; }
  std::size_t bytes() const { return fetches_.size() * sizeof(Fetch); }

 private:
  static inline std::atomic<std::uint64_t> last_id{0};

  const std::uint64_t id_ = ++last_id;
  std::vector<Fetch> fetches_;
};

}  // namespace farheap::runtime
