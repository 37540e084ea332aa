// When a container was last dropped, and whether the pool knows yet. Thread-safe, but drops must
// take turns.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::runtime {

class DropGate {
 public:
  /// Records a drop, which takes effect in `take_effect`. If it is not sent, it shares the last
  /// one's record in the pool.
  void pass(bool is_sent, FunctionRef<void()> take_effect) {
    open_since_ = Instant::max();
    if (is_sent) ++unsaved_drops_;
    ++stamp_;
    take_effect();
    ++stamp_;
    open_since_ = Clock::now();
  }
  void on_drop_saved() {
    last_saved_at_ = Clock::now();
    FARHEAP_CHECK(unsaved_drops_-- > 0);
  }

  /// These two are for `is_fresh`.
  bool were_all_made_before(Instant moment) const { return open_since_.load() < moment; }
  bool were_all_saved_before(Instant moment) const {
    return unsaved_drops_ == 0 && last_saved_at_.load() < moment;
  }
  std::uint64_t stamp() const { return stamp_; }
  /// Whether no drop has taken effect since `stamp()` gave this.
  bool is_undropped_since(std::uint64_t stamp) const { return stamp % 2 == 0 && stamp_ == stamp; }
  /// It counts only those that have taken effect.
  int unsaved_drops() const {
    const int drops = unsaved_drops_;
    while (drops != 0 && open_since_.load() == Instant::max()) cpu_relax();
    return drops;
  }

 private:
  std::atomic<Instant> open_since_{Instant::min()};
  std::atomic<Instant> last_saved_at_{Instant::min()};
  std::atomic<int> unsaved_drops_{0};
  std::atomic<std::uint64_t> stamp_{0};
};

}  // namespace farheap::runtime
