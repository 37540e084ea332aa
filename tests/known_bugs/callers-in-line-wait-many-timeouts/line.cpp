// With a timeout of 1 s and the pool paused, THREADS threads make the same call at once.
// Usage: line size|loop|root|make THREADS. Prints how long the slowest took, in ms.
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Map = farheap::HashMap<int, int>;

int main(int, char** argv) {
  const std::string call = argv[1];
  {
    auto heap = farheap::Heap::open(call);
    heap.root<Map>("m").put(1, 1);
    heap.root<Map>("other").put(1, 1);
  }
  auto heap = farheap::Heap::open(call, {.timeout = 1s});
  auto map = heap.root<Map>("m");
  map.update(1, [](int& value) { ++value; });
  std::ofstream(call + ".ready").put('x');
  while (access("paused", F_OK) != 0) std::this_thread::sleep_for(10ms);

  std::atomic<int> unavailable = 0;
  const auto start = Clock::now();
  {
    std::vector<std::jthread> threads;
    for (int i = 0; i < std::stoi(argv[2]); ++i) {
      threads.emplace_back([&] {
        try {
          if (call == "size") map.size();
          if (call == "loop") map.begin();
          if (call == "root") heap.root<Map>("other");
          if (call == "make") heap.make<int>(1);
        } catch (const farheap::Unavailable&) {
          ++unavailable;
        }
      });
    }
  }
  std::cout << (Clock::now() - start) / 1ms << " " << unavailable << std::endl;
  _exit(0);
}
