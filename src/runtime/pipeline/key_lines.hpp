// Keeps one thread's visits and writes of each key in the order in which they were started.
//
// Reads that follow one another run together. A pipeline has its own lines, or else its loop's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <cstdint>
#include <list>
#include <string>
#include <string_view>
#include <utility>

#include "base/clock.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::runtime {

class KeyLines {
 public:
  /// A container, and a key in it.
  using Target = std::pair<const void*, std::string_view>;

  class Starter {
   public:
    virtual ~Starter() = default;
    /// The call's turn has come. This must not use the lines.
    virtual void start_in_turn(void* call) = 0;
  };
  struct Waiter {
    Starter* starter;
    void* call;
    bool writes;
    Instant since = {};
  };

  /// True if the call may begin now. Otherwise it waits.
  bool enter(Target target, const Waiter& waiter);
  bool has_line(Target target) const { return lines_.contains(target); }
  /// For a call that has had its turn.
  void leave(Target target);
  /// These two are for calls that are waiting.
  void withdraw(Target target, const void* call);
  void withdraw_if(const Starter& starter, FunctionRef<bool(const Waiter&)> test);

 private:
  struct Line {
    bool try_begin(bool writes);

    /// Never zero for long, since the line then ends.
    std::uint32_t running = 0;
    bool is_written = false;
    std::list<Waiter> waiting;
  };
  struct ByView {
    using is_transparent = void;
    std::size_t operator()(Target target) const { return absl::HashOf(target); }
    bool operator()(Target a, Target b) const { return a == b; }
  };

  absl::flat_hash_map<std::pair<const void*, std::string>, Line, ByView, ByView> lines_;
};

}  // namespace farheap::runtime
