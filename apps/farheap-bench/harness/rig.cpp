#include "harness/rig.hpp"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::bench {

using cluster::NodeKind;

void Rig::declare(Flags& flags) {
  flags.add_bytes("--cap", cap_bytes, "The measured process's memory limit");
  flags.add_bytes("--data", data_bytes, "Bytes of values");
  flags.add("--cores", cores, "Cores for the measured process");
  flags.add("--servers", servers, "Memory servers, with one core each");
  flags.add("--delay", delay, "Injected into each round trip");
  flags.add("--coordinator-flags", coordinator_flags, "Such as '--read-width=8 --shards=128'");
}

cluster::ClusterOptions Rig::pool_options() const {
  if (servers < 2) throw InvalidArgument("two copies need --servers of at least 2");
  const CpuPlan plan = cpus();
  cluster::ClusterOptions options;
  options.servers = servers;
  options.server.capacity_bytes = (4 * data_bytes / (servers - 1)) + (128 * kMiB);
  options.server.cpus = plan.servers;
  options.control_cpus = plan.control;
  options.injected_delay = delay;
  options.coordinator_flags = absl::StrSplit(coordinator_flags, ' ', absl::SkipEmpty());
  return options;
}

Report Rig::run(const Experiment& experiment) const {
  const CpuPlan plan = cpus();
  cluster::ClusterOptions options = pool_options();
  if (experiment.shape_pool) experiment.shape_pool(options);
  const MemoryCap cap(cap_bytes, experiment.bookkeeping_bytes);
  ChildProcess child(confine(cap, experiment.measure));
  cluster::LocalCluster pool(options);
  const Cpus allowed = allowed_cpus();
  pin_process(plan.control);
  try {
    Report report = child.run(pool.client_environment(), [&](const std::string& request) {
      return experiment.answer(pool, request);
    });
    pin_process(allowed);
    return report;
  } catch (const InvalidArgument&) {
    throw;  // The pool's logs have nothing to add.
  } catch (const Error&) {
    note(pool.log_tails(NodeKind::kCoordinator) + pool.log_tails(NodeKind::kServer));
    throw;
  }
}

ChildProcess::Body Rig::confine(const MemoryCap& cap, ChildProcess::Body measure) const {
  return [&cap, own = cpus().process, measure = std::move(measure)](Parent& parent) {
    cap.enter();
    pin_thread(own);
    Report report = measure(parent);
    return report.merge(cap.report()).set("cores", own.size());
  };
}

std::uint64_t pool_memory_bytes(const cluster::LocalCluster& pool) {
  std::uint64_t bytes = 0;
  for (std::size_t i = 0; i < pool.count(NodeKind::kServer); ++i) {
    bytes += process_memory_bytes(pool.pid(NodeKind::kServer, i), "VmRSS");
  }
  return bytes;
}

void signal_server(const cluster::LocalCluster& pool, std::size_t index, int signal) {
  const pid_t pid = pool.pid(NodeKind::kServer, index);
  if (pid > 0) ::kill(pid, signal);
}

std::size_t busiest_server(const cluster::LocalCluster& pool) {
  const nlohmann::json status = nlohmann::json::parse(pool.status().json);
  std::pair<double, std::size_t> busiest{-1, 0};
  for (std::size_t i = 0; i < pool.count(NodeKind::kServer); ++i) {
    for (const nlohmann::json& server : status.at("servers")) {
      if (server.at("state") != "up" || server.at("address") != pool.address(NodeKind::kServer, i))
        continue;
      busiest = std::max(busiest, {server.at("reads_per_s").get<double>(), i});
    }
  }
  return busiest.second;
}

}  // namespace farheap::bench
