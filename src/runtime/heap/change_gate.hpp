// Keeps a container's changes of several objects apart from what must see all or none of one.
//
// Groups pass through the gate while they apply their changes, which takes no wait for the pool.
// `clear` closes it. A count checks that nobody passed meanwhile. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "farheap/task.hpp"
#include "runtime/heap/counters.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::runtime {

class ChangeGate {
 public:
  /// While this lasts, no group is in the gate.
  class Closed {
   public:
    explicit Closed(ChangeGate& gate)
        : turn_(AbandonedCalls::lock(gate.closers_)), reopen_(Reopen{&gate}) {
      ++gate.closings_;
      wait_until([&] { return gate.passages_if_empty().has_value(); });
    }

   private:
    struct Reopen {
      void operator()() const { ++gate->closings_; }
      ChangeGate* gate;
    };

    const std::unique_lock<Mutex> turn_;
    CallCleanup<Reopen> reopen_;
  };

  explicit ChangeGate(const SpaceCounters& counters) : counters_(counters) {}

  bool is_open() const { return closings_ % 2 == 0; }
  bool try_enter(Counters& lane) const {
    ++lane.gate_entries;
    if (is_open()) return true;
    leave(lane);
    return false;
  }
  static void leave(Counters& lane) { ++lane.gate_exits; }

  /// What `read` gave while no such change was under way. It must not wait.
  template <class Read>
  auto read_between_changes(Read read) {
    for (int attempt = 0; attempt < kAttemptsBeforeClosing; ++attempt) {
      const std::uint64_t closings = closings_;
      const std::optional<std::uint64_t> passages = passages_if_empty();
      if (closings % 2 != 0 || !passages) continue;
      auto result = read();
      if (passages == counters_.sum(&Counters::gate_entries) && closings == closings_)
        return result;
    }
    const Closed closed(*this);
    return read();
  }

 private:
  static constexpr int kAttemptsBeforeClosing = 8;

  // Exits are read first, so none is seen without its entry.
  std::optional<std::uint64_t> passages_if_empty() const {
    const std::uint64_t exits = counters_.sum(&Counters::gate_exits);
    return counters_.sum(&Counters::gate_entries) == exits ? std::optional(exits) : std::nullopt;
  }

  const SpaceCounters& counters_;
  /// Odd while it is closed.
  std::atomic<std::uint64_t> closings_{0};
  Mutex closers_;
};

}  // namespace farheap::runtime
