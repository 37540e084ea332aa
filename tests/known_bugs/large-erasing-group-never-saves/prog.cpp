// prog fill: fills the pool.  prog erase N: erases every entry, N to a group, and flushes.
// prog other: overwrites the values of a small heap, and flushes.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <iostream>
using namespace farheap;
int main(int, char** argv) try {
  const std::string mode = argv[1];
  auto heap = Heap::open(mode == "other" ? "other" : "h", {.timeout = std::chrono::seconds(8)});
  auto map = heap.root<HashMap<std::string, int>>("m");
  const auto key = [](int i) { return std::to_string(i) + std::string(200, 'k'); };
  if (mode == "other") {
    for (int i = 0; i < 200; ++i) map.put(key(i), getpid());
  } else if (mode == "fill") {
    try {
      for (int i = 0;; ++i) map.put(key(i), i);
    } catch (const PoolFull&) {
    }
  } else {
    const int count = map.size(), step = atoi(argv[2]);
    for (int first = 0; first < count; first += step) {
      heap.atomically([&](Group& group) {
        for (int i = first; i < std::min(count, first + step); ++i) group.erase(map, key(i));
      });
    }
  }
  heap.flush();
  std::cout << "flushed" << std::endl;
} catch (const InvalidArgument& e) {
  std::cout << "refused: " << e.what() << std::endl;
} catch (const Error& e) {
  std::cout << e.what() << std::endl;
  _exit(10);
}
