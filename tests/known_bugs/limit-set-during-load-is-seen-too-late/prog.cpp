#include <farheap/farheap.hpp>
#include <thread>

int main() {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  const std::string value(100'000, 'x');
  {
    std::vector<std::jthread> threads;
    for (int first = 0; first < 4; ++first) {
      threads.emplace_back([&, first] {
        for (int key = first; key < 6000; key += 4) map.put(key, value);
      });
    }
  }
  heap.destroy();
}
