// prog BYTES: saves a value of that size, fills the budget once saving has stalled, and reads the
// value.
#include <farheap/farheap.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <fstream>
#include <string>

using namespace farheap;
using Map = HashMap<int, std::string>;

int main(int, char** argv) {
  Heap heap = Heap::open("h", {.timeout = std::chrono::seconds(6)});
  Map map = heap.root<Map>("map"), bulk = heap.root<Map>("bulk");
  const std::string value(std::stoul(argv[1]), 'v');
  map.put(0, value);
  map.ref(0).evict();
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);
  try {
    for (int key = 0; key < 1'000'000; ++key) bulk.put(key, std::string(200, 'x'));
  } catch (const Unavailable&) {
    // The budget is full of unsaved writes.
  }
  try {
    std::puts(map.get(0) == value ? "read" : "a wrong value");
  } catch (const Error& error) {
    std::puts(error.what());
  }
  std::fflush(stdout);
  _exit(0);
}
