// `farheap-bench clone`: runs `farheap heap clone` on the main job's heap under load, and checks
// every object of the clone.
//
// Grouped transfers run beside the job, and must sum to zero in the clone.
#include <fmt/format.h>

#include <future>
#include <thread>

#include "cluster/child_process.hpp"
#include "job/loaded_job.hpp"

namespace farheap::bench {
namespace {

class Clone : public Scenario {
  using Balances = HashMap<std::uint64_t, std::int64_t>;
  static constexpr std::uint64_t kAccounts = 1000;

  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--rate", rate_, "Accesses a second");
    flags.add("--transfers", transfers_per_s_, "Grouped transfers a second");
    flags.add_bytes("--clone-rate", clone_rate_, "The command's --rate; zero is no limit");
    flags.add("--before", before_, "How long the same load is timed with no clone");
  }

  Report run() override {
    return rig_.run({
        .measure = [&](Parent& parent) { return measure(parent); },
        .answer = [&](cluster::LocalCluster& pool,
                      const std::string&) { return run_command(pool); },
        .shape_pool = [](cluster::ClusterOptions& pool) { pool.server.capacity_bytes *= 2; },
        .bookkeeping_bytes = 2 * Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  Report run_command(cluster::LocalCluster& pool) const {
    const Instant began = Clock::now();
    cluster::ChildProcess command(
        {.command = {cluster::sibling_program("farheap"), "heap", "clone", "main-job", "clone",
                     "--pool", pool.pool(), "--secret-file", pool.secret_file(), "--rate",
                     std::to_string(clone_rate_)},
         .log_file = "/dev/stderr"});
    if (command.wait() != 0) throw Error("the clone failed");
    return Report().set("clone_s", to_seconds(Clock::now() - began));
  }

  void make_transfers(Heap& heap, const std::stop_token& stop) const {
    auto balances = heap.root<Balances>("balances");
    Random random(0);
    while (transfers_per_s_ > 0 && !stop.stop_requested()) {
      const std::uint64_t from = random.below(kAccounts);
      const std::uint64_t to = random.below(kAccounts);
      const auto cents = static_cast<std::int64_t>(random.below(1'000'000));
      heap.atomically([&](Group& group) {
        group.put(balances, from, group.get(balances, from).value_or(0) - cents);
        group.put(balances, to, group.get(balances, to).value_or(0) + cents);
      });
      std::this_thread::sleep_for(std::chrono::duration<double>(1 / transfers_per_s_));
    }
  }

  /// Each value must be of a version from the flush before the clone to the end of the run.
  static void check_table(Heap& clone, Checker& checker, std::span<Checker::Version> flushed) {
    constexpr std::uint64_t kRanksThatMayWrap = 4096;
    std::uint64_t keys = 0;
    for (const auto& [key, value] : clone.root<FarheapStore::Table>("table")) {
      const std::uint64_t rank = Checker::rank_of(key);
      const auto writes = static_cast<Checker::Version>(
          rank < kRanksThatMayWrap ? -1 : checker.version(rank) - flushed[rank]);
      checker.settle(rank, value, flushed[rank], writes);
      ++keys;
    }
    if (keys != checker.keys()) checker.complain(fmt::format("the clone has {} keys", keys));
  }

  static std::uint64_t check_balances(Heap& clone, Checker& checker) {
    const auto balances = clone.root<Balances>("balances");
    std::int64_t sum = 0;
    for (const auto& [account, cents] : balances) sum += cents;
    if (sum != 0) checker.complain(fmt::format("the clone's transfers sum to {}", sum));
    return balances.size();
  }

  Report measure(Parent& parent) const {
    const Bookkeeping flushed(rig_.data_bytes);
    LoadedJob loaded(rig_, {});
    Checker& checker = loaded.job.checker();
    std::packaged_task<void(std::stop_token)> transfers([&](const std::stop_token& stop) {
      run_threads(1, loaded.job.crew().observer_cpu,
                  [&](unsigned) { make_transfers(loaded.store.heap(), stop); });
    });
    std::future<void> transferred = transfers.get_future();
    std::jthread transferring(std::move(transfers));

    RunPlan plan{.accesses_per_s = rate_, .length = before_, .patience = std::chrono::minutes(1)};
    const RunResult before = loaded.job.run({}, plan);
    note("before: " + before.summary());
    for (std::uint64_t rank = 0; rank < checker.keys(); ++rank)
      flushed.versions()[rank] = checker.version(rank);
    loaded.store.flush();
    Report report;
    plan.length = {};
    plan.event = [&] {
      std::this_thread::sleep_for(plan.lead_in + std::chrono::seconds(1));
      report = parent.ask("clone");
    };
    const RunResult during = loaded.job.run({}, plan);
    note("during: " + during.summary());
    transferring.request_stop();
    transferred.get();

    loaded.store.heap().close();
    Heap clone = Heap::open("clone", {.create = false});
    check_table(clone, checker, flushed.versions());
    report.set("accounts_checked", check_balances(clone, checker));
    return report.set("wrong", checker.wrong())
        .set("bad_seconds_before", before.tally.bad_seconds())
        .set("p99_before_us", before.tally.latency.quantile_us(0.99))
        .merge(during.report(true));
  }

  Rig rig_;
  double rate_ = 3.5e6;
  double transfers_per_s_ = 100;
  std::uint64_t clone_rate_ = 0;
  Duration before_ = std::chrono::seconds(5);
};

const Registered<Clone> kClone("clone", "Clones the main job's heap under load");

}  // namespace
}  // namespace farheap::bench
