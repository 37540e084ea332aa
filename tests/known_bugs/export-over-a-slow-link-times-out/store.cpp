#include <farheap/farheap.hpp>

// Stores 150 values of 5 MB, and closes the heap.
int main() {
  auto heap = farheap::Heap::open("orders");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  for (int key = 0; key < 150; ++key) map.put(key, std::string(5'000'000, 'a'));
  heap.close();
}
