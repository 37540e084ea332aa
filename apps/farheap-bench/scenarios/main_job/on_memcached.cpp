// The main job on pairs of memcached servers, each with one core that is kept awake.
#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>
#include <bit>
#include <deque>
#include <string>

#include "base/system_error.hpp"
#include "job/memcached/memcached_store.hpp"
#include "scenarios/main_job/stores.hpp"

namespace farheap::bench {
namespace {

using transport::Endpoint;

// The sockets stay open until all are chosen, so that no port comes up twice.
std::vector<Endpoint> free_endpoints(std::size_t count) {
  std::vector<FileDescriptor> sockets;
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < count) {
    const int fd = sockets.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).get();
    const Endpoint any = Endpoint::loopback();
    sockaddr bound{};
    socklen_t length = sizeof bound;
    if (::bind(fd, any.address(), any.address_length()) != 0 ||
        ::getsockname(fd, &bound, &length) != 0) {
      throw_errno("cannot find a free port");
    }
    endpoints.emplace_back(&bound, length);
  }
  return endpoints;
}

Report become_memcached(const Rig& rig, const Endpoint& endpoint, int cpu) {
  const std::uint64_t share_bytes = rig.data_bytes / (rig.servers / 2);
  const std::string port = std::to_string(endpoint.port());
  // Finer slab classes waste less, and an index of the final size never stalls to grow.
  const std::string memory_mib = std::to_string((share_bytes * 3 / 2 / kMiB) + 128);
  const std::string tuning =
      fmt::format("hashpower={},no_lru_crawler,no_lru_maintainer",
                  std::max<int>(std::bit_width(Bookkeeping::keys_for(share_bytes)), 16));
  pin_thread({cpu});
  ::execlp("memcached", "memcached", "--listen=127.0.0.1", "--port", port.c_str(), "--threads=1",
           "--memory-limit", memory_mib.c_str(), "--disable-evictions", "--disable-cas",
           "--slab-growth-factor=1.1", "--extended", tuning.c_str(), "--user=root", nullptr);
  note(fmt::format("cannot start memcached ({}): is it installed?", errno_text()));
  return {};
}

// A server that sleeps between requests would otherwise pay for waking an idle core.
[[noreturn]] Report keep_awake(int cpu) {
  pin_thread({cpu});
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_IDLE, &none);
  while (true) (void)Clock::now();
}

}  // namespace

Report main_job_on_memcached(const MainJobOptions& options) {
  const Rig& rig = options.rig;
  if (rig.servers < 2 || rig.servers % 2 != 0) {
    throw InvalidArgument("memcached runs in pairs, so --servers must be even");
  }
  const CpuPlan cpus = rig.cpus();
  const std::vector<Endpoint> endpoints = free_endpoints(rig.servers);
  std::deque<ChildProcess> servers;
  std::deque<ChildProcess> spinners;
  for (std::size_t i = 0; i < endpoints.size(); ++i) {
    const int cpu = cpus.servers[i % cpus.servers.size()];
    servers.emplace_back([&](Parent&) { return become_memcached(rig, endpoints[i], cpu); }).start();
    if (i < cpus.servers.size() && cpus.servers != cpus.process) {
      spinners.emplace_back([&](Parent&) { return keep_awake(cpu); }).start();
    }
  }
  const auto memory_bytes = [&] {
    std::uint64_t bytes = 0;
    for (const ChildProcess& server : servers) bytes += process_memory_bytes(server.pid(), "VmRSS");
    return bytes;
  };
  const auto measure = [&](Parent& /*parent*/) {
    const Bookkeeping bookkeeping(rig.data_bytes);
    MemcachedStore store(endpoints, rig.cap_bytes, rig.delay);
    return measure_main_job(options, store, bookkeeping,
                            {memory_bytes, [&](Duration delay) { store.set_delay(delay); }});
  };
  const MemoryCap cap(rig.cap_bytes, Bookkeeping::bytes_for(rig.data_bytes));
  return ChildProcess(rig.confine(cap, measure)).run({});
}

}  // namespace farheap::bench
