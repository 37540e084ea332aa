// The hashes of a small container's objects, so that finding them all takes no walk through the
// whole index. It gives up once that walk would cost little for each of them. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class HashRoster {
 public:
  using Hashes = std::vector<std::uint64_t>;

  explicit HashRoster(Store& store) : store_(store) {}
  HashRoster(const HashRoster&) = delete;
  HashRoster& operator=(const HashRoster&) = delete;
  ~HashRoster() { stop(); }

  /// Forgets what was added before.
  void start() {
    restart([] {});
  }
  /// The same, with `meanwhile` run so that no other call comes between the two.
  void restart(FunctionRef<void()> meanwhile) {
    const std::lock_guard lock(lock_);
    forget_locked();
    recording_ = true;
    meanwhile();
  }
  bool is_recording() const { return recording_; }
  void stop() {
    if (!recording_.load(std::memory_order_relaxed)) return;
    const std::lock_guard lock(lock_);
    stop_locked();
  }
  void add(std::uint64_t hash) {
    if (!recording_.load(std::memory_order_relaxed)) return;
    const std::lock_guard lock(lock_);
    if (!recording_) return;
    if (hashes_.size() >= std::clamp(store_.index.slots() / kSlotsPerHash, kLeastLimit, kMostLimit))
      return stop_locked();
    const std::size_t capacity = hashes_.capacity();
    hashes_.push_back(hash);
    charge(capacity, hashes_.capacity());
  }
  /// All that were added since `start`, some perhaps twice. Nothing if it has stopped.
  std::optional<Hashes> hashes() {
    const std::lock_guard lock(lock_);
    return recording_ ? std::optional(hashes_) : std::nullopt;
  }

 private:
  static constexpr std::size_t kSlotsPerHash = 64;
  static constexpr std::size_t kLeastLimit = 1024;
  static constexpr std::size_t kMostLimit = 256 << 10;

  void stop_locked() {
    recording_ = false;
    forget_locked();
  }
  void forget_locked() { charge(std::exchange(hashes_, Hashes()).capacity(), 0); }
  void charge(std::size_t before, std::size_t after) {
    const auto more = static_cast<std::int64_t>(after - before);
    if (more != 0) store_.arena.charge(more * std::int64_t{sizeof(std::uint64_t)});
  }

  Store& store_;
  std::atomic<bool> recording_{false};
  SpinLock lock_;
  Hashes hashes_;
};

}  // namespace farheap::runtime
