// Divides a worker's time between reads and other work, decides when an idle one stops polling and
// sleeps, and measures how busy it is.
//
// Polling saves a read the 60 us or more of a wake-up, but only on a core that nobody else wants.
// A worker that finds itself sharing one sleeps at once, unless that would delay far more reads
// than its rival does, and later tries polling again.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <utility>

#include "base/clock.hpp"
#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"

namespace farheap::server {

class Pacer {
 public:
  struct Usage {
    static Usage of_this_thread(std::int64_t own_slices = 0);

    Duration cpu_time{};
    std::int64_t preemptions = 0;
    /// Of the server's other threads. Each may preempt a worker, and sleeping would not avoid it.
    std::int64_t own_slices = 0;
  };

  explicit Pacer(
      WorkerCounts& counts, std::function<Usage()> usage = [] { return Usage::of_this_thread(); })
      : counts_(counts), read_usage_(std::move(usage)) {}

  Instant now() const { return now_; }
  /// Each accounts for the time since the last call.
  void looked_for_reads(Instant now, bool found);
  void worked(Instant now);

  /// The calling worker has waited this long for its plug-in process, which is no lost time.
  static void note_delegated(Duration time) { delegated_ += time; }

  /// Over about the last 10 ms.
  std::uint8_t busy_percent() const { return static_cast<std::uint8_t>(busy_share_ * 100); }
  /// The work between these two calls is a repair's.
  void start_repair(Instant now);
  void end_repair(Instant now);
  /// A worker whose clients keep it busy leaves a repair only what they will not miss.
  RepairTime repair_time() const;
  /// Whether so many reads come that a repair at full speed would show in their tail.
  bool is_busy_with_reads() const;
  bool should_sleep() const { return now_ >= poll_until_; }
  /// Reads go before all other work, until they have left it under a quarter of the core for a
  /// while.
  bool reads_go_first() const { return read_credit_ > Duration::zero(); }
  /// No other work was waiting, so reads get their full allowance again.
  void found_no_work() {
    read_credit_ = kMostReads;
    no_work_at_ = now_;
  }
  /// A poller then looks only for reads, which it finds in a third of the time.
  bool has_just_found_no_work() const { return now_ - no_work_at_ < kLeastGap && !should_sleep(); }
  /// With no read for a while, other work need not keep stopping to look for one.
  bool may_skip_look() const {
    return now_ - last_look_ < (now_ - last_read_ > kReadsExpectedFor ? kQuietGap : kLeastGap);
  }
  /// Whether about a thousand requests a second, or more, have come lately. From any thread.
  bool has_readers(Instant now) const {
    return now < readers_until_.load(std::memory_order_relaxed);
  }
  /// Whether a scan or an agent may take a slice now. While reads or writes keep coming, they get
  /// only an occasional one, so that few reads wait behind them and they still make progress.
  bool take_job_slice(bool streams_idle) {
    if (!streams_idle) last_stream_work_ = now_;
    const bool quiet = streams_idle && now_ - last_read_ > kJobGap;
    if (!quiet && now_ - last_job_ < kJobGap) return false;
    last_job_ = now_;
    return true;
  }
  /// Looking for reads and frames costs a job a tenth of its time. When both have stopped, it goes
  /// on for about as long as a sleeping worker would take to wake.
  bool has_spare_time(Instant now) const {
    return now - last_read_ > kQuietAfter && now - last_stream_work_ > kSpareTime &&
           now - last_look_ < kSpareTime;
  }
  /// A poller that has found nothing for a while offers its core to any thread that waits for it.
  bool should_yield() const { return now_ >= yield_from_; }
  /// Leaves the time since the last call out of the accounts.
  void woke(Instant now) { now_ = last_look_ = now; }

 private:
  static constexpr Duration kReadsExpectedFor = std::chrono::seconds(1);
  static constexpr Duration kQuietAfter = std::chrono::milliseconds(5);
  static constexpr Duration kQuietGap = std::chrono::microseconds(30);
  static constexpr Duration kSpareTime = std::chrono::microseconds(60);
  // The longest that reads may keep other work waiting, and then the reverse.
  static constexpr Duration kMostReads = std::chrono::milliseconds(1);
  static constexpr Duration kMostWork = std::chrono::microseconds(15);
  static constexpr Duration kLeastGap = std::chrono::microseconds(4);
  static constexpr Duration kJobGap = std::chrono::microseconds(60);

  void advance(Instant now, Duration poll_for);
  Duration poll_after_read() const;
  void add_read_credit(Duration amount);
  void count_read(Instant now);
  void revise_busy_share();
  void check_for_contention();

  static inline thread_local Duration delegated_{};
  WorkerCounts& counts_;
  std::function<Usage()> read_usage_;
  Instant now_;
  Instant last_look_;
  Instant last_read_;
  Instant last_job_;
  Instant no_work_at_;
  Instant last_stream_work_;
  Duration read_credit_{};
  std::int64_t looks_with_reads_ = 0;
  std::int64_t looks_checked_ = 0;  // Of those, by the last check for contention.
  Instant counted_from_;
  std::atomic<Instant> readers_until_{};
  Instant poll_until_;
  Instant yield_from_;
  Instant sharing_until_;
  Duration sharing_for_{};
  Instant busy_revised_at_;
  Duration busy_since_then_{};
  double busy_share_ = 0;
  double lasting_share_ = 0;  // The same over about a second.
  bool is_repairing_ = false;
  Duration repairing_since_then_{};
  double repair_share_ = 0;
  Duration reading_since_then_{};
  double read_share_ = 0;
  Duration awake_{};
  Usage usage_;
  bool was_contended_ = false;
};

}  // namespace farheap::server
