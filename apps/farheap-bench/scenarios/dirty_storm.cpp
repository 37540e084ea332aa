// `farheap-bench dirty-storm`: writes on flat keys at twice the rate that can be absorbed, with a
// healthy pool and then with one slow server.
#include <fmt/format.h>
#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "job/loaded_job.hpp"
#include "job/resident_probe.hpp"

namespace farheap::bench {
namespace {

// Stops a server for half of every 4 ms, which halves its capacity and makes it late.
std::jthread slow_down(const cluster::LocalCluster& pool, std::size_t server) {
  const pid_t pid = pool.pid(cluster::NodeKind::kServer, server);
  return std::jthread([pid](const std::stop_token& stop) {
    while (pid > 0 && !stop.stop_requested()) {
      for (const int signal : {SIGSTOP, SIGCONT}) {
        ::kill(pid, signal);
        std::this_thread::sleep_for(std::chrono::milliseconds(2));
      }
    }
  });
}

// The longest time in which no thread finished a query.
class StallWatch {
 public:
  void progress() {
    const Instant now = Clock::now();
    const Duration gap = now - last_.exchange(now, std::memory_order_relaxed);
    for (Duration longest = longest_; gap > longest;) longest_.compare_exchange_weak(longest, gap);
  }
  /// Since the last call.
  Duration take_longest() { return longest_.exchange({}); }

 private:
  std::atomic<Instant> last_{Clock::now()};
  std::atomic<Duration> longest_{};
};

class Storm {
 public:
  Storm(const Rig& rig, double zipf, Duration length, unsigned storm_tasks)
      : loaded_(rig, {.zipf = zipf}),
        probe_(loaded_.store.heap(), loaded_.job.checker(), loaded_.job.crew().observer_cpu),
        zipf_(zipf),
        length_(length),
        storm_crew_(loaded_.job.crew()) {
    storm_crew_.tasks = storm_tasks;
  }

  Report run(Parent& parent) {
    for (const double write_share : {0.4, 1.0}) {
      const Traffic traffic(loaded_.store, loaded_.job.checker(),
                            {.zipf = zipf_, .write_share = write_share});
      const Report flat_out = phase(traffic, 0, loaded_.job.crew());
      const double capacity = flat_out.number("accesses_per_s");
      const Report calm = phase(traffic, capacity / 4, storm_crew_);
      const Report overloaded = phase(traffic, 2 * capacity, storm_crew_);
      parent.ask("slow");
      const Report slowed = phase(traffic, 2 * capacity, storm_crew_);
      parent.ask("restore");
      const double peak = std::max(
          {capacity, overloaded.number("accesses_per_s"), slowed.number("accesses_per_s")});
      record("flat out", write_share, flat_out, peak, calm);
      record("calm", write_share, calm, peak, calm);
      const Report storm = record("storm", write_share, overloaded, peak, calm);
      const Report slow = record("slow server", write_share, slowed, peak, calm);
      least_share_ = std::min(least_share_, storm.number("share_of_peak"));
      least_slow_share_ = std::min(least_slow_share_, slow.number("share_of_peak"));
    }
    return Report()
        .set("wrong", loaded_.finish())
        .set("share_of_peak", least_share_)
        .set("share_of_peak_with_slow_server", least_slow_share_)
        .set("longest_stall_ms", worst("longest_stall_ms"))
        .set("p99_us", worst("p99_us"))
        .set("in_library_p99_us", worst("in_library_p99_us"))
        .set("resident_p99_ratio", worst("resident_p99_ratio"))
        .set("phases", phases_);
  }

 private:
  Report phase(const Traffic& traffic, double rate, const Crew& crew) {
    StallWatch stalls;
    Report resident;
    RunPlan plan{.accesses_per_s = rate,
                 .length = length_,
                 .patience = Duration::max(),
                 .drains = false,
                 .seed = ++seeds_};
    plan.query = [&](std::uint64_t seed) {
      traffic.query(seed);
      stalls.progress();
    };
    plan.event = [&] {
      stalls.take_longest();
      resident = probe_.sample(length_ * 9 / 10);
    };
    const RunResult result = timed_run(loaded_.store, crew, plan);
    return Report()
        .set("offered_per_s", rate)
        .set("accesses_per_s", result.accesses_per_s())
        .merge(result.tally.latency.report())
        .set("unserved_queries", result.tally.unserved)
        .set("in_library_p99_us", result.tally.service.quantile_us(0.99))
        .set("most_queries_in_library", result.tally.most_in_progress)
        .set("write_backs_per_access", result.per_access(result.counters.write_backs))
        .set("flush_max_ms", to_ms(result.longest_flush))
        .set("paced_ms", result.counters.paced_s * 1e3)
        .set("longest_stall_ms", to_ms(stalls.take_longest()))
        .set("resident_p99_us", resident.number("p99_us"))
        .set("resident_max_us", resident.number("max_us"))
        .set("resident_per_s", resident.number("accesses_per_s"));
  }

  Report record(std::string_view name, double write_share, const Report& figures, double peak,
                const Report& calm) {
    Report phase = Report().set("phase", name).set("write_share", write_share).merge(figures);
    phase.set("share_of_peak", figures.number("accesses_per_s") / peak)
        .set("resident_p99_ratio",
             figures.number("resident_p99_us") / calm.number("resident_p99_us"));
    note(phase.json());
    return phases_.emplace_back(phase);
  }

  double worst(std::string_view field) const {
    double most = 0;
    for (const Report& phase : phases_) most = std::max(most, phase.number(field));
    return most;
  }

  LoadedJob loaded_;
  ResidentProbe probe_;
  double zipf_;
  Duration length_;
  Crew storm_crew_;
  std::uint64_t seeds_ = 1000;
  std::vector<Report> phases_;
  double least_share_ = 1e9;
  double least_slow_share_ = 1e9;
};

class DirtyStorm : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--zipf", zipf_, "The keys' skew; 0 is uniform");
    flags.add("--seconds", seconds_, "The length of each of the eight phases");
    flags.add("--tasks", tasks_, "The most queries that one thread hands the library at once");
  }

  Report run() override {
    if (tasks_ == 0) throw InvalidArgument("--tasks must be at least 1");
    std::jthread slowing;
    return rig_.run({
        .measure =
            [&](Parent& parent) {
              return Storm(rig_, zipf_, from_seconds(seconds_), tasks_).run(parent);
            },
        .answer =
            [&](cluster::LocalCluster& pool, const std::string& request) {
              slowing = {};
              if (request == "slow") slowing = slow_down(pool, busiest_server(pool));
              return Report();
            },
        .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  Rig rig_;
  double zipf_ = 0.8;
  double seconds_ = 5;
  unsigned tasks_ = 4096;
};

const Registered<DirtyStorm> kDirtyStorm("dirty-storm", "Writes at twice what can be absorbed");

}  // namespace
}  // namespace farheap::bench
