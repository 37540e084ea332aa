// Each group replaces a map's only entry by another, so the map always has exactly one.
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
template <class Map>
long wrong_sizes(farheap::Heap& heap, const char* name, bool moves) {
  auto map = heap.root<Map>(name);
  map.put(0, 0);
  std::atomic<bool> stop{false};
  long wrong = 0, empty = 0, reads = 0;
  std::thread reader([&] {
    for (; !stop; ++reads) wrong += map.size() != 1, empty += map.empty();
  });
  for (long i = 0; i < 50000; ++i) {
    heap.atomically([&](farheap::Group& group) {
      if (moves) group.erase(map, i);
      group.put(map, moves ? i + 1 : 0, i);
    });
  }
  stop = true;
  reader.join();
  std::printf("%s: size() != 1 %ld times and empty() %ld times in %ld; ", name, wrong, empty,
              reads);
  return wrong + empty;
}
int main(int, char** argv) {
  const bool moves = argv[1][0] == '1';
  auto heap = farheap::Heap::open("h");
  long wrong = wrong_sizes<farheap::OrderedMap<long, long>>(heap, "OrderedMap", moves);
  wrong += wrong_sizes<farheap::HashMap<long, long>>(heap, "HashMap", moves);
  return wrong ? 3 : 0;
}
