// `farheap-bench failover`: kills a very full server under the main job, times the recovery, then
// kills a second one and reads everything back.
//
// The pool is uneven, so that the first server has a copy of nearly every object.
#include <fmt/format.h>
#include <algorithm>
#include <atomic>
#include <csignal>
#include <future>
#include <thread>
#include <utility>

#include "farheap/task.hpp"
#include "job/loaded_job.hpp"

namespace farheap::bench {
namespace {

using cluster::LocalCluster;
using cluster::NodeKind;

constexpr std::size_t kVictim = 0;
constexpr unsigned kSurvivors = 3;

// One thread beside the load, which times lone reads of cold keys, and saves after the kill.
// A query's own time would not do for reads, because its writes may rightly wait for room.
class Observer {
 public:
  explicit Observer(LoadedJob& loaded) : loaded_(loaded) {}

  void run(const std::stop_token& stop) {
    TaskGroup saving;
    // This leaves the thread with stacks to reuse. Making them takes 20 ms, and would count as a
    // read.
    saving.spawn([this] { save_on_every_shard(); });
    saving.wait();
    Random random(0);
    for (bool started = false; !stop.stop_requested() || !started || saving.running() != 0;) {
      if (killed_ && !std::exchange(started, true)) saving.spawn([this] { save_on_every_shard(); });
      Batch batch;
      batch.add(random.below(loaded_.job.checker().keys()), false);
      const Instant began = Clock::now();
      loaded_.store.serve(batch, loaded_.job.checker());
      reads_.record(Clock::now() - began);
      saving.poll();
    }
    saving.wait();
  }
  void on_kill() { killed_ = true; }

  /// Once `run` has returned.
  Report report(Instant killed) const {
    return Report()
        .set("longest_read_ms", reads_.max_us() / 1e3)
        .set("saves_resumed_ms", to_ms(saved_ - killed));
  }

 private:
  // There are far more objects than shards.
  void save_on_every_shard() {
    constexpr std::uint64_t kObjects = 256;
    auto objects = loaded_.store.heap().root<HashMap<std::uint64_t, std::uint64_t>>("probes");
    for (std::uint64_t key = 0; key < kObjects; ++key) objects.put(key, key);
    TaskGroup evicting;
    for (std::uint64_t key = 0; key < kObjects; ++key) {
      evicting.spawn([&objects, key] { objects.ref(key).evict(); });
    }
    evicting.wait();
    saved_ = Clock::now();
  }

  LoadedJob& loaded_;
  std::atomic<bool> killed_{false};
  Histogram reads_;
  Instant saved_;
};

class Failover : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--held-gb", held_gb_, "What the server that dies is to hold");
    flags.add("--rate", rate_, "Accesses a second");
    flags.add("--cores", rig_.cores, "Cores for the measured process");
    flags.add("--workers", workers_, "Cores for each of the four servers, at most");
  }

  Report run() override {
    rig_.data_bytes = static_cast<std::uint64_t>(held_gb_ * 1e9);
    rig_.cap_bytes = std::max(rig_.data_bytes * 2 / 25, 32 * kMiB);
    // The servers get the cores that the process leaves.
    const auto cores = static_cast<unsigned>(allowed_cpus().size());
    rig_.servers =
        (kSurvivors + 1) * std::clamp((cores - std::min(cores, rig_.cores)) / (kSurvivors + 1), 1U,
                                      std::max(workers_, 1U));
    return rig_.run({
        .measure = [&](Parent& parent) { return measure(parent); },
        .answer = answer,
        .shape_pool = [&](cluster::ClusterOptions& pool) { shape(pool); },
        .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  void shape(cluster::ClusterOptions& pool) const {
    const Cpus& cpus = pool.server.cpus;
    const std::size_t workers = std::max<std::size_t>(cpus.size() / (kSurvivors + 1), 1);
    // Two survivors must hold both copies, and the victim's capacity must fit the machine.
    const std::uint64_t survivor_bytes = (rig_.data_bytes * 27 / 20) + (64 * kMiB);
    for (std::size_t i = 0; i <= kSurvivors; ++i) {
      cluster::ServerOptions& server = pool.uneven_servers.emplace_back();
      server.capacity_bytes = i == kVictim ? kSurvivors * survivor_bytes : survivor_bytes;
      server.workers = static_cast<unsigned>(workers);
      for (std::size_t worker = 0; worker < workers; ++worker) {
        server.cpus.push_back(cpus[((i * workers) + worker) % cpus.size()]);
      }
    }
  }

  static Report answer(LocalCluster& pool, const std::string& request) {
    if (request == "weigh") {
      const auto gb = [](std::uint64_t bytes) { return static_cast<double>(bytes) / 1e9; };
      const auto servers = pool.status().servers;
      const auto victim = std::ranges::find(servers, pool.address(NodeKind::kServer, kVictim),
                                            &cluster::ServerSummary::address);
      return Report()
          .set("held_gb", victim == servers.end() ? 0 : gb(victim->used_bytes))
          .set("pool_gb", gb(pool_memory_bytes(pool)));
    }
    if (request == "kill") {
      signal_server(pool, kVictim, SIGKILL);
    } else if (request == "await repair") {
      pool.kill(NodeKind::kServer, kVictim);
      pool.wait_until_healthy(std::chrono::minutes(20));
    } else {
      signal_server(pool, busiest_server(pool), SIGKILL);
    }
    return {};
  }

  static Report kill_and_watch(LoadedJob& loaded, Parent& parent) {
    Observer observer(loaded);
    std::stop_source stop;
    std::future<void> watching = std::async(std::launch::async, [&] {
      run_threads(1, loaded.job.crew().observer_cpu,
                  [&](unsigned) { observer.run(stop.get_token()); });
    });
    // A moment into a flush, when write-back is at its heaviest.
    std::this_thread::sleep_for(std::chrono::milliseconds(2020));
    const Instant killed = Clock::now();
    parent.ask("kill");
    observer.on_kill();
    parent.ask("await repair");
    const double repair_s = to_seconds(Clock::now() - killed);
    stop.request_stop();
    watching.get();
    return observer.report(killed).set("repair_s", repair_s);
  }

  Report measure(Parent& parent) const {
    LoadedJob loaded(rig_, {});
    Report report = parent.ask("weigh");
    RunPlan plan{.accesses_per_s = rate_, .length = {}, .patience = std::chrono::minutes(1)};
    plan.event = [&] {
      report.merge(kill_and_watch(loaded, parent));
      note(report.json());
    };
    const RunResult result = loaded.job.run({}, plan);
    note(result.summary());
    loaded.store.flush();
    parent.ask("kill another");
    return Report()
        .set("wrong", loaded.finish())
        .set("longest_miss_ms", result.tally.service.max_us() / 1e3)
        .merge(report)
        .merge(result.report(true));
  }

  Rig rig_;
  double held_gb_ = 30;
  double rate_ = 2e6;
  unsigned workers_ = 4;
};

const Registered<Failover> kFailover("failover", "Kills a server that holds many gigabytes");

}  // namespace
}  // namespace farheap::bench
