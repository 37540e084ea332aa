// `farheap-bench churn`: the main job's set-up and measurement, with other traffic.
#include "harness/handover.hpp"
#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/timed_run.hpp"
#include "scenarios/churn/churn_traffic.hpp"

namespace farheap::bench {
namespace {

class Churn : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--rate", rate_, "Accesses a second in the open-loop run");
    flags.add("--seconds", seconds_, "The length of each run: flat out, then open loop");
    flags.add("--skip-check", skip_check_, "Leave out the last pass over every key");
  }

  Report run() override {
    const Handover handover(keys() * sizeof(ChurnTraffic::State));
    return rig_.run({
        .measure = [&](Parent& parent) { return measure(parent, handover); },
        .answer = [](cluster::LocalCluster& pool,
                     const std::string&) { return Report().set("bytes", pool_memory_bytes(pool)); },
        .check_after_crash = [&] { return check_after_crash(handover); },
        .bookkeeping_bytes = keys() * sizeof(ChurnTraffic::State),
    });
  }

  std::uint64_t keys() const { return rig_.data_bytes / ChurnTraffic::kMeanValueBytes; }

  Report measure(Parent& parent, const Handover& handover) const {
    ChurnTraffic::States states(keys());
    FarheapStore store;
    const Crew crew = Crew::form(store, {});
    ChurnTraffic traffic(store.heap(), states);
    traffic.load(crew);
    store.flush();

    RunPlan plan{.query = [&](std::uint64_t seed) { traffic.query(seed); },
                 .length = from_seconds(seconds_)};
    const RunResult flat_out = timed_run(store, crew, plan);
    note(flat_out.summary());
    plan.accesses_per_s = rate_;
    ++plan.seed;
    const RunResult result = timed_run(store, crew, plan);
    note(result.summary());

    double value_bytes = 0;
    for (const auto& state : states) value_bytes += state.load().bytes;
    Report report = result.report(true);
    report.set("flat_out_per_s", flat_out.accesses_per_s())
        .set("pool_bytes_per_value_byte", parent.ask("memory").number("bytes") / value_bytes)
        .set("resident_share_of_cap", static_cast<double>(store.resident_value_bytes()) /
                                          static_cast<double>(rig_.cap_bytes));
    report.set("wrong", traffic.wrong());
    if (skip_check_) return report;
    handover.write(std::as_bytes(std::span(states)));
    store.flush();
    return Rig::crash(parent, report);
  }

  Report check_after_crash(const Handover& handover) const {
    ChurnTraffic::States states(keys());
    handover.read(std::as_writable_bytes(std::span(states)));
    FarheapStore store;
    ChurnTraffic traffic(store.heap(), states);
    traffic.check_every_key();
    return Report().set("wrong", traffic.wrong());
  }

  Rig rig_;
  double rate_ = 1e6;
  double seconds_ = 30;
  bool skip_check_ = false;
};

const Registered<Churn> kChurn("churn", "Hot keys move, sizes drift, and keys come and go");

}  // namespace
}  // namespace farheap::bench
