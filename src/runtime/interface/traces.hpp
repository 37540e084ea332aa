// What lies behind the public `Trace`.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/trace.hpp"

namespace farheap::runtime {

class Space;

/// One trace's counts. Thread-safe.
class TraceLog {
 public:
  void add(std::string_view container, const TraceCounts& counts);
  std::vector<TraceCounts> rows() const;

 private:
  mutable SpinLock lock_;
  std::vector<TraceCounts> rows_;
};

/// The traces that one caller has begun. They may end in any order, and on any thread.
class Traces {
 public:
  /// It stays true until the first `add` after the last has ended.
  bool any() const { return !logs_.empty(); }
  void begin(const std::shared_ptr<TraceLog>& log);
  /// With no memory, it counts nothing.
  void add(std::string_view container, const TraceCounts& counts) noexcept;

 private:
  void forget_ended();

  std::vector<std::weak_ptr<TraceLog>> logs_;
};

/// Adds its lifetime to the caller's traces.
class TracedWait {
 public:
  explicit TracedWait(const Space& space, std::uint64_t round_trips = 0);
  TracedWait(const TracedWait&) = delete;
  TracedWait& operator=(const TracedWait&) = delete;
  ~TracedWait() {
    if (traces_ != nullptr) [[unlikely]]
      end();
  }

 private:
  void end() noexcept;

  const Space& space_;
  const std::uint64_t round_trips_;
  Traces* traces_ = nullptr;
  Instant started_;
};

}  // namespace farheap::runtime
