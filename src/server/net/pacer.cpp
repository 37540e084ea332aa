#include "server/net/pacer.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollAfterRead = 2ms;
constexpr Duration kLongestPoll = 50ms;
constexpr Duration kPollForASecondsWork = 300ms;
constexpr Duration kPollAfterWork = 100us;
constexpr int kSteadyReads = 32;
constexpr Duration kSteadyReadGap = 1ms;
constexpr int kReadsPerWork = 3;
constexpr Duration kYieldAfter = 30us;
constexpr Duration kStall = 50us;
constexpr Duration kBusyPeriod = 2ms;
constexpr Duration kBusyMemory = 8ms;
// Receiving a repair's pages counts as clients' work, and takes up to a quarter of the core.
constexpr double kLightShare = 0.4;
constexpr double kHeavyShare = 0.8;
constexpr double kBusyReadShare = 0.1;
constexpr Duration kCheckEvery = 20ms;
// The server's own other threads and the kernel's take the core a few times in each check.
constexpr std::int64_t kUsualPreemptions = 10;
// A client on the same core needs it for each read. A rival that takes it far less often than that
// delays fewer reads than sleeping would.
constexpr std::int64_t kReadsPerPreemption = 8;
constexpr Duration kShortestSharing = 100ms;
constexpr Duration kLongestSharing = 3200ms;

std::uint64_t nanoseconds_in(Duration time) {
  return static_cast<std::uint64_t>(std::chrono::nanoseconds(time).count());
}

Duration duration_of(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

void Pacer::looked_for_reads(Instant now, bool found) {
  // Time spent answering reads is not a stall, so the gap then ends where this look began.
  const Duration gap = (found ? now_ : now) - std::exchange(last_look_, now);
  if (gap > kStall) counts_.stalled_ns.add(nanoseconds_in(gap));
  add_read_credit(found ? now_ - now : (now - now_) * kReadsPerWork);
  if (found) count_read(now);
  advance(now, found ? poll_after_read() : Duration::zero());
}

// Reads come to a second copy in a burst, when the first stalls. That is no time to be asleep, so a
// busy worker polls through the pauses between frames.
Duration Pacer::poll_after_read() const {
  const auto earned = std::chrono::duration_cast<Duration>(kPollForASecondsWork * lasting_share_);
  return std::clamp(earned, kPollAfterRead, kLongestPoll);
}

void Pacer::add_read_credit(Duration amount) {
  read_credit_ = std::clamp(read_credit_ + amount, -kMostWork * kReadsPerWork, kMostReads);
}

void Pacer::count_read(Instant now) {
  last_read_ = now;
  reading_since_then_ += now - now_;
  if (++looks_with_reads_ % kSteadyReads != 0) return;
  if (now - std::exchange(counted_from_, now) < kSteadyReads * kSteadyReadGap) {
    readers_until_.store(now + kReadsExpectedFor, std::memory_order_relaxed);
  }
}

void Pacer::worked(Instant now) {
  add_read_credit((now - now_) * kReadsPerWork);
  if (is_repairing_) repairing_since_then_ += now - now_;
  // A server that holds only second copies gets few reads, but they are repeats of late ones. So
  // after any recent read, it polls as long as after a read.
  advance(now, now - last_read_ < kReadsExpectedFor ? poll_after_read() : kPollAfterWork);
}

void Pacer::start_repair(Instant now) {
  worked(now);
  is_repairing_ = true;
}

void Pacer::end_repair(Instant now) {
  worked(now);
  is_repairing_ = false;
}

RepairTime Pacer::repair_time() const {
  if (busy_share_ - repair_share_ < kLightShare) return RepairTime::kPlenty;
  return busy_share_ < kHeavyShare ? RepairTime::kSome : RepairTime::kNone;
}

bool Pacer::is_busy_with_reads() const { return read_share_ >= kBusyReadShare; }

void Pacer::advance(Instant now, Duration poll_for) {
  const Duration took = now - std::exchange(now_, now);
  if (poll_for > Duration::zero()) {
    counts_.busy_ns.add(nanoseconds_in(took));
    busy_since_then_ += took;
    yield_from_ = now + kYieldAfter;
    if (now >= sharing_until_) poll_until_ = std::max(poll_until_, now + poll_for);
  }
  if (now >= busy_revised_at_ + kBusyPeriod) revise_busy_share();
  awake_ += took;
  if (awake_ >= kCheckEvery) check_for_contention();
}

void Pacer::revise_busy_share() {
  const std::chrono::duration<double> elapsed = now_ - std::exchange(busy_revised_at_, now_);
  const auto follow = [&](double& share, Duration& spent) {
    share += (std::min(std::exchange(spent, {}) / elapsed, 1.0) - share) *
             std::min(elapsed / kBusyMemory, 1.0);
  };
  follow(busy_share_, busy_since_then_);
  lasting_share_ += (busy_share_ - lasting_share_) * std::min(elapsed / 1s, 1.0);
  follow(repair_share_, repairing_since_then_);
  follow(read_share_, reading_since_then_);
}

Pacer::Usage Pacer::Usage::of_this_thread(std::int64_t own_slices) {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return {duration_of(usage.ru_utime) + duration_of(usage.ru_stime), usage.ru_nivcsw, own_slices};
}

void Pacer::check_for_contention() {
  const Usage before = std::exchange(usage_, read_usage_());
  const Duration cpu_time = usage_.cpu_time - before.cpu_time;
  // Time that a hypervisor takes comes with no preemption, and sleeping would not win it back.
  const std::int64_t preemptions = usage_.preemptions - before.preemptions;
  const std::int64_t reads = looks_with_reads_ - std::exchange(looks_checked_, looks_with_reads_);
  const std::int64_t tolerated =
      kUsualPreemptions + usage_.own_slices - before.own_slices + (reads / kReadsPerPreemption);
  const bool contended = preemptions > tolerated || (preemptions > 1 && cpu_time * 4 < awake_ * 3);
  // Once is not enough: a large heartbeat or a scrape of the metrics can take milliseconds.
  const bool shared = std::exchange(was_contended_, contended) && contended;
  if (now_ >= sharing_until_) {
    sharing_for_ = shared ? std::clamp(2 * sharing_for_, kShortestSharing, kLongestSharing)
                          : sharing_for_ * 7 / 8;
    if (shared) {
      sharing_until_ = now_ + sharing_for_;
      poll_until_ = now_;
    }
  }
  counts_.awake_ns.add(nanoseconds_in(awake_));
  const Duration working = cpu_time + std::exchange(delegated_, {});
  counts_.starved_ns.add(nanoseconds_in(std::max(awake_ - working, Duration{})));
  awake_ = {};
}

}  // namespace farheap::server
