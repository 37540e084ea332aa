// Rewrites and flushes keys of its own in heap h until it is killed, and carries on past DataLost.
#include <farheap/farheap.hpp>
#include <fstream>

int main() {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  for (int round = 1;; ++round) {
    for (int key = 1'000'000; key < 1'001'000; ++key) try {
        map.put(key, std::to_string(round));
      } catch (const farheap::DataLost&) {
      }
    try {
      heap.flush();
    } catch (const farheap::DataLost&) {
    }
    if (round == 3) std::ofstream("writing") << round;
  }
}
