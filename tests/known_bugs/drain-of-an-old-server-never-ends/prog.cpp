#include <farheap/farheap.hpp>

int main() {
  auto heap = farheap::Heap::open("h");
  auto numbers = heap.root<farheap::HashMap<int, int>>("numbers");
  for (int key = 0; key < 1000; ++key) numbers.put(key, key);
  heap.close();
}
