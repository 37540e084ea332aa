// prog idle N: opens N heaps, writes a little to each, and idles.  prog fill: prints how many MiB
// fit.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <iostream>
using Map = farheap::HashMap<int, std::string>;
int main(int, char** argv) {
  if (std::string(argv[1]) == "idle") {
    std::vector<farheap::Heap> heaps;
    for (int i = 0; i < atoi(argv[2]); ++i) {
      auto& heap = heaps.emplace_back(farheap::Heap::open("idle" + std::to_string(i)));
      auto map = heap.root<Map>("m");
      for (int key = 0; key < 300; ++key) map.put(key, "x");
      heap.flush();
    }
    std::cout << "ready" << std::endl;
    pause();
  }
  auto heap = farheap::Heap::open("big");
  auto map = heap.root<Map>("m");
  int count = 0;
  for (int tries = 0; tries < 5; ++tries, sleep(1)) {
    try {
      for (;; ++count) map.put(count, std::string(1024, 'x'));
    } catch (const farheap::PoolFull&) {
    }
  }
  std::cout << count / 1024 << std::endl;
}
