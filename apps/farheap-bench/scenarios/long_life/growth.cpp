// `farheap-bench growth`: the longest put while a large budget fills, and the time to close it.
#include <sys/resource.h>
#include <array>
#include <atomic>
#include <utility>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/histogram.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"

namespace farheap::bench {
namespace {

using Numbers = HashMap<std::uint64_t, std::uint64_t>;

// Sorts one thread's calls by what the kernel did to the thread meanwhile. Asking costs more than a
// call, so it asks after each slow one and otherwise seldom.
class CallTimes {
 public:
  void record(Duration took) {
    all_.record(took);
    if (took < kSlow && all_.count() % kCallsPerLook != 0) return;
    const rusage before = std::exchange(usage_, usage_now());
    if (took < kSlow) return;
    Cause cause = kOther;
    if (usage_.ru_minflt != before.ru_minflt) cause = kPageFault;
    if (usage_.ru_nivcsw != before.ru_nivcsw) cause = kPreempted;
    slow_[cause].record(took);
  }
  void merge(const CallTimes& other) {
    all_.merge(other.all_);
    for (std::size_t i = 0; i < slow_.size(); ++i) slow_[i].merge(other.slow_[i]);
  }
  Report report() const {
    const auto of = [&](Cause cause) {
      return Report().set("calls", slow_[cause].count()).set("max_us", slow_[cause].max_us());
    };
    return all_.report()
        .set("slow_with_page_fault", of(kPageFault))
        .set("slow_and_preempted", of(kPreempted))
        .set("slow_otherwise", of(kOther));
  }

 private:
  enum Cause : std::uint8_t { kPageFault, kPreempted, kOther };
  static constexpr Duration kSlow = std::chrono::milliseconds(1);
  static constexpr std::uint64_t kCallsPerLook = 64;

  static rusage usage_now() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage;
  }

  Histogram all_;
  std::array<CoarseHistogram, 3> slow_;
  rusage usage_{};
};

class Growth : public Scenario {
  void declare(Flags& flags) override {
    flags.add_bytes("--budget", budget_bytes_, "The runtime's; only what is used is touched");
    flags.add("--objects", objects_, "Entries of 16 B, which must all fit");
    flags.add("--threads", threads_, "Threads that put");
    flags.add("--spare-cores", spare_cores_, "For the runtime's own threads");
    flags.add("--close", close_, "Flushes and closes at the end, which fills the pool's memory");
  }

  Report run() override {
    if (threads_ == 0) throw InvalidArgument("--threads must be at least 1");
    constexpr std::uint64_t kFootprintBytes = 72;
    const Rig rig{.cap_bytes = 0,
                  .data_bytes = objects_ * kFootprintBytes / 2,
                  .cores = threads_ + spare_cores_,
                  .servers = 2};
    return rig.run({.measure = [&](Parent&) { return measure(); }});
  }

  Report measure() const {
    Heap heap = Heap::open("growth", {.runtime = Runtime({.budget_bytes = budget_bytes_})});
    auto numbers = heap.root<Numbers>("numbers");
    Report report =
        Report().set("puts", time_each([&](std::uint64_t i) { numbers.put(scatter(i), i); }));
    report.set("paced_ms", to_ms(heap.stats().total.time_paced))
        .set("resident_objects", heap.residency().objects);
    // Reads need no index growth and no fresh memory, so their stalls are the machine's.
    std::atomic<std::uint64_t> wrong{0};
    report.set("gets", time_each([&](std::uint64_t i) {
                 if (numbers.get(scatter(i)) != i) ++wrong;
               }));
    report.set("wrong", wrong.load());

    const Instant began = Clock::now();
    if (!close_) {
      heap.destroy();
      return report.set("destroy_s", to_seconds(Clock::now() - began));
    }
    heap.flush();
    const Instant flushed = Clock::now();
    heap.flush();
    const Instant flushed_again = Clock::now();
    heap.close();
    return report.set("flush_s", to_seconds(flushed - began))
        .set("empty_flush_ms", to_ms(flushed_again - flushed))
        .set("close_s", to_seconds(Clock::now() - flushed_again));
  }

  template <class Call>
  Report time_each(Call call) const {
    std::vector<CallTimes> times(threads_);
    const Instant began = Clock::now();
    run_threads(threads_, {}, [&](unsigned thread) {
      for (std::uint64_t i = thread; i < objects_; i += threads_) {
        const Instant before = Clock::now();
        call(i);
        times[thread].record(Clock::now() - before);
      }
    });
    const double seconds = to_seconds(Clock::now() - began);
    CallTimes all;
    for (const CallTimes& one : times) all.merge(one);
    return all.report().set("calls_per_s", static_cast<double>(objects_) / seconds);
  }

  std::uint64_t budget_bytes_ = 48'000'000'000;
  std::uint64_t objects_ = 140'000'000;
  unsigned threads_ = 4;
  unsigned spare_cores_ = 3;
  bool close_ = false;
};

const Registered<Growth> kGrowth("growth", "Times each put while a large budget fills");

}  // namespace
}  // namespace farheap::bench
