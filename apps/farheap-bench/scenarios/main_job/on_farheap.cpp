// The main job on a farheap pool. The capped process asks its parent to act on the servers.
#include <fmt/format.h>
#include <algorithm>
#include <string>

#include "harness/fault_file.hpp"
#include "job/farheap_store.hpp"
#include "scenarios/main_job/stores.hpp"

namespace farheap::bench {
namespace {

using cluster::LocalCluster;
using cluster::NodeKind;

constexpr Duration kRepairTimeout = std::chrono::minutes(10);

Report restart_each_server(LocalCluster& pool) {
  const Instant began = Clock::now();
  for (std::size_t server = 0; server < pool.count(NodeKind::kServer); ++server) {
    pool.drain(server, kRepairTimeout);
    pool.restart(NodeKind::kServer, server);
    pool.wait_until_healthy(kRepairTimeout);
    note(fmt::format("restarted server {} at {:.1f} s", server, to_seconds(Clock::now() - began)));
  }
  return Report().set("restart_s", to_seconds(Clock::now() - began));
}

void recover(LocalCluster& pool) {
  for (std::size_t server = 0; server < pool.count(NodeKind::kServer); ++server) {
    if (pool.pid(NodeKind::kServer, server) == 0) pool.restart(NodeKind::kServer, server);
  }
  pool.wait_until_healthy(kRepairTimeout);
  pool.wait_until([](const auto& status) { return status.moving_shards == 0; }, kRepairTimeout);
}

Report answer(LocalCluster& pool, const FaultFile& faults, const std::string& request) {
  if (request == "memory") return Report().set("bytes", pool_memory_bytes(pool));
  if (request == "restart") return restart_each_server(pool);
  if (request == "kill") {
    pool.kill(NodeKind::kServer, busiest_server(pool));
  } else if (request == "recover") {
    recover(pool);
  } else {
    faults.set(parse_duration(request));
  }
  return {};
}

Report measure(const MainJobOptions& options, Parent& parent, bool delay_changes) {
  PoolControls pool{
      .memory_bytes = [&] { return parent.ask("memory").number("bytes"); },
      .cause =
          [&](Companion::Event event) {
            return parent.ask(event == Companion::Event::kKillServer ? "kill" : "restart");
          },
      .recover = [&] { parent.ask("recover"); }};
  if (delay_changes) {
    pool.set_delay = [&](Duration delay) { parent.ask(fmt::format("{}ns", delay.count())); };
  }
  const Bookkeeping bookkeeping(options.rig.data_bytes);
  FarheapStore store;
  return measure_main_job(options, store, bookkeeping, pool);
}

}  // namespace

Report main_job_on_farheap(const MainJobOptions& options) {
  const auto delay_of = [&](const RunRequest& run) {
    return run.companion.delay.value_or(options.rig.delay);
  };
  const auto [least, most] = std::ranges::minmax(options.runs, {}, delay_of);
  const Duration delay = delay_of(least);
  const bool delay_changes = delay != delay_of(most);
  FaultFile faults;
  return options.rig.run({
      .measure = [&](Parent& parent) { return measure(options, parent, delay_changes); },
      .answer = [&](LocalCluster& pool,
                    const std::string& request) { return answer(pool, faults, request); },
      .shape_pool =
          [&](cluster::ClusterOptions& pool) {
            pool.injected_delay = delay;
            if (delay_changes) faults.attach(pool);
          },
      .bookkeeping_bytes = Bookkeeping::bytes_for(options.rig.data_bytes),
  });
}

}  // namespace farheap::bench
