// "fill" fills the pool. Any other name stores 8 MB, and once "go" exists overwrites it in groups
// of 2 MB.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>

constexpr int kKeys = 800;
constexpr int kKeysInGroup = 200;

int main(int, char** argv) {
  const std::string name = argv[1];
  auto heap = farheap::Heap::open(name, {.timeout = std::chrono::seconds(10)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  const std::string value(10'000, 'a');
  try {
    for (int key = 0; key < kKeys || name == "fill"; ++key) map.put(key, value);
  } catch (const farheap::PoolFull&) {
  }
  heap.flush();
  if (name == "fill") return 0;
  std::ofstream("stored-" + name).close();
  while (access("go", F_OK) != 0) usleep(1000);
  try {
    for (int round = 0; round < 5; ++round) {
      for (int first = 0; first < kKeys; first += kKeysInGroup) {
        if (std::getenv("CONTROL") != nullptr) {
          for (int key = first; key < first + kKeysInGroup; ++key)
            map.update(key, [](auto& v) { ++v[0]; });
          continue;
        }
        heap.atomically([&](farheap::Group& group) {
          for (int key = first; key < first + kKeysInGroup; ++key)
            group.update(map, key, [](auto& v) { ++v[0]; });
        });
      }
      heap.flush();
    }
    map.clear();
    heap.flush();
  } catch (const farheap::Error& error) {
    std::printf("%s\n", error.what());
    std::fflush(stdout);
    _exit(1);
  }
}
