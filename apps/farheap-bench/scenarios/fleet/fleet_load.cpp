// `farheap-bench fleet-load`: the clients of `fleet` alone, against the pool in FARHEAP_POOL. Run
// one on each client machine, with a --name of its own.
#include <chrono>
#include <thread>

#include "harness/histogram.hpp"
#include "harness/scenario.hpp"
#include "scenarios/fleet/clients.hpp"

namespace farheap::bench::fleet {
namespace {

class FleetLoad : public Scenario {
  void declare(Flags& flags) override {
    workload_.clients = 4;
    workload_.declare(flags);
    flags.add("--spells", spells_,
              "Spells of --seconds. Each has a line, and the report has the last");
    flags.add("--start-at", start_at_s_, "The Unix time at which all machines start serving");
  }

  Report run() override {
    using Calendar = std::chrono::system_clock;
    Clients clients(workload_);
    Report report = clients.start({});
    if (start_at_s_ != 0) {
      const Calendar::time_point start{std::chrono::seconds(start_at_s_)};
      std::this_thread::sleep_until(start);
      report.set("late_s", to_seconds(Calendar::now() - start));
    }
    note(report.json());
    for (unsigned spell = 0; spell < spells_; ++spell) {
      const Report traffic = clients.serve(workload_.seconds).traffic(workload_.seconds);
      note(Report(traffic).set("ended_at", to_seconds(Calendar::now().time_since_epoch())).json());
      report.merge(traffic);
    }
    report.set("checked_objects", clients.order({.verb = Order::Verb::kCheck}).accesses);
    clients.order({.verb = Order::Verb::kDestroy});
    return report.set("wrong", clients.wrong());
  }

  Workload workload_;
  unsigned spells_ = 1;
  std::uint64_t start_at_s_ = 0;
};

const Registered<FleetLoad> kFleetLoad("fleet-load",
                                       "Runs the fleet's clients on an existing pool");

}  // namespace
}  // namespace farheap::bench::fleet
