// heaps COUNT: makes so many small heaps, and closes each.
#include <farheap/farheap.hpp>

int main(int, char** argv) {
  for (int index = 0; index < std::stoi(argv[1]); ++index) {
    auto heap = farheap::Heap::open("job-" + std::to_string(index));
    auto map = heap.root<farheap::HashMap<int, int>>("m");
    for (int key = 0; key < 100; ++key) map.put(key, key);
    heap.close();
  }
}
