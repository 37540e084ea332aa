// `farheap-bench fleet`: many servers and many small, uneven heaps on one machine. It opens them
// all at once, then changes and fills the pool while they work, and checks every answer.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>

#include "farheap/errors.hpp"
#include "harness/cpus.hpp"
#include "harness/scenario.hpp"
#include "scenarios/fleet/phases.hpp"

namespace farheap::bench::fleet {
namespace {

using Phase = Report (Phases::*)();

Phase phase_named(const std::string& name) {
  const std::map<std::string, Phase> phases{
      {"balance", &Phases::balance}, {"idle", &Phases::idle},        {"serve", &Phases::serve},
      {"kill", &Phases::kill},       {"join", &Phases::join},        {"drain", &Phases::drain},
      {"fill", &Phases::fill},       {"pause", &Phases::pause},      {"crowd", &Phases::crowd},
      {"rack", &Phases::lose_rack},  {"blackout", &Phases::blackout}};
  const auto found = phases.find(name);
  if (found == phases.end()) throw InvalidArgument("--phases has no '" + name + "'");
  return found->second;
}

/// The coordinator is one thread, which would otherwise take its turn among thousands.
Cpus set_aside_control_cpus() {
  Cpus cpus = allowed_cpus();
  if (cpus.size() < 8) return {};
  Cpus control(cpus.end() - 2, cpus.end());
  cpus.resize(cpus.size() - 2);
  pin_process(cpus);
  return control;
}

double records_stored(const cluster::LocalCluster& pool) {
  return Report::parse(pool.status().json).number("changes_stored");
}

class Fleet : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--servers", servers_, "Memory servers, with one worker each");
    flags.add_bytes("--capacity", capacity_bytes_, "Each server's");
    flags.add("--racks", racks_, "Failure domains; 0 is one for each server");
    flags.add("--disk", disk_, "Servers keep their copies on disk");
    flags.add("--coordinators", coordinators_, "Coordinators, and members of etcd");
    workload_.declare(flags);
    flags.add("--phases", phases_, "What to do once the heaps are loaded");
    flags.add("--patience", patience_, "How long shards may take to move in each phase");
  }

  std::vector<cluster::ServerOptions> servers() const {
    std::vector<cluster::ServerOptions> all(servers_,
                                            {.capacity_bytes = capacity_bytes_, .disk = disk_});
    for (unsigned i = 0; i < servers_ && racks_ != 0; ++i)
      all[i].failure_domain = fmt::format("rack-{}", i % racks_);
    return all;
  }

  Report run() override {
    if (servers_ < 4) throw InvalidArgument("a fleet needs --servers of at least 4");
    const std::vector<std::string> names = absl::StrSplit(phases_, ',', absl::SkipEmpty());
    for (const std::string& name : names) phase_named(name);
    const Cpus control_cpus = set_aside_control_cpus();
    // Clients are forked first and leave first, while there is a pool to close their heaps.
    std::optional<cluster::LocalCluster> pool;
    Clients clients(workload_);
    pool.emplace(
        cluster::ClusterOptions{.etcd_members = coordinators_,
                                .coordinators = coordinators_,
                                .server = {.capacity_bytes = capacity_bytes_, .disk = disk_},
                                .uneven_servers = servers(),
                                .control_cpus = control_cpus});
    try {
      Report report = Report().set("servers", servers_);
      note(report.merge(clients.start(pool->client_environment())).json());
      Phases phases(workload_, *pool, clients, patience_);
      for (const std::string& name : names) {
        const double stored = records_stored(*pool);
        Report figures = (phases.*phase_named(name))();
        // A new leader counts from zero.
        if (const double rise = records_stored(*pool) - stored; rise >= 0)
          figures.set("records_stored", rise);
        figures.merge(phases.widths());
        note(fmt::format("{}: {}", name, figures.json()));
        report.set(name, figures);
      }
      report.set("checked_objects", clients.order({.verb = Order::Verb::kCheck}).accesses);
      return report.set("wrong", clients.wrong());
    } catch (const Error&) {
      note(pool->log_tails(cluster::NodeKind::kCoordinator));
      throw;
    }
  }

  Workload workload_;
  unsigned servers_ = 80;
  std::uint64_t capacity_bytes_ = 32 * kMiB;
  unsigned racks_ = 0;
  bool disk_ = false;
  unsigned coordinators_ = 1;
  std::string phases_ = "balance,idle,serve,kill,join,drain,fill";
  Duration patience_ = std::chrono::seconds(30);
};

const Registered<Fleet> kFleet("fleet", "Runs many servers and clients, and changes the pool");

}  // namespace
}  // namespace farheap::bench::fleet
