// Loads a map, and at the file "go" reads it back, rewrites it and flushes.
#include <farheap/farheap.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <fstream>

using namespace farheap;
constexpr int kKeys = 2000;

int main() {
  Heap heap = Heap::open("h", {.timeout = std::chrono::seconds(8)});
  auto map = heap.root<HashMap<int, int>>("map");
  for (int key = 0; key < kKeys; ++key) map.put(key, 1);
  heap.flush();
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);
  try {
    for (int key = 0; key < kKeys; ++key) map.put(key, 2);
    heap.flush();
    std::puts("saved");
  } catch (const Unavailable& error) {
    std::puts(error.what());
  }
  std::fflush(stdout);
  _exit(0);
}
