#include <unistd.h>

#include <farheap/farheap.hpp>
#include <iostream>

// Stores 10 MB and never changes it. Once a file named go exists, it fills and drops a temporary of
// 45 MB, three times.
int main() {
  using Map = farheap::HashMap<int, std::string>;
  auto heap = farheap::Heap::open("orders");
  auto map = heap.root<Map>("map");
  for (int key = 0; key < 1000; ++key) map.put(key, std::string(10'000, 'a'));
  heap.flush();
  std::cout << "ready" << std::endl;
  while (access("go", F_OK) != 0) usleep(10'000);
  for (int query = 0; query < 3; ++query) {
    auto scratch = heap.temporary<Map>();
    for (int key = 0; key < 4500; ++key) scratch.put(key, std::string(10'000, 'b'));
    scratch = {};
    sleep(1);
  }
  std::cout << "done" << std::endl;
  pause();
}
