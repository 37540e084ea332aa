// lab-stops FIRST COUNT [files]: how long spinning cores are stopped at the kernel's 4 ms tick, and
// how much longer a walk over 256 pages takes just after it. With `files`, another core opens some.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <vector>

static long now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
static long walk(volatile char* memory, int pages) {
  const long began = now();
  for (int i = 0, at = 0; i < pages; ++i) at = memory[at + (i * 4096L) + (i * 67 % 64 * 64)];
  return now() - began;
}

int main(int count, char** words) {
  const int first = std::atoi(words[1]), threads = std::atoi(words[2]);
  std::vector<long> all[7];
  std::mutex mutex;
  {
    std::vector<std::jthread> spinners;
    if (count > 3) spinners.emplace_back([](std::stop_token stop) {
      while (!stop.stop_requested()) close(open("/proc/self/statm", O_RDONLY)), usleep(2000);
    });
    for (int i = 0; i < threads; ++i) {
      spinners.emplace_back([&, i] {
        cpu_set_t set;
        CPU_ZERO(&set);
        CPU_SET(first + i, &set);
        sched_setaffinity(0, sizeof set, &set);
        char* memory[2];
        for (int huge : {0, 1}) {
          memory[huge] = static_cast<char*>(std::aligned_alloc(2 << 20, 2 << 20));
          madvise(memory[huge], 2 << 20, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
          std::fill_n(memory[huge], 2 << 20, 0);
        }
        std::vector<long> own[7];
        for (auto& each : own) each.reserve(20000);
        for (long last = now(), end = last + 1'500'000'000, next; last < end; last = next) {
          next = now();
          if (next - last < 5000) continue;
          const long phase = (last + 100'000) % 4'000'000;
          own[phase < 300'000].push_back(next - last);
          if (phase < 300'000) own[2].push_back(phase);
          for (int round : {3, 5}) for (int huge : {0, 1}) own[round + huge].push_back(walk(memory[huge], 256));
          next = now();
        }
        const std::lock_guard lock(mutex);
        for (int at = 0; at < 7; ++at) all[at].insert(all[at].end(), own[at].begin(), own[at].end());
      });
    }
    for (std::size_t i = count > 3; i < spinners.size(); ++i) spinners[i].join();
  }
  std::printf("%d%s:", threads, count > 3 ? "f" : "");
  for (int at = 0; at < 7; ++at) {
    auto& each = all[at];
    if (each.empty()) continue;
    std::ranges::sort(each);
    if (at < 3) std::printf(" %zu/s %ld %ld %ld;", each.size() * 2 / 3 / threads, each[each.size() / 10] / 1000, each[each.size() / 2] / 1000, each[each.size() * 9 / 10] / 1000);
    else std::printf(" %.1f", each[each.size() / 2] / 1e3);
  }
  std::printf("\n");
}
