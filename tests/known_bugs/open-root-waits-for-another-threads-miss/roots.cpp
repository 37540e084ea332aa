// Root "hot" is open, and it and its key are resident. With the pool paused, the main thread reads
// that key through heap.root("hot"). With "miss", another thread is opening root "cold" meanwhile.
// Prints how long the local read took, in ms.
#include <unistd.h>
#include <chrono>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Map = farheap::HashMap<int, int>;

int main(int, char** argv) {
  farheap::Heap::open("h").root<Map>("cold").put(1, 1);
  auto heap = farheap::Heap::open("h", {.timeout = 5s});
  heap.root<Map>("hot").put(1, 1);
  heap.flush();
  std::ofstream("ready").put('x');
  while (access("paused", F_OK) != 0) std::this_thread::sleep_for(10ms);
  std::jthread other([&] {
    try {
      if (std::string(argv[1]) == "miss") heap.root<Map>("cold");
    } catch (const farheap::Unavailable&) {
    }
  });
  std::this_thread::sleep_for(200ms);
  const auto start = Clock::now();
  heap.root<Map>("hot").get(1);
  std::cout << (Clock::now() - start) / 1ms << std::endl;
  _exit(0);
}
