#include "scenarios/fleet/phases.hpp"

#include <algorithm>
#include <csignal>
#include <ctime>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>
#include <vector>

#include "farheap/errors.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"

namespace farheap::bench::fleet {
namespace {

using namespace std::chrono_literals;
using cluster::ClusterStatus;
using cluster::NodeKind;
using cluster::ServerSummary;

/// Long enough for every server's heartbeat to bring its sizes.
constexpr Duration kReportsArrive = 500ms;
/// Longer than the balancer waits before it moves anything.
constexpr Duration kSettledAfter = 2500ms;
constexpr double kFairShare = 0.8;

double cpu_seconds(const std::vector<pid_t>& pids) {
  double seconds = 0;
  for (const pid_t pid : pids) {
    clockid_t clock = 0;
    timespec used{};
    if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &used) != 0) continue;
    seconds += static_cast<double>(used.tv_sec) + (static_cast<double>(used.tv_nsec) / 1e9);
  }
  return seconds;
}

std::vector<pid_t> pids_of(const cluster::LocalCluster& pool, NodeKind kind) {
  std::vector<pid_t> pids;
  for (std::size_t i = 0; i < pool.count(kind); ++i) {
    if (!pool.exit_status(kind, i)) pids.push_back(pool.pid(kind, i));
  }
  return pids;
}

double over_mean(const ClusterStatus& status, std::uint64_t bytes) {
  return static_cast<double>(bytes * status.servers_up) / static_cast<double>(status.used_bytes);
}

const ServerSummary& fullest(const ClusterStatus& status) {
  return *std::ranges::max_element(status.servers, {}, [](const ServerSummary& server) {
    return server.up ? server.used_bytes : 0;
  });
}

double fullest_over_mean(const ClusterStatus& status) {
  return over_mean(status, fullest(status).used_bytes);
}

ServerSummary server_at(const ClusterStatus& status, const std::string& address) {
  const auto found = std::ranges::find(status.servers, address, &ServerSummary::address);
  return found == status.servers.end() ? ServerSummary{} : *found;
}

/// How many servers took shards from one that left, and the largest share that one took.
Report spread_of(const ClusterStatus& before, const ClusterStatus& after,
                 const ServerSummary& leaver, const std::string& event) {
  std::size_t targets = 0;
  std::uint64_t most = 0;
  for (const ServerSummary& server : after.servers) {
    const ServerSummary earlier = server_at(before, server.address);
    if (server.shards > earlier.shards) ++targets;
    most = std::max(most, server.used_bytes - std::min(server.used_bytes, earlier.used_bytes));
  }
  return Report()
      .set(event + "_targets", targets)
      .set("largest_share_of_" + event,
           static_cast<double>(most) / static_cast<double>(leaver.used_bytes));
}

/// The share of the space outside the repair headroom that holds objects.
double used_share(const ClusterStatus& status) {
  const auto json = nlohmann::json::parse(status.json);
  return static_cast<double>(status.used_bytes) /
         (json.at("capacity_bytes").get<double>() - json.at("headroom_bytes").get<double>());
}

double share_of_capacity(const ClusterStatus& status) {
  return static_cast<double>(status.used_bytes) /
         nlohmann::json::parse(status.json).at("capacity_bytes").get<double>();
}

}  // namespace

Report Phases::cores_during(const std::function<void()>& work) const {
  const std::map<std::string, std::vector<pid_t>> groups{
      {"server_cores", pids_of(pool_, NodeKind::kServer)},
      {"coordinator_cores", pids_of(pool_, NodeKind::kCoordinator)},
      {"etcd_cores", pids_of(pool_, NodeKind::kEtcd)},
      {"client_cores", clients_.pids()}};
  std::map<std::string, double> before;
  const Instant start = Clock::now();
  for (const auto& [name, pids] : groups) before[name] = cpu_seconds(pids);
  work();
  Report report;
  for (const auto& [name, pids] : groups) {
    report.set(name, (cpu_seconds(pids) - before[name]) / to_seconds(Clock::now() - start));
  }
  return report;
}

Outcome Phases::serve_until(const Test& test, Instant since, const char* name, Report& report) {
  std::future<void> watcher = std::async(std::launch::async, [&] {
    while (Clock::now() < since + patience_) {
      if (test(pool_.status())) {
        report.set(name, to_seconds(Clock::now() - since));
        return;
      }
      std::this_thread::sleep_for(100ms);
    }
  });
  Outcome outcome;
  while (watcher.wait_for(0s) != std::future_status::ready) outcome.add(clients_.serve(1).report());
  watcher.get();
  return outcome;
}

Report Phases::balance() {
  const Instant start = Clock::now();
  std::this_thread::sleep_for(kReportsArrive);
  ClusterStatus status = pool_.status();
  Report report = Report().set("fullest_over_mean_at_first", fullest_over_mean(status));
  Instant moved = start;
  while (Clock::now() < std::min(moved + kSettledAfter, start + patience_)) {
    std::this_thread::sleep_for(50ms);
    status = pool_.status();
    if (status.moving_shards > 0) moved = Clock::now();
  }
  const auto heaps = nlohmann::json::parse(pool_.call("heap.list"));
  double widths = 0;
  for (const auto& heap : heaps) widths += heap.at("server_count").get<double>();
  return report.set("fullest_over_mean", fullest_over_mean(status))
      .set("moving_s", to_seconds(moved - start))
      .set("servers_per_heap", widths / static_cast<double>(heaps.size()));
}

Report Phases::idle() {
  const auto mib = [](const std::vector<pid_t>& pids) {
    std::uint64_t bytes = 0;
    for (const pid_t pid : pids) bytes += process_memory_bytes(pid, "RssAnon");
    return bytes / kMiB;
  };
  return cores_during([&] { std::this_thread::sleep_for(from_seconds(workload_.seconds)); })
      .set("server_mib", mib(pids_of(pool_, NodeKind::kServer)))
      .set("coordinator_mib", mib(pids_of(pool_, NodeKind::kCoordinator)))
      .set("client_mib", mib(clients_.pids()));
}

Report Phases::serve() {
  Outcome outcome;
  const Report cores = cores_during([&] { outcome = clients_.serve(workload_.seconds); });
  return outcome.traffic(workload_.seconds).merge(cores);
}

Outcome Phases::serve_through(const std::function<void()>& fault, Instant at, Report& report) {
  std::future<Outcome> serving = std::async(
      std::launch::async, [&] { return clients_.serve(to_seconds(at - Clock::now()) + 0.2, at); });
  // Just before the probes, so that none can finish on the living server.
  std::this_thread::sleep_until(at - 5ms);
  fault();
  const double early_ms = to_ms(at - Clock::now());
  Outcome outcome = serving.get();
  report.set("killed_before_probe_ms", early_ms)
      .set("saves_resumed_ms", outcome.longest_probe_ms + std::max(early_ms, 0.0));
  return outcome;
}

Report Phases::rehearse() {
  return Report().set("same_saves_with_no_kill_ms",
                      clients_.serve(0.7, Clock::now() + 500ms).longest_probe_ms);
}

Report Phases::fail(int signal) {
  Report report = rehearse();
  const ClusterStatus before = pool_.status();
  // Asking can take a second on a busy machine, and the kill must not be late.
  const std::size_t victim = busiest_server(pool_);
  const ServerSummary held = server_at(before, pool_.address(NodeKind::kServer, victim));
  report.set("shards", held.shards);
  const Instant killed = Clock::now() + 1s;
  Outcome outcome = serve_through([&] { signal_server(pool_, victim, signal); }, killed, report);
  ClusterStatus after;
  const auto repaired = [&](const ClusterStatus& now) {
    after = now;
    return now.healthy && now.servers_up < before.servers_up;
  };
  outcome.add(serve_until(repaired, killed, "repair_s", report).report());
  return report.merge(spread_of(before, after, held, "repair"))
      .set("longest_query_ms", outcome.longest_query_ms);
}

Report Phases::lose_rack() {
  const std::vector<cluster::ServerOptions>& servers = pool_.options().uneven_servers;
  const std::string rack = servers.at(busiest_server(pool_) % servers.size()).failure_domain;
  if (rack.empty() || pool_.count(NodeKind::kCoordinator) < 3)
    throw InvalidArgument("the phase `rack` needs --racks, and --coordinators of at least 3");
  Report report = rehearse();
  const ClusterStatus before = pool_.status();
  const std::string leader = nlohmann::json::parse(before.json).at("leader");
  std::vector<std::pair<NodeKind, std::size_t>> victims;
  for (std::size_t i = 0; i < servers.size(); ++i) {
    if (servers[i].failure_domain == rack && !pool_.exit_status(NodeKind::kServer, i))
      victims.emplace_back(NodeKind::kServer, i);
  }
  const std::size_t survivors = before.servers_up - victims.size();
  for (std::size_t i = 0; i < pool_.count(NodeKind::kCoordinator); ++i) {
    if (leader.starts_with(pool_.address(NodeKind::kCoordinator, i) + "@"))
      victims.insert(victims.end(), {{NodeKind::kCoordinator, i}, {NodeKind::kEtcd, i}});
  }
  const auto silence = [&] {
    for (const auto& [kind, index] : victims) ::kill(pool_.pid(kind, index), SIGSTOP);
  };
  const Instant lost = Clock::now() + 1s;
  Outcome outcome = serve_through(silence, lost, report);
  const auto repaired = [&](const ClusterStatus& now) {
    return now.healthy && now.servers_up == survivors;
  };
  outcome.add(serve_until(repaired, lost, "repair_s", report).report());
  for (const auto& [kind, index] : victims) pool_.kill(kind, index);
  return report.set("longest_query_ms", outcome.longest_query_ms)
      .set("longest_flush_ms", outcome.longest_flush_ms);
}

Report Phases::blackout() {
  if (!pool_.options().server.disk) throw InvalidArgument("the phase `blackout` needs --disk");
  const std::size_t servers_up = pool_.status().servers_up;
  std::vector<std::pair<NodeKind, std::size_t>> nodes;
  for (const NodeKind kind : {NodeKind::kEtcd, NodeKind::kCoordinator, NodeKind::kServer}) {
    for (std::size_t i = 0; i < pool_.count(kind); ++i) {
      if (!pool_.exit_status(kind, i)) nodes.emplace_back(kind, i);
    }
  }
  const auto cut = [&] {
    for (const auto& [kind, index] : nodes) ::kill(pool_.pid(kind, index), SIGKILL);
    for (const auto& [kind, index] : nodes) pool_.restart(kind, index);
  };
  Report report;
  const Instant cut_at = Clock::now() + 1s;
  Outcome outcome = serve_through(cut, cut_at, report);
  const auto whole = [&](const ClusterStatus& now) {
    return now.healthy && now.servers_up == servers_up;
  };
  outcome.add(serve_until(whole, cut_at, "healthy_s", report).report());
  return report.set("longest_query_ms", outcome.longest_query_ms);
}

Report Phases::join() {
  const Instant start = Clock::now();
  const std::size_t server = pool_.add_server();
  const std::string address = pool_.address(NodeKind::kServer, server);
  double share = 0;
  const auto has_share = [&](const ClusterStatus& now) {
    share = over_mean(now, server_at(now, address).used_bytes);
    return share >= kFairShare && now.moving_shards == 0;
  };
  Report report;
  const Outcome outcome = serve_until(has_share, start, "join_s", report);
  if (pool_.exit_status(NodeKind::kServer, server)) {
    note(pool_.log_tails(NodeKind::kServer));
    throw Error("the new server ended; the machine may have run out of local ports");
  }
  return report.set("share_of_mean", share).set("longest_flush_ms", outcome.longest_flush_ms);
}

Report Phases::drain() {
  const ClusterStatus before = pool_.status();
  const ServerSummary& leaver = fullest(before);
  std::size_t index = 0;
  while (pool_.address(NodeKind::kServer, index) != leaver.address) ++index;
  const std::vector<pid_t> pid{pool_.pid(NodeKind::kServer, index)};
  const double cpu_before_s = cpu_seconds(pid);
  const Instant start = Clock::now();
  pool_.call("server.drain", nlohmann::json{{"server", leaver.address}}.dump());
  std::uint64_t degraded = 0;
  ClusterStatus after;
  double cpu_s = 0;
  const auto drained = [&](const ClusterStatus& now) {
    after = now;
    cpu_s = cpu_seconds(pid) - cpu_before_s;
    degraded = std::max(degraded, now.degraded_shards);
    return server_at(now, leaver.address).shards == 0;
  };
  Report report;
  const Outcome outcome = serve_until(drained, start, "drain_s", report);
  if (const double seconds = report.number("drain_s"); seconds > 0) {
    pool_.kill(NodeKind::kServer, index);
    report.set("drained_mb_per_s", static_cast<double>(leaver.used_bytes) / 1e6 / seconds)
        .set("leaver_cores", cpu_s / seconds);
  }
  return report.merge(spread_of(before, after, leaver, "drain"))
      .set("most_degraded_shards", degraded)
      .set("longest_flush_ms", outcome.longest_flush_ms);
}

Report Phases::widths() const {
  const auto heaps = nlohmann::json::parse(pool_.call("heap.list"));
  double sum = 0;
  double most = 0;
  for (const auto& heap : heaps) {
    sum += heap.at("read_width").get<double>();
    most = std::max(most, heap.at("read_width").get<double>());
  }
  return Report()
      .set("mean_read_width", sum / static_cast<double>(heaps.size()))
      .set("most_read_width", most)
      .set("pool_fullness", share_of_capacity(pool_.status()));
}

// In steps, as a pool fills in life, so that the balancer keeps up.
Report Phases::crowd() {
  constexpr double kLargestStep = 0.1;
  constexpr double kCloseEnough = 0.005;
  for (;;) {
    balance();
    const double share = share_of_capacity(pool_.status());
    const double lacking = workload_.crowd - share;
    if (lacking < kCloseEnough) return {};
    objects_ *= (share + std::min(lacking, kLargestStep)) / share;
    if (clients_.order({Order::Verb::kGrow, static_cast<std::uint64_t>(objects_)}).refused_heaps !=
        0) {
      throw InvalidArgument("--crowd leaves the pool less than its repair headroom");
    }
  }
}

Report Phases::fill() {
  const Instant start = Clock::now();
  // Each round ends before the next begins, so the last that nobody was refused in is a floor.
  for (;;) {
    std::this_thread::sleep_for(kReportsArrive);
    const ClusterStatus status = pool_.status();
    const double share = used_share(status);
    objects_ *= (share + std::clamp((0.86 - share) / 2, 0.03, 0.25)) / share;
    note(Report().set("filled", share).set("after_s", to_seconds(Clock::now() - start)).json());
    const auto count = static_cast<std::uint64_t>(objects_);
    if (clients_.order({Order::Verb::kGrow, count}).refused_heaps == 0) continue;
    std::this_thread::sleep_for(kReportsArrive);
    return Report()
        .set("used_before_refusal", share)
        .set("used_after_refusal", used_share(pool_.status()))
        .set("fullest_over_mean", fullest_over_mean(status))
        .set("fill_s", to_seconds(Clock::now() - start));
  }
}

}  // namespace farheap::bench::fleet
