// Saves 100 keys. At the file "go" it reads them from the pool, rewrites them and flushes.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <fstream>

int main() {
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(8)});
  auto map = heap.root<farheap::HashMap<int, int>>("map");
  for (int key = 0; key < 100; ++key) map.put(key, 1);
  heap.flush();
  for (int key = 0; key < 100; ++key) map.ref(key).evict();
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);
  const char* step = "a read";
  try {
    for (int key = 0; key < 100; ++key) map.put(key, *map.get(key) + 1);
    step = "the flush";
    heap.flush();
    std::puts("saved");
  } catch (const farheap::Error& error) {
    std::printf("%s fails: %s\n", step, error.what());
  }
  std::fflush(stdout);
  _exit(0);
}
