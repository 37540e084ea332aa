// `farheap-bench big-server`: times repairs into, restarts of and a drain from one server that
// holds a whole heap, with several counts of workers. The pool is otherwise idle.
//
// A peer holds the other copy. It is killed before the check, which so reads only what has been
// copied.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <utility>

#include "farheap/errors.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"
#include "scenarios/big_heap/ledger.hpp"
#include "scenarios/big_heap/scan_check.hpp"

namespace farheap::bench {
namespace {

class BigServer : public Scenario {
  using Pool = cluster::LocalCluster;
  static constexpr auto kServer = cluster::NodeKind::kServer;
  static constexpr std::size_t kPeer = 0;
  static constexpr Duration kPatience = std::chrono::hours(1);

  void declare(Flags& flags) override {
    rig_.cap_bytes = 2 * kGiB;
    flags.add("--objects", objects_, "Keys in the heap");
    flags.add_bytes("--value", value_bytes_, "The mean size of a value");
    flags.add("--workers", workers_, "Of the server under test, such as 1,2,4");
    flags.add("--peer-workers", peer_workers_, "Of the servers that it copies from and to");
    flags.add("--cores", rig_.cores, "Cores for the process that loads and checks");
    flags.add("--disk", rig_.disk, "Also time restarts, from a disk in $TMPDIR");
    flags.add("--skip-drain", skips_drain_, "A drain needs memory for a third copy");
  }

  Report run() override {
    for (const auto word : absl::StrSplit(workers_, ',')) {
      unsigned& count = worker_counts_.emplace_back();
      if (!absl::SimpleAtoi(word, &count) || count == 0)
        throw InvalidArgument("--workers takes positive counts, such as 1,2,4");
    }
    rig_.servers = 2 * peer_workers_;
    const Cpus cpus = rig_.cpus().servers;
    const auto half = cpus.begin() + (std::ssize(cpus) / 2);
    halves_ = {Cpus(cpus.begin(), half), Cpus(half, cpus.end())};
    const auto ledger = big_heap::Ledger::create({}, objects_, value_bytes_);
    return rig_.run({.measure = [&](Parent& parent) { return load_and_check(parent, ledger); },
                     .answer = [&](Pool& pool, const auto& /*request*/) { return steps(pool); },
                     .shape_pool =
                         [&](cluster::ClusterOptions& pool) {
                           pool.injected_delay = {};
                           pool.uneven_servers = {server_on(0, peer_workers_),
                                                  server_on(1, peer_workers_)};
                         }});
  }

  cluster::ServerOptions server_on(std::size_t half, unsigned workers) const {
    constexpr std::uint64_t kOverheadBytes = 64;
    return {.capacity_bytes = (objects_ * (value_bytes_ + kOverheadBytes) * 5 / 4) + (256 * kMiB),
            .workers = workers,
            .cpus = halves_.at(half)};
  }

  cluster::ServerOptions with_disk(unsigned workers) const {
    cluster::ServerOptions options = server_on(1, workers);
    options.disk = true;
    return options;
  }

  static Report load_and_check(Parent& parent, const big_heap::Ledger& ledger) {
    FarheapStore store;
    Job job(store, ledger.versions(), {.tasks = 256}, ledger.value_bytes());
    const Instant began = Clock::now();
    job.load([](double /*fraction*/) {});
    store.flush();
    note(fmt::format("loaded in {:.1f} s", to_seconds(Clock::now() - began)));
    Report report = parent.ask("steps");
    big_heap::check_by_scan(store.table(), job.checker(), job.crew(), [](double /*fraction*/) {});
    return report.set("wrong", job.checker().wrong());
  }

  Report steps(Pool& pool) {
    Report report = Report().set("objects", objects_);
    const auto record = [&](const char* step, unsigned workers, const Report& times) {
      const std::string name = fmt::format("{}_{}", step, workers);
      note(fmt::format("{}: {}", name, times.json()));
      report.set(name, times);
    };
    for (const unsigned workers : worker_counts_)
      record("repair", workers, replace_copy(pool, server_on(1, workers)));
    report.set("held_gb", static_cast<double>(pool.status().used_bytes) / 2e9);
    if (rig_.disk) {
      const cluster::ServerOptions options = with_disk(worker_counts_.back());
      record("repair_to_disk", options.workers, replace_copy(pool, options));
      for (const unsigned workers : worker_counts_)
        record("restart", workers, restart(pool, workers));
    }
    if (!skips_drain_) record("drain", worker_counts_.back(), drain(pool));
    pool.kill(kServer, kPeer);
    return report;
  }

  void kill_tested(Pool& pool) const {
    pool.kill(kServer, tested_);
    pool.wait_until([](const auto& now) { return !now.healthy; });
  }

  Report replace_copy(Pool& pool, const cluster::ServerOptions& options) {
    kill_tested(pool);
    tested_ = pool.add_server(options);
    pool.wait_until([](const auto& now) { return now.servers_up == 2; });
    return time(pool, [&] { pool.wait_until_healthy(kPatience); });
  }

  Report restart(Pool& pool, unsigned workers) {
    kill_tested(pool);
    std::filesystem::rename(pool.data_dir(tested_), pool.data_dir(pool.count(kServer)));
    tested_ = pool.add_server(with_disk(workers));
    return time(pool, [&] { pool.wait_until_healthy(kPatience); });
  }

  Report drain(Pool& pool) const {
    cluster::ServerOptions options = server_on(1, peer_workers_);
    options.cpus = drain_target_cpus(worker_counts_.back());
    pool.add_server(options);
    pool.wait_until([](const auto& now) { return now.servers_up == 3; });
    Report times = time(pool, [&] { pool.drain(tested_, kPatience); });
    pool.kill(kServer, tested_);
    return times;
  }

  /// Those that the server under test leaves free, and then the idle process's.
  Cpus drain_target_cpus(unsigned workers) const {
    const Cpus& shared = halves_[1];
    Cpus cpus(shared.begin() + std::min<std::ptrdiff_t>(workers, std::ssize(shared)), shared.end());
    const Cpus idle = rig_.cpus().process;
    cpus.insert(cpus.end(), idle.begin(), idle.end());
    return cpus;
  }

  Report time(const Pool& pool, const std::function<void()>& step) const {
    const auto cpu_s = [&](std::size_t server) {
      clockid_t clock{};
      timespec used{};
      if (::clock_getcpuclockid(pool.pid(kServer, server), &clock) != 0 ||
          ::clock_gettime(clock, &used) != 0)
        throw Unavailable("a server has ended");
      return static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) / 1e9);
    };
    const std::pair before(cpu_s(tested_), cpu_s(kPeer));
    const Instant began = Clock::now();
    step();
    return Report()
        .set("s", to_seconds(Clock::now() - began))
        .set("cpu_s", cpu_s(tested_) - before.first)
        .set("peer_cpu_s", cpu_s(kPeer) - before.second);
  }

  Rig rig_;
  std::uint64_t objects_ = 20'000'000;
  std::uint64_t value_bytes_ = 256;
  std::string workers_ = "1,2,4,8";
  unsigned peer_workers_ = 12;
  bool skips_drain_ = false;
  std::vector<unsigned> worker_counts_;
  std::array<Cpus, 2> halves_;
  std::size_t tested_ = 1;
};

const Registered<BigServer> kBigServer("big-server",
                                       "Times the repair, restart and drain of one large server");

}  // namespace
}  // namespace farheap::bench
