// prog HEAP clear|erase: fills a cache, and empties it once the file "lost" exists.
// prog HEAP count: prints how many of its keys throw DataLost, and how many have values.
#include <unistd.h>

#include <cstdio>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>

int main(int, char** argv) {
  constexpr int kKeys = 400;
  const std::string name = argv[1], verb = argv[2];
  auto heap = farheap::Heap::open(name);
  auto cache = heap.root<farheap::Cache<int, std::string>>("cache", 1 << 24);
  if (verb == "count") {
    int lost = 0, present = 0;
    for (int key = 0; key < kKeys; ++key) {
      try {
        present += cache.contains(key);
      } catch (const farheap::DataLost&) {
        ++lost;
      }
    }
    std::printf("%d %d\n", lost, present);
  } else {
    for (int key = 0; key < kKeys; ++key) cache.put(key, "value");
    heap.flush();
    std::ofstream("ready-" + name).put('\n');
    while (access("lost", F_OK) != 0) usleep(10'000);
    try {
      if (verb == "clear") cache.clear();
      for (int key = 0; verb == "erase" && key < kKeys; ++key) cache.erase(key);
      heap.flush();
      std::puts("silent");
    } catch (const farheap::DataLost&) {
      std::puts("told");
    }
  }
  std::fflush(stdout);
  _exit(0);
}
