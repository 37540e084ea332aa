// `farheap-bench paused-pool`: resident objects stay fast while every server is stopped, other
// threads are stuck on misses and a flush is pending.
#include <csignal>
#include <thread>

#include "job/loaded_job.hpp"
#include "job/resident_probe.hpp"

namespace farheap::bench {
namespace {

class PausedPool : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--rate", rate_, "Accesses a second of the main job beside the resident thread");
    flags.add("--pause", pause_, "How long the servers are stopped");
  }

  Report run() override {
    return rig_.run({
        .measure = [&](Parent& parent) { return measure(parent); },
        .answer =
            [](cluster::LocalCluster& pool, const std::string& request) {
              for (std::size_t i = 0; i < pool.count(cluster::NodeKind::kServer); ++i) {
                signal_server(pool, i, request == "pause" ? SIGSTOP : SIGCONT);
              }
              return Report();
            },
        .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  Report measure(Parent& parent) const {
    LoadedJob loaded(rig_, {});
    ResidentProbe probe(loaded.store.heap(), loaded.job.checker(), loaded.job.crew().observer_cpu);
    Report normal;
    Report paused;
    RunPlan plan{.accesses_per_s = rate_, .length = pause_, .patience = 3 * pause_};
    plan.event = [&] {
      normal = probe.sample(pause_ / 2);
      parent.ask("pause");
      paused = probe.sample(pause_);
      parent.ask("resume");
    };
    const RunResult result = loaded.job.run({}, plan);
    return Report()
        .set("wrong", loaded.finish())
        .set("p99_ratio", paused.number("p99_us") / normal.number("p99_us"))
        .set("rate_ratio", paused.number("accesses_per_s") / normal.number("accesses_per_s"))
        .set("normal", normal)
        .set("paused", paused)
        .set("longest_miss_ms", result.tally.service.max_us() / 1e3)
        .set("flush_max_ms", to_ms(result.longest_flush));
  }

  Rig rig_{.cap_bytes = 128 * kMiB, .data_bytes = 1600 * kMiB};
  double rate_ = 1e6;
  Duration pause_ = std::chrono::seconds(10);
};

const Registered<PausedPool> kPausedPool("paused-pool", "Resident objects while no server answers");

}  // namespace
}  // namespace farheap::bench
