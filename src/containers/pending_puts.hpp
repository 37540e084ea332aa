// A cache's puts that wait, in order, for the lookups that tell what they replace.
//
// That lets a put return before its round trip, and lets the lookups share packets. Each put holds
// its credit while it waits, so `PoolFull` still goes to its own caller. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/heap/headroom.hpp"

namespace farheap::containers {

class PendingPuts {
 public:
  struct Put {
    std::string key;
    std::string value;
    std::int64_t expires_ms = 0;
  };
  /// If it throws `DataLost` the put is dropped, and after any other error it stays first in line.
  /// The headroom has all the credit that the put can need.
  using Apply = std::function<void(const Put&, runtime::Headroom&)>;

  PendingPuts(ObjectSpace space, Apply apply);

  /// Returns false if the put should be made at once. `added` runs before a call on the key
  /// can go on.
  bool try_add(std::string_view key, std::string_view value, std::int64_t expires_ms,
               FunctionRef<void()> added);
  /// Applies puts until none of this key that came before the call is left.
  void settle(std::string_view key) {
    if (bytes_ != 0) settle_if_listed(key);
  }
  void settle_all() { apply_before(added_); }
  void settle_for_flush();
  /// Gives back the credit of those that will never be applied.
  void abandon();

 private:
  static constexpr std::size_t kMostPuts = 256;

  struct Slot {
    Put put;
    std::uint64_t hash = 0;
    /// Zero once it has been spent or given back.
    std::uint64_t credit_bytes = 0;
  };

  Slot& slot(std::uint64_t number) { return slots_[number % kMostPuts]; }
  std::atomic<std::uint16_t>& listed(std::uint64_t hash) { return listed_[hash % listed_.size()]; }
  bool has_room(std::size_t bytes) const;
  void settle_if_listed(std::string_view key);
  void apply_before(std::uint64_t number);
  void apply_first();
  void start_lookups();
  void refund(Slot& slot);

  ObjectSpace space_;
  Apply apply_;
  /// How many waiting puts have each hash, so that a call on another key seldom takes the lock.
  std::array<std::atomic<std::uint16_t>, 8 * kMostPuts> listed_{};

  /// Whoever holds this applies puts and starts lookups. A slot does not change until it is
  /// applied.
  Mutex apply_mutex_;
  std::atomic<std::uint64_t> applied_{0};
  std::atomic<std::uint64_t> looked_up_{0};
  Mutex add_mutex_;
  std::atomic<std::uint64_t> added_{0};
  std::atomic<std::size_t> bytes_{0};
  std::vector<Slot> slots_;
};

}  // namespace farheap::containers
