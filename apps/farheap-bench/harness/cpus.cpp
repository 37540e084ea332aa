#include "harness/cpus.hpp"

#include <sched.h>
#include <algorithm>
#include <ctime>
#include <filesystem>
#include <future>
#include <string>

#include "base/system_error.hpp"

namespace farheap::bench {

void pin_process(const Cpus& cpus) {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    pin_thread(cpus, std::stoi(thread.path().filename()));
  }
}

static double seconds_on(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

double thread_cpu_s() { return seconds_on(CLOCK_THREAD_CPUTIME_ID); }

double process_cpu_s() { return seconds_on(CLOCK_PROCESS_CPUTIME_ID); }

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
