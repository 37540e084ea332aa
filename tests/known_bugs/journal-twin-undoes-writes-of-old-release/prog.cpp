#include <unistd.h>

#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace farheap;
using Map = HashMap<int, long>;
constexpr int kHeaps = 64, kKeys = 12;
constexpr long kFlushed = -1;

int main(int, char** argv) {
  const std::string mode = argv[1];
  std::vector<std::thread> threads;
  std::atomic<int> ready = 0;
  for (int h = 0; h < kHeaps; ++h) {
    const std::string name = "h" + std::to_string(h);
    if (mode == "groups") {
      threads.emplace_back([name, &ready] {
        auto heap = Heap::open(name);
        auto map = heap.root<Map>("m");
        for (long n = 0;; ++n, usleep(5000)) {
          heap.atomically([&](Group& group) {
            for (int key = 0; key < kKeys; ++key) group.put(map, key, n);
          });
          if (n == 0) heap.flush(), ++ready;
        }
      });
      continue;
    }
    try {
      auto heap = Heap::open(name);
      auto map = heap.root<Map>("m");
      std::string lines;
      for (int key = 0; key < kKeys; ++key) try {
          long value = map.get(key).value();  // It throws for a lost key, which is left alone.
          if (mode == "overwrite") map.put(key, value = kFlushed);
          lines += name + ":" + std::to_string(key) + " " + std::to_string(value) + "\n";
        } catch (const DataLost&) {
        }
      try {
        heap.flush();
      } catch (const DataLost&) {  // It throws once, for the parts of the group in lost shards.
      }
      heap.close();
      std::cout << lines;
    } catch (const Error& error) {
      std::cerr << mode << " " << name << ": " << error.what() << "\n";
    }
  }
  if (mode != "groups") return 0;
  while (ready < kHeaps) usleep(1000);
  sleep(1);
  _exit(0);  // A crash.
}
