#include "scenarios/fleet/phases.hpp"

#include <algorithm>
#include <csignal>
#include <ctime>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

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

/// How many servers took shards in a repair, and the largest share of its bytes that one took.
Report repair_spread(const ClusterStatus& before, const ClusterStatus& after, double lost_bytes) {
  std::size_t targets = 0;
  std::uint64_t most = 0;
  for (const ServerSummary& server : after.servers) {
    const ServerSummary earlier = server_at(before, server.address);
    if (server.shards > earlier.shards) ++targets;
    most = std::max(most, server.used_bytes - std::min(server.used_bytes, earlier.used_bytes));
  }
  return Report()
      .set("repair_targets", targets)
      .set("largest_share_of_repair", static_cast<double>(most) / lost_bytes);
}

/// The share of the space outside the repair headroom that holds objects.
double used_share(const ClusterStatus& status) {
  const auto json = nlohmann::json::parse(status.json);
  return static_cast<double>(status.used_bytes) /
         (json.at("capacity_bytes").get<double>() - json.at("headroom_bytes").get<double>());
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

Report Phases::fail(int signal) {
  const Outcome rehearsal = clients_.serve(0.7, Clock::now() + 500ms);
  const ClusterStatus before = pool_.status();
  // Asking can take a second on a busy machine, and the kill must not be late.
  const std::size_t victim = busiest_server(pool_);
  const Instant killed = Clock::now() + 1s;
  std::future<Outcome> serving =
      std::async(std::launch::async, [&] { return clients_.serve(1.2, killed); });
  const ServerSummary held = server_at(before, pool_.address(NodeKind::kServer, victim));
  // Just before the probes, so that none can finish on the living server.
  std::this_thread::sleep_until(killed - 5ms);
  signal_server(pool_, victim, signal);
  const Duration early = killed - Clock::now();
  Outcome outcome = serving.get();
  Report report = Report().set("shards", held.shards).set("killed_before_probe_ms", to_ms(early));
  report.set("saves_resumed_ms", outcome.longest_probe_ms + std::max(to_ms(early), 0.0));
  report.set("same_saves_with_no_kill_ms", rehearsal.longest_probe_ms);
  ClusterStatus after;
  const auto repaired = [&](const ClusterStatus& now) {
    after = now;
    return now.healthy && now.servers_up < before.servers_up;
  };
  outcome.add(serve_until(repaired, killed, "repair_s", report).report());
  return report.merge(repair_spread(before, after, static_cast<double>(held.used_bytes)))
      .set("longest_query_ms", outcome.longest_query_ms);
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
  const std::string address = fullest(pool_.status()).address;
  const Instant start = Clock::now();
  pool_.call("server.drain", nlohmann::json{{"server", address}}.dump());
  std::uint64_t degraded = 0;
  const auto drained = [&](const ClusterStatus& now) {
    degraded = std::max(degraded, now.degraded_shards);
    return server_at(now, address).shards == 0;
  };
  Report report;
  const Outcome outcome = serve_until(drained, start, "drain_s", report);
  for (std::size_t i = 0; report.number("drain_s") > 0 && i < pool_.count(NodeKind::kServer); ++i) {
    if (pool_.address(NodeKind::kServer, i) == address) pool_.kill(NodeKind::kServer, i);
  }
  return report.set("most_degraded_shards", degraded)
      .set("longest_flush_ms", outcome.longest_flush_ms);
}

Report Phases::fill() {
  const Instant start = Clock::now();
  auto objects = static_cast<double>(workload_.heap_bytes) / kValueBytes;
  // Each round ends before the next begins, so the last that nobody was refused in is a floor.
  for (;;) {
    std::this_thread::sleep_for(kReportsArrive);
    const ClusterStatus status = pool_.status();
    const double share = used_share(status);
    objects *= (share + std::clamp((0.86 - share) / 2, 0.03, 0.25)) / share;
    note(Report().set("filled", share).set("after_s", to_seconds(Clock::now() - start)).json());
    const auto count = static_cast<std::uint64_t>(objects);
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
