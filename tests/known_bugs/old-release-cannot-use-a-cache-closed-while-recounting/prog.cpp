#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
int main(int, char** argv) try {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h");
  auto cache = heap.root<farheap::Cache<int, int>>("c", 1ULL << 30);
  if (mode == "crash") {
    for (int i = 0; i < 600'000; ++i) cache.put(i, i);
    heap.flush();
    for (int i = 0; i < 300'000; ++i) cache.put(600'000 + i, i);
    raise(SIGKILL);
  }
  cache.put(1, 7);
  if (mode == "check") std::cout << "size " << cache.size() << "\n";
  heap.close();
} catch (const farheap::Error& error) {
  std::cout << error.what() << "\n";
}
