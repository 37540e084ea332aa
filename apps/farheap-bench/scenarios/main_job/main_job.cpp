// `farheap-bench main-job` and `bulk-load`: their options. docs/internals/benchmarks.md defines the
// job.
#include <fmt/format.h>
#include <algorithm>
#include <string>

#include "farheap/errors.hpp"
#include "harness/scenario.hpp"
#include "job/ram_store.hpp"
#include "job/warm_up.hpp"
#include "scenarios/main_job/stores.hpp"

namespace farheap::bench {
namespace {

void declare_load(Flags& flags, MainJobOptions& options) {
  options.rig.declare(flags);
  flags.add_bytes("--value", options.value_bytes, "The mean size of a value");
  flags.add("--threads", options.crew.threads,
            "Query threads; 0 is one for each free core, or two with --cores 2");
  flags.add("--skip-check", options.skip_check, "Leave out the last pass over every key");
}

void check_load(const MainJobOptions& options) {
  if (options.value_bytes < 16 || options.value_bytes > 64 * kKiB) {
    throw InvalidArgument("--value is from 16 bytes to 64KiB");
  }
}

class MainJob : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--store", store_, "farheap, ram or memcached");
    flags.add("--rate", rate_,
              "Accesses a second, or max for flat out. A list such as 2e6,flat@search,far@max "
              "runs each after one load");
    flags.add("--search", search_, "Find the highest rate within the budget (the default)");
    flags.add("--companion", companion_,
              "main, tasks, sleeping-tasks, find-many, flat, all-writes, write-bursts, "
              "mixed-sizes, dependent, dependent-tasks, dependent-batches, "
              "plain-threads, sleeping-threads, far, no-flush, failure, pause, stutter, "
              "slow-link or rolling-restart. tasks+NAME runs one in tasks, and so on for the other "
              "kinds of task and thread. overload+NAME runs it straight after an overload");
    declare_load(flags, options_);
    flags.add("--seconds", options_.seconds, "The length of a run");
    flags.add("--probe-seconds", options_.probe_seconds, "The length of a search's probes");
    flags.add("--turnovers", options_.turnovers,
              "Warm up until misses have fetched this many caps");
    flags.add("--tasks", options_.crew.tasks, "The most queries in progress on one thread");
    flags.add("--sleepers", options_.crew.sleepers, "The threads of sleeping-threads");
    flags.add("--unpinned", options_.crew.unpinned, "Let threads move among the process's cores");
    flags.add("--each-second", options_.each_second, "Report the p99 of each second");
  }

  Report run() override {
    if (search_ && !rate_.empty()) throw InvalidArgument("give --rate or --search, not both");
    if (options_.seconds <= 0 || options_.probe_seconds <= 0 || options_.rig.cap_bytes == 0) {
      throw InvalidArgument("--seconds, --probe-seconds and --cap must be above zero");
    }
    check_load(options_);
    options_.runs = parse_runs(rate_.empty() ? "search" : rate_, Companion::named(companion_));
    const bool is_full_size = full_size();
    if (const auto values = options_.runs.front().companion.values) load(*values);
    if (options_.crew.threads == 0 && store_ == "farheap" && has_two_cores_to_itself()) {
      options_.crew.threads = 2;  // The background thread would leave half of its core unused.
    }
    return Report().set("store", store_).merge(run_on_store()).set("full_size", is_full_size);
  }

  bool has_two_cores_to_itself() const {
    const CpuPlan plan = options_.rig.cpus();
    return options_.rig.cores == 2 && plan.process.size() == 2 && plan.process != plan.servers;
  }

  // Smaller values keep the usual number of keys, and larger ones the usual bytes.
  void load(const Companion::Values& values) {
    constexpr std::uint64_t kUsual = Checker::kMeanValueBytes;
    if (options_.value_bytes != kUsual) {
      throw InvalidArgument("this companion has its own values, so leave out --value");
    }
    options_.value_bytes = values.mean_bytes;
    options_.size_sigma = values.sigma;
    options_.rig.data_bytes =
        options_.rig.data_bytes / kUsual * std::min(values.mean_bytes, kUsual);
  }

  Report run_on_store() const {
    if (store_ == "farheap") return main_job_on_farheap(options_);
    if (store_ != "ram" && store_ != "memcached") {
      throw InvalidArgument(fmt::format("--store is farheap, ram or memcached, not {}", store_));
    }
    for (const RunRequest& request : options_.runs) {
      if (request.companion.event == Companion::Event::kNone) continue;
      throw InvalidArgument(fmt::format("{} needs --store farheap", request.companion.name));
    }
    return store_ == "ram" ? main_job_in_ram(options_) : main_job_on_memcached(options_);
  }

  // Whether this is the job as defined, and not a scaled one.
  bool full_size() const {
    const MainJobOptions usual;
    const Rig& rig = options_.rig;
    return rig.cap_bytes == usual.rig.cap_bytes && rig.data_bytes == usual.rig.data_bytes &&
           rig.servers == usual.rig.servers && rig.delay == usual.rig.delay && !rig.preallocate &&
           options_.value_bytes == usual.value_bytes &&
           rig.cpus().process.size() == usual.rig.cores &&
           rig.cpus().process != rig.cpus().servers && rig.cpus().servers.size() == rig.servers &&
           options_.seconds >= usual.seconds && options_.turnovers >= 1 &&
           longest_warm_up() == Duration::zero() && !options_.skip_check;
  }

  MainJobOptions options_;
  std::string store_ = "farheap";
  std::string rate_;
  bool search_ = false;
  std::string companion_ = "main";
};

const Registered<MainJob> kMainJob("main-job", "Queries on a far hash table 12.5 times the cap");

class BulkLoad : public Scenario {
  void declare(Flags& flags) override { declare_load(flags, options_); }

  Report run() override {
    check_load(options_);
    return main_job_on_farheap(options_);
  }

  MainJobOptions options_;
};

const Registered<BulkLoad> kBulkLoad("bulk-load", "The main job's load, and its last check");

}  // namespace

Report main_job_in_ram(const MainJobOptions& options) {
  const MemoryCap no_cap(0);
  const auto measure = [&](Parent& /*parent*/) {
    const Bookkeeping bookkeeping(options.rig.data_bytes, options.value_bytes);
    RamStore store(bookkeeping.versions().size(), options.rig.data_bytes);
    return measure_main_job(options, store, bookkeeping, {});
  };
  return ChildProcess(options.rig.confine(no_cap, measure)).run({});
}

}  // namespace farheap::bench
