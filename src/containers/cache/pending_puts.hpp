// A cache's puts that wait, in order, for the lookups that tell what they replace.
//
// That lets a put return before its round trip, and lets the lookups share packets. Each put holds
// its credit while it waits, so `PoolFull` still goes to its own caller. Until a put is
// handed over to its entry, it answers reads of its key, and takes overwrites of its size.
// Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/function_ref.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/buffer_share.hpp"
#include "runtime/interface/headroom.hpp"

namespace farheap::containers {

class EntryHeaders;

class PendingPuts {
 public:
  struct Put {
    std::string key;
    std::string value;
    std::int64_t expires_ms = 0;
    /// Read or overwritten while it waited.
    bool used = false;
  };
  /// Applies the first put, whose value it gets from `hand_over`. The headroom has the entry's size
  /// and all the credit that it can need. If it throws `DataLost` the put is dropped, and the next
  /// flush says so. After any other error it stays first in line.
  using Apply = std::function<void(std::string_view key, runtime::Headroom&)>;

  PendingPuts(runtime::Space& space, EntryHeaders& headers, Apply apply);

  /// Returns false if the put should be made at once. `added` runs before a call on the key
  /// can go on.
  bool try_add(std::string_view key, std::string_view value, std::int64_t expires_ms,
               FunctionRef<void()> added);
  /// Lends `visit` the newest waiting put of this key, and returns whether there is one. `visit`
  /// may change all but its key and the size of its value, and must not wait.
  bool find(std::string_view key, FunctionRef<void(Put&)> visit) {
    return bytes_ != 0 && find_if_listed(key, visit);
  }
  bool empty() const { return bytes_ == 0; }
  /// For `Apply`, under the entry's write pin. The put no longer changes, and `find` skips it.
  const Put& hand_over();
  /// Applies puts until none of this key that came before the call is left.
  void settle(std::string_view key) {
    if (bytes_ != 0) settle_if_listed(key);
  }
  void settle_all() { apply_before(added_); }
  /// Turns every put that has not been handed over into an erasure, which takes no overwrite.
  /// `cut_off` runs at the same instant, and must not wait.
  void clear_all(FunctionRef<void()> cut_off);
  void settle_cleared() {
    if (applied_ < cleared_) apply_before(cleared_);
  }
  /// Gives back the credit of those that will never be applied.
  void abandon();

 private:
  static constexpr std::size_t kMostPuts = 256;

  struct Slot {
    Put put;
    std::uint64_t hash = 0;
    /// Zero once it has been spent or given back.
    std::uint64_t credit_bytes = 0;
    bool handed_over = false;
  };

  static constexpr std::size_t kBytesOfSlots = kMostPuts * sizeof(Slot);

  Slot& slot(std::uint64_t number) { return slots_[number % kMostPuts]; }
  std::atomic<std::uint16_t>& listed(std::uint64_t hash) { return listed_[hash % listed_.size()]; }
  bool try_take_room(std::size_t bytes);
  void give_back_spare_room();
  bool find_if_listed(std::string_view key, FunctionRef<void(Put&)> visit);
  void settle_if_listed(std::string_view key);
  void apply_before(std::uint64_t number);
  void apply_first();
  void start_lookups();
  void refund(Slot& slot);

  runtime::Space& space_;
  EntryHeaders& headers_;
  Apply apply_;
  /// How many waiting puts have each hash, so that a call on another key seldom takes the lock.
  std::array<std::atomic<std::uint16_t>, 8 * kMostPuts> listed_{};

  /// Whoever holds this applies puts and starts lookups.
  Mutex apply_mutex_;
  std::atomic<std::uint64_t> applied_{0};
  std::atomic<std::uint64_t> looked_up_{0};
  /// Guards the slots, and is never held while waiting. The applier reads keys without it.
  Mutex add_mutex_;
  std::atomic<std::uint64_t> added_{0};
  std::atomic<std::uint64_t> cleared_{0};
  std::atomic<std::size_t> bytes_{0};
  /// For the slots, which exist only while a put waits, and for what they hold.
  runtime::BufferShare::Loan room_;
  std::vector<Slot> slots_;
};

}  // namespace farheap::containers
