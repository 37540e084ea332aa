#include "harness/cpus.hpp"

#include <sched.h>
#include <algorithm>
#include <filesystem>
#include <future>
#include <string>

#include "base/system_error.hpp"

namespace farheap::bench {
namespace {

void pin(pid_t thread, const Cpus& cpus) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  if (sched_setaffinity(thread, sizeof mask, &mask) != 0 && errno != ESRCH) {
    throw_errno("cannot pin a thread");
  }
}

}  // namespace

Cpus allowed_cpus() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof mask, &mask) != 0) throw_errno("cannot read the CPU mask");
  Cpus cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

void pin_thread(const Cpus& cpus) { pin(0, cpus); }

void pin_process(const Cpus& cpus) {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    pin(std::stoi(thread.path().filename()), cpus);
  }
}

void keep_awake(const std::stop_token& stop, int cpu) {
  pin_thread({cpu});
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_IDLE, &none);
  while (!stop.stop_requested()) {
  }
}

CpuPlan CpuPlan::share_out(unsigned process_cores, unsigned server_cores) {
  if (process_cores == 0) throw InvalidArgument("the process needs at least one core");
  const Cpus all = allowed_cpus();
  const auto count = static_cast<unsigned>(all.size());
  if (count < 4) return {all, all, all};
  if (process_cores + server_cores > count) {
    process_cores = std::max(process_cores * count / (process_cores + server_cores), 1U);
    server_cores = count - process_cores;
  }
  const auto servers = all.begin() + process_cores;
  const auto rest = servers + server_cores;
  CpuPlan plan{{all.begin(), servers}, {servers, rest}, {rest, all.end()}};
  if (plan.control.empty()) plan.control = plan.servers.empty() ? all : plan.servers;
  return plan;
}

void run_threads(unsigned count, const Cpus& cpus, const std::function<void(unsigned)>& body) {
  std::vector<std::future<void>> threads;
  threads.reserve(count);
  for (unsigned index = 0; index < count; ++index) {
    threads.push_back(std::async(std::launch::async, [&, index] {
      if (!cpus.empty()) pin_thread({cpus[index % cpus.size()]});
      body(index);
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace farheap::bench
