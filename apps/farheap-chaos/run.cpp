#include "run.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "base/units.hpp"
#include "cluster/memory_groups.hpp"
#include "farheap/errors.hpp"
#include "faults/inspection.hpp"
#include "faults/readership.hpp"
#include "faults/scenarios.hpp"
#include "server/disk/data_dir.hpp"
#include "server/store/lane_flash.hpp"
#include "server/store/memory_plan.hpp"

namespace farheap::chaos {
namespace {

using namespace std::chrono_literals;
using Clients = std::vector<std::unique_ptr<Supervisor>>;

constexpr unsigned kWorkers = 2;

Clients start_clients(const RunOptions& options, const std::vector<std::string>& environment,
                      Report& report) {
  Clients clients;
  for (std::size_t i = 0; i < options.clients; ++i) {
    ClientOptions client = options.client;
    client.heap += std::to_string(i);
    client.seed = Dice(client.seed, i).below(UINT32_MAX);
    clients.push_back(std::make_unique<Supervisor>(client, environment, report));
  }
  return clients;
}

bool settle(const Clients& clients) {
  for (const auto& client : clients) client->resume();
  return std::ranges::all_of(
      clients, [](const auto& client) { return client->settle(Clock::now() + kRecoveryLimit); });
}

bool recover(Stage& stage, const Clients& clients, Readership& readership, Report& report) {
  stage.heal();
  const std::jthread on_call = stage.attend_to_doubts();
  const bool settled = settle(clients) && readership.settle();
  const std::vector<std::string> crashes = stage.crashes();
  for (const std::string& crash : crashes) report.add(Violation::kCrash, crash);
  if (!settled || !crashes.empty()) return false;
  try {
    stage.wait_until_whole(kRecoveryLimit);
    expect_within_limit(stage.pool(), report);
    return true;
  } catch (const Unavailable& error) {
    report.add(Violation::kHang,
               fmt::format("the pool did not return to two copies: {}", error.what()));
    return false;
  }
}

// The pool's own folder goes with the pool.
void keep_logs(const cluster::LocalCluster& pool, const std::filesystem::path& folder) {
  for (const auto& file : std::filesystem::directory_iterator(pool.folder())) {
    if (file.path().extension() == ".log")
      std::filesystem::create_hard_link(file, folder / file.path().filename());
  }
}

// Side by side, since these last audits are most of a short run's time.
void finish(const Clients& clients) {
  std::vector<std::future<void>> audits;
  audits.reserve(clients.size());
  for (const auto& client : clients)
    audits.push_back(std::async(std::launch::async, [&client] { client->finish(kRecoveryLimit); }));
  for (std::future<void>& audit : audits) audit.get();
}

// What this process asks of the pool can fail too, and the histories must still be judged.
void report_errors(Report& report, FunctionRef<void()> body) {
  try {
    body();
  } catch (const Error& error) {
    report.add(Violation::kUnexpectedError, error.what());
  }
}

void check_space_returns(cluster::LocalCluster& pool, const Clients& clients, Report& report) {
  inspect_closed_heaps(pool, report);
  if (report.violations() != 0) return;  // The rest would only wait to repeat them.
  for (const auto& client : clients) empty_and_destroy(pool, client->heap(), report);
  expect_only_heaps_take_room(pool, report);
}

// Two servers can hold everything, so that the others can be stopped.
std::uint64_t ample_capacity_bytes(const RunOptions& options) {
  return options.clients * (192 * kMiB + options.client.bulk.bytes * 3 / 2 +
                            (options.servers == 3 ? options.client.bulk.bytes * 3 / 2 : 0));
}

void limit_servers(std::optional<cluster::MemoryGroups>& groups, std::size_t servers,
                   std::uint64_t limit_bytes, Report& report) try {
  groups.emplace(servers, limit_bytes);
  report.server_limit_bytes = limit_bytes;
} catch (const Error& error) {
  fmt::print(stderr, "The servers have no memory limit: {}.\n", error.what());
}

std::vector<cluster::ServerOptions> deal_among_racks(const cluster::ServerOptions& server,
                                                     const RunOptions& options) {
  std::vector servers(options.racks == 0 ? 0 : options.servers, server);
  for (std::size_t i = 0; i < servers.size(); ++i)
    servers[i].failure_domain = fmt::format("rack{}", i % options.racks);
  return servers;
}

// Each episode has dice of its own, so that what one draws does not depend on how another went.
Dice dice_for(const RunOptions& options, std::uint64_t episode) {
  return {options.client.seed, ~episode};
}

}  // namespace

void run_with_faults(const RunOptions& options, Report& report) {
  const std::filesystem::path& folder = options.client.folder;
  if (!options.disk && needs_disks(options.scenario))
    throw InvalidArgument("that scenario needs --disk");
  if (options.racks == 0 && needs_racks(options.scenario))
    throw InvalidArgument("that scenario needs --racks");
  const bool may_fill = options.capacity_bytes != 0;
  const std::uint64_t capacity_bytes =
      may_fill ? options.capacity_bytes : ample_capacity_bytes(options);
  std::optional<cluster::MemoryGroups> groups;
  limit_servers(groups, options.servers,
                options.server_memory_bytes != 0
                    ? options.server_memory_bytes
                    : server::MemoryPlan::of(capacity_bytes, kWorkers).bound_bytes +
                          (options.disk ? server::kDiskBufferBytes : 0) +
                          (options.flash ? kWorkers * server::kFlashBufferBytes : 0),
                report);
  const absl::Cleanup note_peak = [&] {
    for (std::size_t i = 0; groups && i < options.servers; ++i)
      report.server_peak_bytes = std::max(report.server_peak_bytes, groups->peak_bytes(i));
  };
  append_episode(folder, {.may_fill = may_fill, .is_whole_log = true});
  cluster::ServerOptions server{
      .capacity_bytes = capacity_bytes, .workers = kWorkers, .disk = options.disk};
  if (options.flash) server.spill_everything(/*fault_percent=*/2, options.flash_file_bytes);
  Network network(folder / "network-rules");
  cluster::LocalCluster pool(
      {.etcd_members = 3,
       .coordinators = 2,
       .servers = options.servers,
       .server = server,
       .uneven_servers = deal_among_racks(server, options),
       .folder = folder / "pool",
       .before_launch = [&](cluster::Launch& launch) {
         network.connect(launch);
         if (options.disk && launch.kind == cluster::NodeKind::kServer)
           server::DiskFaults(cluster::Layout{folder / "pool"}.data_dir(launch.index)).enable();
         if (groups && launch.kind == cluster::NodeKind::kServer)
           groups->confine(launch.command, launch.index);
       }});
  keep_logs(pool, folder);
  Stage stage(pool, network);
  Clients clients = start_clients(options, pool.client_environment(), report);
  Readership readership(pool, folder, options.readers, options.client.seed, report);
  Chronicle chronicle(/*sees_every_fault=*/true);

  bool recovered = recover(stage, clients, readership, report);
  const Instant end = Clock::now() + options.seconds * 1s;
  for (std::uint64_t episode = 0; recovered && Clock::now() < end; ++episode) {
    Dice dice = dice_for(options, episode);
    linger(dice, 200, 1500);
    Dice readers_dice(~options.client.seed, episode);
    readership.fault(readers_dice);
    report_errors(report, [&] {
      play_scenario(options.scenario, options.all_scenarios,
                    {stage, clients, chronicle, dice, report});
    });
    recovered = recover(stage, clients, readership, report);
    chronicle.close(folder);
  }
  if (!recovered) return;
  report_errors(report, [&] { readership.finish(); });
  if (options.lose_two) {
    Dice dice = dice_for(options, 0);
    lose_two_servers({stage, clients, chronicle, dice, report});
    chronicle.close(folder);
  }
  finish(clients);
  if (!options.lose_two) report_errors(report, [&] { check_space_returns(pool, clients, report); });
}

void run_workload(const RunOptions& options, Report& report) {
  const Clients clients = start_clients(options, {}, report);
  Chronicle chronicle(/*sees_every_fault=*/false);

  bool recovered = settle(clients);
  const Instant end = Clock::now() + options.seconds * 1s;
  for (std::uint64_t episode = 0; recovered && Clock::now() < end; ++episode) {
    Dice dice = dice_for(options, episode);
    linger(dice, 2000, 15'000);
    fault_client(*clients[dice.below(clients.size())], chronicle, dice);
    linger(dice, 100, 5000);
    recovered = settle(clients);
    chronicle.close(options.client.folder);
  }
  if (recovered) finish(clients);
}

}  // namespace farheap::chaos
