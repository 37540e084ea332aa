#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <random>
#include <thread>
using namespace farheap;
constexpr int kOldKeys = 300, kStride = 100;

int main(int, char** argv) {
  const bool overlaps = std::string(argv[1]) == "overlap";
  auto heap = Heap::open("h");
  auto map = heap.root<OrderedMap<int, std::string>>("m");
  const std::string value(300, 'x');
  int rounds = 0, bad_rounds = 0, left = 0;
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  for (; bad_rounds < 5 && rounds < 3000 && std::chrono::steady_clock::now() < end; ++rounds) {
    // The old keys are the multiples of kStride. Nothing writes them again in this round.
    for (int k = 0; k < kOldKeys; ++k) map.put(k * kStride, value);
    std::atomic<int> puts = 0;
    std::atomic<bool> stop = false;
    std::vector<std::jthread> writers;
    for (int t = 0; t < 3; ++t)
      writers.emplace_back([&, t] {
        for (std::mt19937 random(rounds * 3 + t); !stop; ++puts)
          map.put(random() % kOldKeys * kStride + 1 + random() % (kStride - 1), value);
      });
    while (puts < 30) std::this_thread::yield();
    if (!overlaps) stop = true, writers.clear();
    map.clear();
    stop = true, writers.clear();
    int old = 0;
    for (int k = 0; k < kOldKeys; ++k) old += map.contains(k * kStride);
    bad_rounds += old != 0, left += old;
    map.clear();
  }
  std::printf("%d %d %d\n", bad_rounds, rounds, left);
}
