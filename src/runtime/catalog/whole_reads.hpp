// Keeps groups from changing a container while a query reads all of it, a shard at a time.
//
// A group that meets such a read lets go of everything, waits, and runs again. Two kinds cannot
// wait, since the read may be waiting for them. One that the reader itself runs goes ahead. One
// under a write guard goes ahead and *spoils* the read. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

class Space;

/// Throws `UsageError` if the container has been removed, or is being emptied for that.
void check_not_removed(const Space& space);

class WholeReads {
 public:
  /// While this lasts, the pool holds only whole groups of the container, and all its earlier
  /// writes.
  class Read {
   public:
    explicit Read(Space& space);

    /// Throws `UsageError` if it has been spoiled, or the container cleared or removed. Call it
    /// after reading, before using what was read.
    void check() const;

   private:
    friend class WholeReads;
    struct End {
      void operator()() const;
      Read* read;
    };

    WholeReads& all_;
    const Space& space_;
    const Caller& reader_ = Caller::current();
    std::uint64_t drop_stamp_ = 0;
    std::atomic<bool> is_spoiled_{false};
    CallCleanup<End> end_{End{this}};
  };

  /// While this lasts, new reads of the container give a waiting group time to go first.
  class Turn {
   public:
    explicit Turn(Space& space);

    /// Waits until no other caller reads the container. Throws as any wait for the pool does.
    void await() const;

   private:
    struct End {
      void operator()() const;
      Turn* turn;
    };

    WholeReads& all_;
    Space& space_;
    CallCleanup<End> end_{End{this}};
  };

  /// Whether the caller's group may change the container now. It must be in the container's gate.
  bool admits_group(const Space& space, const Caller& caller, bool can_wait) {
    return !has_any_ || admits_group_slowly(space, caller, can_wait);
  }

 private:
  bool admits_group_slowly(const Space& space, const Caller& caller, bool can_wait);
  bool should_give_way(const Space& space, const Caller& caller);

  std::atomic<bool> has_any_{false};
  std::mutex mutex_;
  std::vector<Read*> reads_;
  /// One for each `Turn`.
  std::vector<const Space*> awaited_;
};

}  // namespace farheap::runtime
