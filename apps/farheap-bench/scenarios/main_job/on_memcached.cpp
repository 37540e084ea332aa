// The main job on pairs of memcached servers, each with one core that is kept awake.
#include <fmt/format.h>
#include <bit>
#include <deque>
#include <string>
#include <thread>

#include "cluster/child_process.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "job/memcached/memcached_store.hpp"
#include "scenarios/main_job/stores.hpp"

namespace farheap::bench {
namespace {

using transport::Endpoint;

std::vector<std::string> memcached_command(const Rig& rig, const std::string& address) {
  const std::uint64_t share_bytes = rig.data_bytes / (rig.servers / 2);
  const int index_bits = std::max<int>(std::bit_width(Bookkeeping::keys_for(share_bytes)), 16);
  // Finer slab classes waste less, and an index of the final size never stalls to grow.
  return {"memcached",
          "--listen=" + address,
          "--threads=1",
          "--user=root",
          "--disable-evictions",
          "--disable-cas",
          "--slab-growth-factor=1.1",
          fmt::format("--memory-limit={}", (share_bytes * 3 / 2 / kMiB) + 128),
          fmt::format("--extended=hashpower={},no_lru_crawler,no_lru_maintainer", index_bits)};
}

Report measure(const MainJobOptions& options, std::vector<Endpoint> servers, Parent& parent) {
  const Bookkeeping bookkeeping(options.rig.data_bytes);
  MemcachedStore store(std::move(servers), options.rig.cap_bytes, options.rig.delay);
  const PoolControls pool{.memory_bytes = [&] { return parent.ask("memory").number("bytes"); },
                          .set_delay = [&](Duration delay) { store.set_delay(delay); }};
  return measure_main_job(options, store, bookkeeping, pool);
}

}  // namespace

Report main_job_on_memcached(const MainJobOptions& options) {
  const Rig& rig = options.rig;
  if (rig.servers < 2 || rig.servers % 2 != 0) {
    throw InvalidArgument("memcached runs in pairs, so --servers must be even");
  }
  if (options.value_bytes != Checker::kMeanValueBytes) {
    throw InvalidArgument("the memcached store is sized for the usual --value");
  }
  const std::vector<cluster::ReservedPort> ports(rig.servers);
  std::vector<Endpoint> endpoints;
  endpoints.reserve(ports.size());
  for (const auto& port : ports) endpoints.push_back(Endpoint::parse(port.address()));
  const MemoryCap cap(rig.cap_bytes, options.bookkeeping_bytes());
  ChildProcess child(
      rig.confine(cap, [&](Parent& parent) { return measure(options, endpoints, parent); }));

  const CpuPlan cpus = rig.cpus();
  std::deque<cluster::ChildProcess> servers;
  std::vector<std::jthread> spinners;
  for (std::size_t i = 0; i < ports.size(); ++i) {
    const int cpu = cpus.servers[i % cpus.servers.size()];
    servers.emplace_back(cluster::ChildOptions{
        .command = memcached_command(rig, ports[i].address()), .cpus = {cpu}});
    if (i < cpus.servers.size() && cpus.servers != cpus.process)
      spinners.emplace_back(keep_awake, cpu);
  }
  return child.run({}, [&](const std::string& /*memory*/) {
    std::uint64_t bytes = 0;
    for (const auto& server : servers) bytes += process_memory_bytes(server.pid(), "VmRSS");
    return Report().set("bytes", bytes);
  });
}

}  // namespace farheap::bench
