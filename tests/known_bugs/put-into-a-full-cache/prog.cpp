#include <algorithm>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <random>
#include <thread>
using namespace farheap;
using Clock = std::chrono::steady_clock;

template <class Work>
double millis(Work work) {
  const auto start = Clock::now();
  work();
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

int main(int, char** argv) {
  const bool trigger = std::string(argv[1]) == "trigger";
  auto heap = Heap::open("h");
  constexpr long kEntries = 300'000;
  const std::string value(400, 'x');
  auto cache = heap.root<Cache<long, std::string>>("c", kEntries * 488);
  for (long i = 0; i < kEntries; ++i) cache.put(i, value);
  std::vector<long> keys;
  for (long i = 0; trigger && i < kEntries; ++i) {
    keys.push_back(i);
    if (keys.size() < 200) continue;
    cache.prefetch(keys);
    for (long key : std::exchange(keys, {})) cache.get(key);
  }
  heap.flush();
  std::vector<double> misses, puts;
  for (long i = 0; i < 201; ++i) misses.push_back(millis([&] { cache.contains(-1 - i); }));
  std::uint64_t most_fetched = 0;
  for (long i = 0; i < 2000; ++i) {
    const auto before = heap.stats().total.misses;
    puts.push_back(millis([&] { cache.put(kEntries + i, value); }));
    most_fetched = std::max(most_fetched, heap.stats().total.misses - before);
  }
  std::ranges::sort(misses), std::ranges::sort(puts);
  std::cout << "one put fetched " << most_fetched << " entries; the longest of 2,000 took "
            << puts.back() << " ms and the p99 " << puts[1980] << ", where a miss takes "
            << misses[100] << '\n';
  return most_fetched > 2 * 1024 ? 10 : 0;
}
