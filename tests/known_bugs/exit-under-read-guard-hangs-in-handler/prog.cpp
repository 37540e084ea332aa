#include <farheap/farheap.hpp>
#include <iostream>

struct App {
  farheap::Heap heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(2)});
  farheap::HashMap<int, int> map = heap.root<farheap::HashMap<int, int>>("m");
  ~App() { map.put(0, -1); }  // Notes a clean stop.
};

int main(int, char** argv) {
  const std::string step = argv[1];
  static App app;
  if (step == "count") return std::cout << app.map.size() << "\n", 0;
  for (int key = 0; key < 1000; ++key) app.map.put(key, key);
  if (step == "write") {
    const auto guard = app.map.find_for_write(0);
    std::exit(0);
  }
  const auto guard = app.map.find(0);
  std::exit(0);
}
