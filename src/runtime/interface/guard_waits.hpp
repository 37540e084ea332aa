// Shows whether one of the library's tasks is held up by a guard or an update of the program's.
//
// Whoever waits for such a task goes on for as long as the pool keeps saving, or answers the task's
// misses. But other threads' saves bring a guard's end no nearer, so a wait for one guard has a
// timeout of its own.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/clock.hpp"
#include "runtime/interface/patience.hpp"

namespace farheap::runtime {

class GuardWaits {
 public:
  /// One wait for one guard. With null, it does nothing.
  class Wait {
   public:
    explicit Wait(GuardWaits* of) : of_(of), number_(of != nullptr ? ++of->last_ : 0) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() { look_away(); }

    void note_still_held() const { show(number_); }
    /// The task turns to other work, and so would not see the guard end.
    void look_away() const { show(0); }

   private:
    void show(std::uint64_t number) const {
      if (of_ != nullptr) of_->current_ = number;
    }

    GuardWaits* const of_;
    const std::uint64_t number_;
  };

  /// For any one thread, which polls it.
  class Watch {
   public:
    Watch(const GuardWaits& waits, Duration timeout)
        : waits_(waits), patience_(timeout, Clock::now()) {}

    /// Whether it has seen one wait last for the timeout.
    bool is_overdue() {
      const std::uint64_t number = waits_.current_;
      if (number == 0) return false;
      patience_.look(Clock::now());
      if (number != seen_) patience_.note_progress();
      seen_ = number;
      return patience_.is_spent();
    }

   private:
    const GuardWaits& waits_;
    Patience patience_;
    std::uint64_t seen_ = 0;
  };

  bool is_held_up() const { return current_ != 0; }
  void note_answered_miss() { ++answered_misses_; }
  std::uint64_t answered_misses() const { return answered_misses_; }

 private:
  std::uint64_t last_ = 0;
  std::atomic<std::uint64_t> current_{0};
  std::atomic<std::uint64_t> answered_misses_{0};
};

}  // namespace farheap::runtime
