// Fills a new heap until PoolFull, saves it, and prints how many bytes of values it has stored.
#include <cstdint>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>

int main(int, char** arguments) {
  auto heap = farheap::Heap::open(arguments[1]);
  auto map = heap.root<farheap::HashMap<std::uint64_t, std::string>>("map");
  std::uint64_t key = 0;
  try {
    for (;; ++key) map.put(key, std::string(1000, 'x'));
  } catch (const farheap::PoolFull&) {
  }
  heap.flush();
  std::printf("%lu\n", key * 1000);
}
