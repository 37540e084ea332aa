// heaps fill BYTES: makes heaps with so many bytes each, and closes them, until the pool is full.
// heaps use NAME: opens that heap, erases its first key, and closes it.
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
#include <vector>

using farheap::Heap;
using Map = farheap::HashMap<int, std::string>;

int main(int, char** argv) {
  if (std::string(argv[1]) == "use") {
    try {
      Heap heap = Heap::open(argv[2], {.create = false, .timeout = std::chrono::seconds(15)});
      heap.root<Map>("m").erase(0);
      heap.close();
      std::puts("it opens and saves");
    } catch (const farheap::Error& error) {
      std::puts(error.what());
    }
    return 0;
  }
  const int bytes = std::stoi(argv[2]);
  std::atomic<int> next = 0;
  std::atomic<bool> is_full = false;
  std::vector<std::jthread> threads;
  for (int i = 0; i < 8; ++i) {
    threads.emplace_back([&] {
      while (!is_full) {
        try {
          Heap heap = Heap::open("job-" + std::to_string(next++));
          Map map = heap.root<Map>("m");
          for (int key = 0; key * 10000 < bytes; ++key)
            map.put(key, std::string(std::min(bytes, 10000), 'x'));
          heap.close();
        } catch (const farheap::PoolFull&) {
          is_full = true;
        }
      }
    });
  }
}
