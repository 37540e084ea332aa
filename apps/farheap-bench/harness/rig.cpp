#include "harness/rig.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::bench {

using cluster::NodeKind;

namespace {

constexpr std::string_view kCrashRequest = "crash ";

// A server that the scenario has already stopped is the one. Returns how many are dead.
std::size_t leave_a_server_dead(cluster::LocalCluster& pool) {
  const std::size_t servers = pool.count(NodeKind::kServer);
  std::size_t dead = 0;
  for (std::size_t i = 0; i < servers; ++i) dead += pool.pid(NodeKind::kServer, i) == 0 ? 1 : 0;
  // A heap opens only where it can have two copies.
  if (dead > 0 || servers < 3) return dead;
  pool.kill(NodeKind::kServer, busiest_server(pool));
  return 1;
}

/// Of the servers that are up.
Report flash_totals(const cluster::LocalCluster& pool) {
  const nlohmann::json status = nlohmann::json::parse(pool.status().json);
  Report report;
  for (const std::string name : {"memory_bytes", "memory_used_bytes", "spilled_bytes",
                                 "preferred_objects", "reads", "written_bytes"}) {
    std::uint64_t sum = 0;
    for (const nlohmann::json& server : status.at("servers")) {
      if (!server.at("flash").is_null()) sum += server.at("flash").at(name).get<std::uint64_t>();
    }
    report.set("flash_" + name, sum);
  }
  return report;
}

}  // namespace

Report Rig::crash(Parent& parent, const Report& report) {
  return parent.ask(std::string(kCrashRequest) + report.json());
}

void Rig::declare(Flags& flags) {
  flags.add_bytes("--cap", cap_bytes, "The measured process's memory limit");
  flags.add_bytes("--data", data_bytes, "Bytes of values");
  flags.add("--cores", cores, "Cores for the measured process");
  flags.add("--servers", servers, "Memory servers, with one core each");
  flags.add("--delay", delay, "Injected into each round trip");
  flags.add("--preallocate", preallocate, "Servers touch all of their memory before they join");
  flags.add("--disk", disk, "Servers save to disks, which are folders in $TMPDIR");
  flags.add("--flash", flash, "Servers spill to flash files in $TMPDIR");
  flags.add("--memory-per-byte", memory_per_byte, "With --flash, the pool's for each byte of data");
  flags.add("--flash-per-byte", flash_per_byte, "And its files', if less than the capacity needs");
  flags.add("--coordinator-flags", coordinator_flags, "Such as '--read-width=8 --shards=128'");
}

cluster::ClusterOptions Rig::pool_options() const {
  if (servers < 2) throw InvalidArgument("two copies need --servers of at least 2");
  const CpuPlan plan = cpus();
  cluster::ClusterOptions options;
  options.servers = servers;
  options.server.capacity_bytes = (4 * data_bytes / (servers - 1)) + (128 * kMiB);
  std::uint64_t memory_bytes = options.server.capacity_bytes;
  if (flash) {
    options.server.flash = true;
    const auto share = [this](double per_byte) {
      return static_cast<std::uint64_t>(per_byte * static_cast<double>(data_bytes) / servers);
    };
    memory_bytes = options.server.memory_bytes = share(memory_per_byte);
    options.server.flags = {"--flash-file-size=" + std::to_string(share(flash_per_byte))};
  }
  if (preallocate) {
    options.server.flags.push_back("--preallocate=" + std::to_string(memory_bytes));
  }
  options.server.disk = disk;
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
  std::optional<ChildProcess> checker;
  if (experiment.check_after_crash) {
    checker.emplace([&](Parent& /*parent*/) {
      cap.enter();
      pin_thread(plan.process);
      return experiment.check_after_crash();
    });
  }
  cluster::LocalCluster pool(options);
  const Cpus allowed = allowed_cpus();
  pin_process(plan.control);
  try {
    std::optional<std::size_t> dead_servers;
    Report report = child.run(pool.client_environment(), [&](const std::string& request) {
      if (!request.starts_with(kCrashRequest)) return experiment.answer(pool, request);
      Report last = Report::parse(request.substr(kCrashRequest.size()));
      last.merge(cap.report(child.pid())).set("cores", plan.process.size());
      child.kill();
      dead_servers = leave_a_server_dead(pool);
      return last;
    });
    if (dead_servers) {
      note(fmt::format("killed the process and {} server; reattaching", *dead_servers));
      const Report check = checker->run(pool.client_environment());
      const double wrong = report.number("wrong") + check.number("wrong");
      report.merge(check).set("dead_servers_in_check", *dead_servers).set("wrong", wrong);
    }
    if (flash) report.merge(flash_totals(pool));
    pin_process(allowed);
    return report;
  } catch (const InvalidArgument&) {
    throw;  // The pool's logs have nothing to add.
  } catch (const ProcessExited&) {
    throw;  // They would bury its last words.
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
