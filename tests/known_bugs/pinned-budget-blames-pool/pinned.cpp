// Pins the whole budget with read guards, and then lets THREADS threads read one remote key each.
// Prints how many got the value, BudgetExceeded and Unavailable, and the longest call in ms.
#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  constexpr std::uint64_t kKeys = 4000;
  auto heap = farheap::Heap::open("h", {.timeout = 10s});
  auto map = heap.root<farheap::HashMap<std::uint64_t, std::string>>("m");
  for (std::uint64_t key = 0; key < kKeys; ++key)
    map.put(key, std::string(std::stoul(argv[2]), 'x'));
  heap.flush();
  std::vector<farheap::ReadGuard<std::string>> guards;
  try {
    for (std::uint64_t key = 0; key < kKeys; ++key) guards.push_back(map.find(key));
  } catch (const farheap::BudgetExceeded&) {
  }
  std::atomic<int> read = 0, exceeded = 0, unavailable = 0;
  const auto start = Clock::now();
  {
    std::vector<std::jthread> threads;
    for (std::uint64_t i = 0; i < std::stoul(argv[1]); ++i) {
      threads.emplace_back([&, i] {
        try {
          map.get(guards.size() + 1 + i);
          ++read;
        } catch (const farheap::BudgetExceeded&) {
          ++exceeded;
        } catch (const farheap::Unavailable&) {
          ++unavailable;
        }
      });
    }
  }
  std::cout << read << " " << exceeded << " " << unavailable << " " << (Clock::now() - start) / 1ms
            << "\n";
}
