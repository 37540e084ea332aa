// Learns, for each kind of value, how often each of its pointers leads to an object that is then
// used and was not in use already. Those are the pointers that a server should follow.
//
// It learns from accesses, and counts an object's first use since it came, however it came. So it
// fetches nothing to find out, and following does not hide what following gains. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "protocol/following.hpp"

namespace farheap::runtime {

class PointerOdds {
 public:
  /// For the first use of an object since it came from the pool, by the calling thread.
  void note_first_use(std::uint64_t number, const protocol::ValuePointers& pointers);

  bool has_rules() const { return has_rules_.load(std::memory_order_relaxed); }
  void add_rules_to(protocol::FollowPlan& plan) const;

 private:
  static constexpr std::size_t kKinds = protocol::FollowPlan::kMaxRules;

  struct Tally {
    protocol::FollowRule rule() const;

    protocol::ValueKind kind = 0;
    std::uint16_t seen = 0;
    std::array<std::uint16_t, protocol::kMaxPointersInValue> used{};
    std::uint64_t last_seen = 0;
  };

  void count_value(protocol::ValueKind kind);
  void set_rule(const Tally& tally, protocol::FollowRule rule);

  std::atomic<bool> has_rules_{false};
  /// One for each tally.
  std::array<std::atomic<std::uint64_t>, kKinds> rules_{};

  /// Nobody waits for it. A sample is dropped instead.
  alignas(kCacheLineBytes) SpinLock lock_;
  std::uint64_t values_ = 0;
  std::array<Tally, kKinds> tallies_{};
};

}  // namespace farheap::runtime
