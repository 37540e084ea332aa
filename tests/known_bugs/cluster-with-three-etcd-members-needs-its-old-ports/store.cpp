#include <farheap/farheap.hpp>

// Stores 8 MB, and closes the heap.
int main() {
  auto heap = farheap::Heap::open("orders");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  for (int key = 0; key < 2000; ++key) map.put(key, std::string(4000, 'a'));
  heap.close();
}
