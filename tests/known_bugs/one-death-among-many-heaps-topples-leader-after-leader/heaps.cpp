// heaps make COUNT: makes so many empty heaps, and closes each. The heap "kept" gets one key.
// heaps read SECONDS: opens "kept" with that timeout, and reads the key. It exits with 10 on
// Unavailable.
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
#include <vector>

using farheap::Heap;
using Map = farheap::HashMap<int, int>;

int main(int, char** argv) try {
  const int number = std::stoi(argv[2]);
  if (std::string(argv[1]) == "read") {
    Heap heap = Heap::open("kept", {.create = false, .timeout = std::chrono::seconds(number)});
    const bool is_right = heap.root<Map>("m").get(1) == 42;
    heap.close();
    return is_right ? 0 : 3;
  }
  Heap kept = Heap::open("kept");
  kept.root<Map>("m").put(1, 42);
  kept.close();
  std::atomic<int> left = number;
  std::vector<std::jthread> threads;
  for (int i = 0; i < 16; ++i) {
    threads.emplace_back([&] {
      for (int n; (n = left--) > 0;) Heap::open("job-" + std::to_string(n)).close();
    });
  }
} catch (const farheap::Unavailable& error) {
  std::printf("Unavailable: %s\n", error.what());
  std::fflush(stdout);
  _exit(10);
}
