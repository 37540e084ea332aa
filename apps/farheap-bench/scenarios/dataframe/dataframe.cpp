// `farheap-bench dataframe`: a taxi analysis on far data, against the same analysis with all of the
// data resident, or an agent beside the main job.
#include <fmt/format.h>

#include <algorithm>

#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"
#include "scenarios/dataframe/analysis.hpp"

namespace farheap::bench {
namespace {

/// Loaded trips, and a stopwatch for questions about them.
class Analyst {
 public:
  Analyst(Heap& heap, std::uint64_t stored_bytes, unsigned passes)
      : heap_(heap), passes_(passes), data_(heap, stored_bytes, allowed_cpus().size()) {
    note(fmt::format("loaded {} trips in {:.1f} s", data_.trips.size(), load_seconds()));
  }

  double load_seconds() const { return to_seconds(loaded_ - began_); }
  std::uint64_t rows() const { return data_.trips.size(); }
  std::uint64_t wrong() const { return wrong_; }

  double once(const Step& step, const QueryOptions& options) {
    const Instant began = Clock::now();
    wrong_ += step.run(data_.trips.with_options(options), data_);
    return to_seconds(Clock::now() - began);
  }

  /// Each step's median time and traffic, and the time of the median and the worst pass.
  Report time(std::span<const Step> steps, std::string_view label, Placement placement) {
    std::vector<std::vector<double>> seconds(steps.size());
    std::vector<std::vector<double>> moved_mib(steps.size());
    std::vector<double> passes(passes_);
    for (double& pass : passes) {
      for (std::size_t i = 0; i < steps.size(); ++i) {
        const std::uint64_t before = bytes_moved();
        pass += seconds[i].emplace_back(once(steps[i], {placement}));
        moved_mib[i].push_back(static_cast<double>(bytes_moved() - before) / kMiB);
      }
    }
    Report report;
    report.set("seconds", median(passes));
    report.set("worst_seconds", std::ranges::max(passes));
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const double typical = median(seconds[i]);
      const double moved = median(moved_mib[i]);
      report.set(fmt::format("{}_s", steps[i].name), typical)
          .set(fmt::format("{}_mib", steps[i].name), moved);
      note(
          fmt::format("{}, {}: {:.3f} s, moving {:.1f} MiB", label, steps[i].name, typical, moved));
    }
    return report;
  }

 private:
  static double median(std::vector<double>& values) {
    std::ranges::sort(values);
    return values[values.size() / 2];
  }
  std::uint64_t bytes_moved() const {
    const HeapStats stats = heap_.stats();
    return stats.bytes_sent + stats.bytes_received;
  }

  Heap& heap_;
  unsigned passes_;
  Instant began_ = Clock::now();
  Trips data_;
  Instant loaded_ = Clock::now();
  std::uint64_t wrong_ = 0;
};

class DataFrameScenario : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--passes", passes_, "Passes of the analysis; the median counts");
    flags.add("--spill", spill_, "Time a sort, a group-by and a join of every row instead");
    flags.add("--fetching", fetching_, "Also time every step with agents turned off");
    flags.add("--step", step_, "Time only this step");
    flags.add("--beside", beside_per_s_, "Run agents beside the main job at this many accesses/s");
    flags.add_bytes("--frame", frame_bytes_, "The size of the frame beside the main job");
    flags.add("--seconds", seconds_, "The length of a run of the main job");
  }

  Report run() override {
    if (passes_ == 0) throw InvalidArgument("--passes must be above zero");
    const std::size_t step_count = steps().size();
    Rig rig = rig_;
    if (beside_per_s_ > 0) {
      rig.data_bytes += frame_bytes_;
      return rig.run({.measure = [&](Parent&) { return beside_main_job(); },
                      .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes)});
    }
    if (spill_) rig.data_bytes *= 3;
    Report far = rig.run({.measure = [&](Parent&) { return on_far_data(); }});
    rig.cap_bytes = 0;
    const Report ram = rig.run({.measure = [&](Parent&) { return in_ram(); }});
    return far.set("steps", step_count)
        .set("ram", ram)
        .set("ratio_to_ram", ram.number("seconds") / far.number("seconds"))
        .set("wrong", static_cast<std::uint64_t>(far.number("wrong") + ram.number("wrong")));
  }

  std::span<const Step> steps() const {
    const std::span<const Step> all = spill_ ? spilling_steps() : analysis_steps();
    if (step_.empty()) return all;
    const auto step = std::ranges::find(all, step_, &Step::name);
    if (step == all.end()) throw InvalidArgument("--step must be a name that a full run prints");
    return {step, 1};
  }

  Report on_far_data() const {
    Heap heap = Heap::open("taxi");
    Analyst analyst(heap, rig_.data_bytes, passes_);
    // Alone and first, so that no other step's temporaries are being freed meanwhile.
    const Report agents = analyst.time(analysis_steps().first(1), "agents", Placement::kAuto);
    const Report fetched = analyst.time(analysis_steps().first(1), "fetched", Placement::kLocal);
    Report report = analyst.time(steps(), "far", Placement::kAuto);
    if (fetching_) report.set("fetching", analyst.time(steps(), "fetching", Placement::kLocal));
    const char* const moved = "filtered_aggregate_mib";
    return report.set("agent_bytes_share", agents.number(moved) / fetched.number(moved))
        .set("agent_speedup", fetched.number("seconds") / agents.number("seconds"))
        .set("rows", analyst.rows())
        .set("load_s", analyst.load_seconds())
        .set("wrong", analyst.wrong());
  }

  // The same code, with a budget that holds the data and all intermediates.
  Report in_ram() const {
    const Runtime runtime({.budget_bytes = 16 * rig_.data_bytes + kGiB});
    Heap heap = Heap::open("taxi", {.runtime = runtime});
    Analyst analyst(heap, rig_.data_bytes, passes_);
    for (const Step& step : steps()) analyst.once(step, {Placement::kLocal});
    const std::uint64_t misses_before = heap.stats().total.misses;
    return analyst.time(steps(), "in RAM", Placement::kLocal)
        .set("misses", heap.stats().total.misses - misses_before)
        .set("wrong", analyst.wrong());
  }

  // The caller of the agents takes one of the job's cores.
  Report beside_main_job() const {
    const Bookkeeping bookkeeping(rig_.data_bytes);
    FarheapStore store;
    Analyst analyst(store.heap(), frame_bytes_, passes_);
    Job job(store, bookkeeping.versions(), {.observer = true});
    job.load();
    job.warm_up({}, 2 * rig_.cap_bytes);

    RunPlan plan{.accesses_per_s = beside_per_s_, .length = from_seconds(seconds_)};
    const RunResult alone = job.run({}, plan);
    note("without agents: " + alone.summary());
    double busy_seconds = 0;
    std::uint64_t scanned_bytes = 0;
    plan.event = [&] {
      if (!job.crew().observer_cpu.empty()) pin_thread(job.crew().observer_cpu);
      for (; busy_seconds < seconds_; scanned_bytes += frame_bytes_) {
        busy_seconds += analyst.once(analysis_steps().front(), {.threads = 1});
      }
    };
    const RunResult beside = job.run({}, plan);
    note("with agents: " + beside.summary());
    return beside.report(false)
        .set("without_agents", alone.report(false))
        .set("agent_gb_per_s", static_cast<double>(scanned_bytes) / 1e9 / busy_seconds)
        .set("wrong", analyst.wrong() + job.checker().wrong());
  }

  Rig rig_;
  unsigned passes_ = 3;
  bool spill_ = false;
  bool fetching_ = false;
  std::string step_;
  double beside_per_s_ = 0;
  std::uint64_t frame_bytes_ = kGiB;
  double seconds_ = 20;
};

const Registered<DataFrameScenario> kDataFrame(
    "dataframe", "Analyses far taxi trips, against the same in RAM or beside the main job");

}  // namespace
}  // namespace farheap::bench
