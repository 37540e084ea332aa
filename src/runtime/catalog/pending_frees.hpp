// The claims whose end needs the pool, and which their callers have therefore left to one
// background task. They are charged to the budget, and may take a sixteenth of it. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "farheap/detail/claims.hpp"
#include "runtime/interface/guard_waits.hpp"

namespace farheap::runtime {

class Catalog;
class Budget;
class OpenHeap;
class Space;

class PendingFrees {
 public:
  /// Ends these claims, however long it takes. It throws nothing.
  using EndClaims = void (*)(std::vector<detail::Claim>& claims, const Catalog& catalog);
  /// Waits until some claims may end, and returns them. It throws nothing.
  using AwaitClaims = std::function<std::vector<detail::Claim>()>;

  explicit PendingFrees(Catalog& catalog) : catalog_(catalog) {}

  /// False if too many are waiting already.
  bool try_add(const detail::Claim& claim, Budget& budget, EndClaims end);
  /// For claims that must not end yet, so the caller cannot be asked to end them.
  void add_awaited(AwaitClaims await, Budget& budget, EndClaims end);
  bool has_awaited() const;
  /// The same once `is_due`, which depends on another heap. They hold up no other claim, and after
  /// a quarter of the timeout, no caller. A close then leaves their objects allocated.
  void postpone(std::function<bool()> is_due, AwaitClaims await, OpenHeap& heap, EndClaims end);
  bool has_postponed() const { return has_postponed_; }
  void await_postponed(OpenHeap& heap) const;
  /// Whether one of them is on this object, or on one that may own it.
  bool may_free(ObjectId id) const;
  /// Claims end in the order that they were added.
  std::uint64_t added() const { return added_; }
  std::uint64_t ended() const { return ended_; }
  const GuardWaits& guard_waits() const { return guard_waits_; }

  /// A temporary whose values own objects has ended, or such values have been cut off a container.
  /// It counts until it has given them all up.
  void add_temporary(const Space& temporary);
  void remove_temporary(const Space& temporary);
  bool has_temporaries() const { return has_temporaries_; }
  std::uint64_t temporaries_added() const;
  bool has_removed_temporaries(std::uint64_t first_added) const;

  /// A free has been given up, so the object and what it owns stay in the pool.
  void note_failure(ObjectId id, std::string_view cause);
  /// Tells of the failures since the last call: by an `Error`, or on standard error if that would
  /// not reach the program. A close adds how many claims local owners still have.
  void report_failures(std::string_view heap_name, std::int64_t owners_left = 0);

 private:
  struct Postponed {
    std::function<bool()> is_due;
    AwaitClaims await;
    Instant overdue_at;
  };

  void add_postponed_when_due(Budget& budget, EndClaims end);
  /// It releases the lock.
  void add(std::unique_lock<std::mutex>& lock, const detail::Claim& claim, Budget& budget,
           EndClaims end);
  /// Puts what each null claim stands for in its place.
  void await_claims(std::vector<detail::Claim>& batch, Budget& budget);
  /// Forgets the last batch, of this many.
  std::vector<detail::Claim> next_batch(std::ptrdiff_t ended);
  void run(Budget& budget, EndClaims end);

  Catalog& catalog_;
  mutable std::mutex mutex_;
  /// Each null one stands for one of `awaited_`.
  std::deque<detail::Claim> claims_;
  std::deque<AwaitClaims> awaited_;
  /// A task of their own runs while there are any.
  std::deque<Postponed> postponed_;
  std::uint64_t postponed_ended_ = 0;
  std::atomic<bool> has_postponed_{false};
  /// Each with the number of those that were added before it.
  std::deque<std::pair<const Space*, std::uint64_t>> temporaries_;
  std::uint64_t temporaries_added_ = 0;
  std::atomic<bool> has_temporaries_{false};
  bool running_ = false;
  std::uint64_t failures_ = 0;
  std::string first_failure_;
  std::atomic<std::uint64_t> added_{0};
  std::atomic<std::uint64_t> ended_{0};
  GuardWaits guard_waits_;
};

}  // namespace farheap::runtime
