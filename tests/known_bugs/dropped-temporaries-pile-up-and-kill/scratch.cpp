// Each query fills a small scratch map and drops it, so at most one temporary is ever in use.
// Usage: scratch SECONDS QUERIES_PER_SECOND
#include <unistd.h>
#include <chrono>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Map = farheap::HashMap<std::uint64_t, std::uint64_t>;

long resident_mib() {
  long all = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> all >> resident;
  return resident / 256;
}

int main(int, char** argv) {
  const long seconds = std::stol(argv[1]), rate = std::stol(argv[2]);
  auto heap = farheap::Heap::open("h");
  const auto start = Clock::now();
  long queries = 0;
  for (long second = 1; second <= seconds; ++second) {
    const long before = queries;
    for (; Clock::now() < start + second * 1s; ++queries) {
      std::this_thread::sleep_until(start + (second - 1) * 1s +
                                    (queries - before) * 1000000us / rate);
      auto scratch = heap.temporary<Map>();
      for (std::uint64_t key = 0; key < 10; ++key) scratch.put(key, key);
    }
    std::cout << "second " << second << ": " << queries - before << " queries, " << resident_mib()
              << " MiB resident" << std::endl;
  }
  _exit(0);
}
