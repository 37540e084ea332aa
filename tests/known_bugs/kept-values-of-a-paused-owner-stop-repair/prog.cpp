// "erase" stores 400 MB, and erases each key once the file "go" exists. "fill" fills the pool.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>

constexpr int kKeys = 4000;

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap =
      farheap::Heap::open(mode == "erase" ? "a" : "b", {.timeout = std::chrono::seconds(10)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  try {
    for (int key = 0; key < kKeys || mode == "fill"; ++key) map.put(key, std::string(100'000, 'a'));
  } catch (const farheap::PoolFull&) {
  }
  heap.flush();
  if (mode == "fill") return 0;
  std::ofstream("stored").close();
  while (access("go", F_OK) != 0) usleep(1000);
  for (int key = 0; key < kKeys; ++key) map.discard(key);
  heap.flush();
  pause();
}
