// How busy a thread is while its tasks wait for replies, and so how long its reads should gather.
//
// A packet costs several microseconds on each side, whatever it carries. A thread with time to
// spare loses nothing by that, but a busy one serves its tasks sooner by sending fewer. So does
// a busy server. But reads that gather go by way of another thread. That costs a lone read a part
// of its trip, so a few of those do better alone. A batch's would have left one after another.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"
#include "client/reader/pace.hpp"

namespace farheap::runtime {

class LoadMeter {
 public:
  /// What the time since the last round went on.
  enum class Spent : std::uint8_t { kElsewhere, kIdle, kBusy };

  void note(Spent spent) { spent_ = spent; }
  /// A task is about to run. What it misses before it next waits is one batch.
  void note_work() {
    has_batch_ = false;
    if (spent_ == Spent::kIdle) spent_ = Spent::kBusy;
  }
  void note_misses(std::size_t count) {
    misses_ += static_cast<double>(count);
    if (!std::exchange(has_batch_, true)) ++batches_;
  }
  void note_busy_server(Instant now) { spares_server_until_ = now + kBusyServerMemory; }
  void start_round(Instant now) {
    const Duration step = std::min(now - last_round_, kLongestStep);
    last_round_ = now;
    if (spent_ == Spent::kBusy) busy_ += step;
    if ((total_ += step) < kWindow) return;
    const double busy_share =
        static_cast<double>(busy_.count()) / static_cast<double>(total_.count());
    const double window_ms = std::chrono::duration<double, std::milli>(total_).count();
    misses_per_ms_ += ((misses_ / window_ms) - misses_per_ms_) / 16;
    batches_per_ms_ += ((batches_ / window_ms) - batches_per_ms_) / 16;
    const double pressure = share_of_way(busy_share, easy_share(), kFull);
    // Like the queue that it prevents, gathering grows slowly at first.
    gather_time_ =
        std::chrono::duration_cast<Duration>(client::Pace::kLongestGather * pressure * pressure);
    if (now < spares_server_until_) gather_time_ = std::max(gather_time_, kGatherToSpareAServer);
    busy_ = busy_ * 3 / 4;
    total_ = total_ * 3 / 4;
    misses_ = misses_ * 3 / 4;
    batches_ = batches_ * 3 / 4;
  }

  bool is_current(Instant now) const { return now < last_round_ + kLongestStep; }
  client::Pace pace() const {
    return {.gather_time = gather_time_,
            .is_busy = spent_ != Spent::kIdle,
            .takes_turns = gather_time_ != Duration::zero()};
  }

 private:
  static constexpr Duration kLongestStep = std::chrono::microseconds(100);
  static constexpr Duration kWindow = std::chrono::milliseconds(2);
  static constexpr Duration kBusyServerMemory = std::chrono::milliseconds(50);
  /// A link lengthens it by how busy its own server is.
  static constexpr Duration kGatherToSpareAServer = std::chrono::microseconds(16);
  static constexpr double kEasy = 0.3;
  static constexpr double kFull = 0.85;
  /// Sending this few reads one by one takes about half of a thread's time.
  static constexpr double kFewMissesPerMs = 70;
  static constexpr double kManyMissesPerMs = 90;
  /// The mean size of a batch. See journal/batches-gather.md.
  static constexpr double kLoneMisses = 1.6;
  static constexpr double kBatchedMisses = 2.2;
  static constexpr double kEasyWithFewLoneMisses = 0.75;

  static double share_of_way(double at, double from, double to) {
    return std::clamp((at - from) / (to - from), 0.0, 1.0);
  }
  /// How busy the thread may be before its reads gather.
  double easy_share() const {
    const double many = share_of_way(misses_per_ms_, kFewMissesPerMs, kManyMissesPerMs);
    const double batched =
        share_of_way(misses_per_ms_ / std::max(batches_per_ms_, 1.0), kLoneMisses, kBatchedMisses);
    return std::lerp(kEasyWithFewLoneMisses, kEasy, std::max(many, batched));
  }

  Spent spent_ = Spent::kElsewhere;
  bool has_batch_ = false;
  Instant last_round_;
  Instant spares_server_until_;
  Duration busy_{};
  Duration total_{};
  double misses_ = 0;
  double misses_per_ms_ = 0;
  double batches_ = 0;
  double batches_per_ms_ = 0;
  Duration gather_time_{};
};

}  // namespace farheap::runtime
