// heaps publish N | read N: publishes "rates" with the value N, or checks that its current version
// has that. heaps make | destroy | reopen: acts on the heap "nightly". heaps churn COUNT: makes and
// destroys so many other heaps. It exits with 10 on Unavailable or a wrong answer.
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
#include <vector>

using farheap::Heap;
using Map = farheap::HashMap<int, int>;

static Heap filled(const char* name, int value) {
  Heap heap = Heap::open(name);
  Map map = heap.root<Map>("m");
  for (int key = 0; key < 1000; ++key) map.put(key, value);
  return heap;
}

int main(int argc, char** argv) try {
  const std::string mode = argv[1];
  const int number = argc > 2 ? std::stoi(argv[2]) : 0;
  const farheap::HeapOptions patient{.timeout = std::chrono::seconds(15)};
  if (mode == "publish") {
    filled("draft", number).publish("rates");
  } else if (mode == "read") {
    Heap heap = Heap::open_published("rates", patient);
    if (heap.root<Map>("m").get(7) != number) return std::puts("the version is wrong"), 10;
  } else if (mode == "make") {
    filled("nightly", 1).close();
  } else if (mode == "destroy") {
    Heap::open("nightly").destroy();
  } else if (mode == "reopen") {
    Heap heap = Heap::open("nightly", patient);
    if (!heap.root<Map>("m").empty()) return std::puts("the destroyed heap has keys"), 10;
  } else {
    std::atomic<int> left = number;
    std::vector<std::jthread> threads;
    for (int i = 0; i < 32; ++i) {
      threads.emplace_back([&] {
        for (int n; (n = left--) > 0;) Heap::open("job-" + std::to_string(n)).destroy();
      });
    }
  }
} catch (const farheap::Unavailable& error) {
  std::printf("Unavailable: %.130s\n", error.what());
  return 10;
}
