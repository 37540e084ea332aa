// Makes a heap, fills a map, flushes, and reads it back from the pool.
#include <farheap/farheap.hpp>

#include <unistd.h>

#include <cstdio>

int main() {
  try {
    farheap::Heap heap = farheap::Heap::open("h");
    auto map = heap.root<farheap::HashMap<int, int>>("map");
    for (int key = 0; key < 1000; ++key) map.put(key, key);
    heap.flush();
    for (int key = 0; key < 1000; ++key) {
      map.ref(key).evict();
      map.get(key);
    }
    std::puts("works");
  } catch (const farheap::Error& error) {
    std::puts(error.what());
  }
  std::fflush(stdout);
  _exit(0);
}
