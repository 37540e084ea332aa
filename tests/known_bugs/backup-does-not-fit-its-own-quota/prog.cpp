#include <farheap/farheap.hpp>
#include <string>

int main() {
  auto heap = farheap::Heap::open("orders");
  auto orders = heap.root<farheap::HashMap<int, std::string>>("orders");
  try {
    for (int key = 0;; ++key) orders.put(key, std::string(3000, 'x'));
  } catch (const farheap::PoolFull&) {
    heap.close();
  }
}
