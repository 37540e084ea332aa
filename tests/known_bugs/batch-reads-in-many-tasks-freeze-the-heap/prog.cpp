// Usage: prog TASKS. With none, it fills the map.
#include <unistd.h>
#include <array>
#include <farheap/farheap.hpp>
#include <iostream>
#include <random>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
constexpr std::uint64_t kKeys = 200'000;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<std::uint64_t, std::string>>("map");
  const int count = std::stoi(argv[1]);
  if (count == 0) {
    for (std::uint64_t key = 0; key < kKeys; ++key) map.put(key, std::string(1000, 'x'));
    heap.close();
    return 0;
  }
  const auto start = Clock::now();
  auto last_done = start;
  std::uint64_t calls = 0;
  std::mt19937_64 random;
  farheap::TaskGroup tasks;
  for (int i = 0; i < count; ++i) {
    tasks.spawn([&] {
      farheap::sleep_for(100ms);
      while (Clock::now() - start < 30s) {
        std::array<std::uint64_t, 8> keys;
        for (auto& key : keys) key = random() % kKeys;
        try {
          map.get_many(keys);
        } catch (const farheap::BudgetExceeded& error) {
          std::cout << "after " << calls << " calls, none ended for "
                    << (Clock::now() - last_done) / 1ms
                    << " ms, and then one threw: " << error.what() << std::endl;
          _exit(10);
        }
        ++calls;
        last_done = Clock::now();
      }
    });
  }
  tasks.wait();
  std::cout << count << " tasks made " << calls << " calls with no error\n";
}
