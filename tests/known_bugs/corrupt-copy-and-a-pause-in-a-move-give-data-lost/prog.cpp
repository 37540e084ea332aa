// Saves 20 values. At the files "go1" and "go2" it reads them from the pool, and counts DataLost.
#include <unistd.h>

#include <cstdio>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>

constexpr int kKeys = 20;
std::string value_of(int key) { return "stored-value:" + std::to_string(key); }

int main() {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  for (int key = 0; key < kKeys; ++key) map.put(key, value_of(key));
  heap.flush();
  for (int key = 0; key < kKeys; ++key) map.ref(key).evict();
  std::ofstream("loaded");
  for (const char* go : {"go1", "go2"}) {
    while (access(go, F_OK) != 0) usleep(1000);
    int lost = 0;
    for (int key = 0; key < kKeys; ++key) {
      try {
        if (map.get(key) != value_of(key)) return 1;
        map.ref(key).evict();
      } catch (const farheap::DataLost& error) {
        if (lost++ == 0) std::fprintf(stderr, "%s\n", error.what());
      }
    }
    std::printf("%d ", lost);
  }
  std::puts("");
}
