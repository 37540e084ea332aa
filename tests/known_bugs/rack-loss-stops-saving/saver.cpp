#include <array>
#include <cstdio>
#include <cstdlib>
#include <farheap/farheap.hpp>
int main(int, char** argv) try {
  auto heap = farheap::Heap::open(argv[1], {.timeout = std::chrono::seconds(10)});
  auto map = heap.root<farheap::HashMap<long, std::array<char, 256>>>("m");
  for (long key = 0; key < std::atol(argv[2]); ++key) map.put(key, {});
  try {
    heap.close();
  } catch (const farheap::Error& error) {
    std::fprintf(stderr, "%s\n", error.what());
    std::_Exit(1);
  }
} catch (const farheap::Error& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
