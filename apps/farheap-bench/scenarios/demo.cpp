// `farheap-bench demo`: a small main job, a `kill -9`, and a second process that finds everything.
//
// The checker's versions are in memory that both processes share, so the second one knows exactly
// what the first had written.
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/system_error.hpp"
#include "harness/progress_bar.hpp"
#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"

namespace farheap::bench {
namespace {

constexpr std::string_view kIndent = "           ";

// It lasts as long as the program.
std::span<Checker::Version> shared_versions(std::uint64_t data_bytes) {
  void* memory = ::mmap(nullptr, Bookkeeping::bytes_for(data_bytes), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (memory == MAP_FAILED) throw_errno("cannot map the checker's memory");
  return {static_cast<Checker::Version*>(memory), Bookkeeping::keys_for(data_bytes)};
}

class Demo : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--seconds", seconds_, "How long to run queries");
  }

  Report run() override {
    const std::span<Checker::Version> versions = shared_versions(rig_.data_bytes);
    const MemoryCap cap(rig_.cap_bytes, versions.size_bytes());
    ChildProcess first(
        rig_.confine(cap, [&](Parent& parent) { return work_until_killed(parent, versions); }));
    ChildProcess second(rig_.confine(cap, [&](Parent&) { return reattach(versions); }));

    note(fmt::format("Starting a pool: etcd, a coordinator and {} memory servers.", rig_.servers));
    const cluster::LocalCluster pool(rig_.pool_options());
    note(fmt::format("A process limited to {} builds a hash table of {}, and queries it.",
                     format_bytes(rig_.cap_bytes), format_bytes(rig_.data_bytes)));
    Report report = first.run(pool.client_environment(), [&](const std::string& figures) {
      note(fmt::format("It has flushed. Now: kill -9 {}", first.pid()));
      first.kill();
      return Report::parse(figures);
    });
    note("A new process opens the same heap, and checks every value.");
    const Report after = second.run(pool.client_environment());
    const auto wrong = static_cast<std::uint64_t>(report.number("wrong") + after.number("wrong"));
    note(fmt::format("Result: {} wrong answers, with a peak of {:.0f} MiB. Stopping the pool.",
                     wrong, after.number("peak_memory_mib")));
    return report.merge(after).set("wrong", wrong);
  }

  Report work_until_killed(Parent& parent, std::span<Checker::Version> versions) const {
    FarheapStore store;
    Job job(store, versions);
    ProgressBar loading("load");
    job.load([&](double fraction) { loading.show(fraction); });
    loading.finish(fmt::format("{} keys, each on two servers", versions.size()));

    ProgressBar querying("query");
    RunPlan plan{.length = from_seconds(seconds_)};
    plan.progress = [&](Duration elapsed, std::uint64_t accesses) {
      const double rate = static_cast<double>(accesses) / to_seconds(elapsed);
      querying.show(to_seconds(elapsed) / seconds_, fmt::format("{:.2f} M accesses/s", rate / 1e6));
    };
    const RunResult result = job.run({}, plan);
    querying.finish(fmt::format("{:.2f} M accesses/s, flat out", result.accesses_per_s() / 1e6));
    note(fmt::format("{}40% were writes, and {:.0f}% went to the pool", kIndent,
                     100 * result.miss_ratio()));
    store.flush();
    return parent.ask(result.report().set("wrong", job.checker().wrong()).json());
  }

  static Report reattach(std::span<Checker::Version> versions) {
    const Instant began = Clock::now();
    FarheapStore store;
    const double reattach_ms = to_ms(Clock::now() - began);
    note(fmt::format("{}reattached in {:.0f} ms", kIndent, reattach_ms));
    Job job(store, versions);
    ProgressBar checking("check");
    job.check_every_key([&](double fraction) { checking.show(fraction); });
    checking.finish(fmt::format("{} values read back", versions.size()));
    return Report().set("reattach_ms", reattach_ms).set("wrong", job.checker().wrong());
  }

  Rig rig_{.cap_bytes = 48 * kMiB, .data_bytes = 600 * kMiB, .cores = 4, .servers = 3};
  double seconds_ = 5;
};

const Registered<Demo> kDemo("demo", "A small main job, then kill -9 and reattach");

}  // namespace
}  // namespace farheap::bench
