// churn NAME COUNT: makes a heap with one entry and destroys it, COUNT times, or until the pool is
// full.
#include <farheap/farheap.hpp>
#include <iostream>
int main(int, char** argv) {
  for (int i = 0, count = atoi(argv[2]); i < count; ++i) {
    auto heap = farheap::Heap::open(argv[1]);
    try {
      heap.root<farheap::HashMap<int, int>>("m").put(1, 1);
      heap.flush();
    } catch (const farheap::PoolFull& error) {
      std::cout << "heap " << i << ": " << error.what() << std::endl;
      count = 0;
    }
    heap.destroy();
  }
}
