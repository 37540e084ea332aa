// prog heaps COUNT: makes so many empty heaps, and closes each.
// prog write WARM_UP SECONDS: overwrites 200 MB again and again, with a flush after each 20 MB. It
// prints the MB a second that it saved after the warm-up, and its longest flush in seconds.
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
#include <vector>

using farheap::Heap;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  if (std::string(argv[1]) == "heaps") {
    std::atomic<int> left = std::stoi(argv[2]);
    std::vector<std::jthread> threads;
    for (int i = 0; i < 16; ++i) {
      threads.emplace_back([&] {
        for (int n; (n = left--) > 0;) Heap::open("job-" + std::to_string(n)).close();
      });
    }
    return 0;
  }
  Heap heap = Heap::open("writer");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  const auto start = Clock::now();
  const auto seconds = [&] { return std::chrono::duration<double>(Clock::now() - start).count(); };
  const double warm_up = std::stod(argv[2]), end = warm_up + std::stod(argv[3]);
  double longest = 0, first = 0;
  int megabytes = 0;
  for (int step = 0; seconds() < end || megabytes == 0;) {
    const bool counts = seconds() >= warm_up;
    if (counts && megabytes == 0) first = seconds();
    for (const int stop = step + 2000; step < stop; ++step)
      map.put(step % 20000, std::string(10000, 'a' + step % 26));
    const double before = seconds();
    heap.flush();
    longest = std::max(longest, seconds() - before);
    if (counts) megabytes += 20;
  }
  std::printf("%.0f %.0f\n", megabytes / (seconds() - first), longest);
  heap.close();
}
