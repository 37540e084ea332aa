#include "scenarios/main_job/measurement.hpp"

#include <fmt/format.h>
#include <thread>

#include "job/rate_search.hpp"

namespace farheap::bench {
namespace {

class Measurement {
 public:
  Measurement(const MainJobOptions& options, Store& store, const Bookkeeping& bookkeeping,
              const PoolControls& pool)
      : options_(options),
        store_(store),
        pool_(pool),
        job_(store, bookkeeping.versions(), options.crew, options.value_bytes, options.size_sigma) {
  }

  Report run() {
    const Instant began = Clock::now();
    const auto value_bytes = static_cast<double>(job_.load());
    const double load_s = to_seconds(Clock::now() - began);
    note(fmt::format("loaded {} keys in {:.1f} s", job_.checker().keys(), load_s));

    Report report;
    for (const RunRequest& request : options_.runs) {
      if (disturbed_) pool_.recover();
      report = answer(request);
    }
    const auto resident_bytes = static_cast<double>(store_.resident_value_bytes());
    const double pool_bytes = pool_.memory_bytes ? pool_.memory_bytes() : 0;

    if (!options_.skip_check && !pool_.checks_after_crash) report.merge(check_main_job(job_));
    report.set("wrong", job_.checker().wrong())
        .set("checked_every_key", !options_.skip_check)
        .set("pool_bytes_per_value_byte", pool_bytes / value_bytes)
        .set("resident_share_of_cap", resident_bytes / static_cast<double>(options_.rig.cap_bytes))
        .set("keys", job_.checker().keys())
        .set("value_mib", value_bytes / kMiB)
        .set("threads", job_.crew().threads)
        .set("load_s", load_s)
        .set("loaded_per_s", static_cast<double>(job_.checker().keys()) / load_s);
    if (runs_.size() > 1) report.set("runs", runs_);
    return report;
  }

 private:
  Report answer(const RunRequest& request) {
    const Companion& companion = request.companion;
    if (pool_.set_delay) pool_.set_delay(companion.delay.value_or(options_.rig.delay));
    if (companion.mix.zipf != warm_zipf_) warm_up(companion.mix);
    if (!request.search) {
      trial(companion, request.accesses_per_s, options_.seconds, "run");
      return runs_.back();
    }
    const double flat_out = trial(companion, 0, options_.probe_seconds, "probe").accesses_per_s();
    const RateSearch search{
        .probe =
            [&](double rate) { return trial(companion, rate, options_.probe_seconds, "probe"); },
        .confirm =
            [&](double rate) { return trial(companion, rate, options_.seconds, "confirm"); }};
    const RunResult result = search.run(flat_out);
    return Report(runs_.back())
        .set("sustained_per_s", result.within_budget() ? result.accesses_per_s() : 0)
        .set("flat_out_per_s", flat_out);
  }

  // In batches, whatever the companion, because that is the quickest.
  void warm_up(const Mix& mix) {
    const Instant began = Clock::now();
    const double bytes = options_.turnovers * static_cast<double>(options_.rig.cap_bytes);
    const double rate = job_.warm_up({.zipf = mix.zipf}, static_cast<std::uint64_t>(bytes));
    warm_zipf_ = mix.zipf;
    note(fmt::format("warmed up in {:.1f} s, ending at {:.2f} M/s",
                     to_seconds(Clock::now() - began), rate / 1e6));
  }

  RunResult trial(const Companion& companion, double rate, double seconds, std::string_view kind) {
    RunPlan plan{.accesses_per_s = rate, .length = from_seconds(seconds)};
    Report event;
    disturbed_ = companion.event != Companion::Event::kNone;
    if (disturbed_) {
      plan.event = [&] {
        std::this_thread::sleep_for(std::min<Duration>(plan.length / 3, std::chrono::seconds(5)));
        event = pool_.cause(companion.event);
      };
    } else {
      plan.stops_when_lost = kind == "confirm";
      plan.patience = std::chrono::seconds(kind == "probe" ? 1 : 5);
    }
    RunResult result = job_.run(companion.mix, plan);
    runs_.push_back(Report()
                        .set("companion", companion.name)
                        .set("kind", kind)
                        .merge(result.report(options_.each_second))
                        .merge(event));
    note(fmt::format("{} {}: {}", companion.name, kind, result.summary()));
    return result;
  }

  const MainJobOptions& options_;
  Store& store_;
  const PoolControls& pool_;
  Job job_;
  std::vector<Report> runs_;
  double warm_zipf_ = -1;
  bool disturbed_ = false;
};

}  // namespace

Report check_main_job(Job& job) {
  const Instant began = Clock::now();
  job.check_every_key();
  return Report()
      .set("wrong", job.checker().wrong())
      .set("check_s", to_seconds(Clock::now() - began));
}

Report measure_main_job(const MainJobOptions& options, Store& store, const Bookkeeping& bookkeeping,
                        const PoolControls& pool) {
  return Measurement(options, store, bookkeeping, pool).run();
}

}  // namespace farheap::bench
