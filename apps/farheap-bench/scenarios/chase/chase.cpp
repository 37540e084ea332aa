// `farheap-bench chase`: plain threads follow pointers, with no hints. docs/internals/benchmarks.md
// defines it.
#include <fmt/format.h>

#include <string>
#include <vector>

#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/run_list.hpp"
#include "job/timed_run.hpp"
#include "job/warm_up.hpp"
#include "job/zipf.hpp"
#include "scenarios/chase/records.hpp"

namespace farheap::bench {
namespace {

class Chase : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--rate", rates_, "Accesses a second, or max for flat out, or a list of those");
    flags.add("--apart", apart_, "Make each record's nodes at different times");
    flags.add("--writes", write_share_, "The share of accesses that rewrite their node");
    flags.add("--seconds", seconds_, "The length of a run");
    flags.add("--threads", crew_.threads, "Query threads; 0 is one for each free core");
    flags.add("--skip-check", skip_check_, "Leave out the last pass over every record");
    rig_.declare(flags);
  }

  Report run() override {
    if (!(seconds_ > 0) || Records::count_for(rig_.data_bytes) == 0) {
      throw InvalidArgument("--seconds must be above zero, and --data at least 1KiB");
    }
    if (!(write_share_ >= 0 && write_share_ <= 1)) throw InvalidArgument("--writes is from 0 to 1");
    const std::vector<RunRequest> requests = parse_runs(rates_, {});
    for (const RunRequest& request : requests) {
      if (!request.search && request.companion.name.empty()) continue;
      throw InvalidArgument("a rate of chase is a number or \"max\"");
    }
    return rig_.run({.measure = [&](Parent&) { return measure(requests); },
                     .bookkeeping_bytes = Records::bookkeeping_bytes(rig_.data_bytes)});
  }

  Report measure(const std::vector<RunRequest>& requests) const {
    Records records(rig_.data_bytes);
    FarheapStore store;
    const Crew crew = Crew::form(store, crew_);
    const double load_s = time([&] { records.make(store.heap(), crew, apart_); });
    note(fmt::format("made {} records in {:.1f} s", records.count(), load_s));

    const Zipf zipf(records.count(), Mix().zipf);
    std::uint64_t runs_so_far = 0;
    const auto run = [&](RunPlan plan) {
      plan.query = [&](std::uint64_t seed) { query(records, zipf, seed); };
      plan.workers = Workers::kPlainThreads;
      plan.seed = ++runs_so_far;
      return timed_run(store, crew, plan);
    };
    warm_up([&] { return run({.length = std::chrono::seconds(1), .lead_in = {}}); },
            2 * rig_.cap_bytes / Records::kNodeBytes);
    std::vector<Report> runs;
    for (const RunRequest& request : requests) {
      const RunResult result =
          run({.accesses_per_s = request.accesses_per_s, .length = from_seconds(seconds_)});
      note(fmt::format("chase run: {}", result.summary()));
      runs.push_back(result.report(false));
    }
    const double check_s = skip_check_ ? 0 : time([&] { records.check_all(crew); });
    Report report = runs.back();
    if (runs.size() > 1) report.set("runs", runs);
    return report.set("records", records.count())
        .set("threads", crew.threads)
        .set("load_s", load_s)
        .set("check_s", check_s)
        .set("wrong", records.wrong());
  }

  void query(Records& records, const Zipf& zipf, std::uint64_t seed) const {
    Random random(seed);
    for (std::size_t record = 0; record < kKeysPerQuery / Records::kNodes; ++record) {
      unsigned write_bits = 0;
      for (std::size_t node = 0; node < Records::kNodes; ++node) {
        write_bits |= static_cast<unsigned>(random.unit() < write_share_) << node;
      }
      records.follow(zipf.draw(random), write_bits);
    }
  }

  static double time(FunctionRef<void()> work) {
    const Instant began = Clock::now();
    work();
    return to_seconds(Clock::now() - began);
  }

  Rig rig_;
  CrewOptions crew_;
  std::string rates_ = "3e6";
  bool apart_ = false;
  bool skip_check_ = false;
  double write_share_ = 0.1;
  double seconds_ = 60;
};

const Registered<Chase> kChase("chase", "Plain threads follow chains of pointers, with no hints");

}  // namespace
}  // namespace farheap::bench
