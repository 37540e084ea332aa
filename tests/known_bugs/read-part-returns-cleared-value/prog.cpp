// Clears two maps while saving is stalled, fills the budget, and reads the second map both ways.
#include <farheap/farheap.hpp>
#include <farheap/remote.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <fstream>
#include <string>

using namespace farheap;
using Map = HashMap<int, std::string>;
constexpr int kKeys = 200;

int main() {
  Heap heap = Heap::open("h", {.timeout = std::chrono::seconds(2)});
  Map other = heap.root<Map>("other"), map = heap.root<Map>("map"), bulk = heap.root<Map>("bulk");
  for (int key = 0; key < kKeys; ++key) {
    other.put(key, "old");
    map.put(key, "old");
  }
  heap.flush();
  other.ref(0).evict();
  map.ref(0).evict();
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);

  other.clear();
  map.clear();
  try {
    for (int key = 0; key < 100'000; ++key) bulk.put(key, std::string(200, 'x'));
  } catch (const Unavailable&) {
    // The budget is full of unsaved writes.
  }
  int by_get = 0, by_part = 0;
  for (int key = 0; key < kKeys; ++key) {
    by_get += map.get(key).has_value();
    by_part += read_part(map, key, 0, 3).has_value();
  }
  std::printf("%d %d\n", by_get, by_part);
  std::fflush(stdout);
  _exit(0);
}
