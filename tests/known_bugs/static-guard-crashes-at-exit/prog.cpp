#include <farheap/farheap.hpp>
#include <iostream>

struct App {
  farheap::Heap heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(2)});
  farheap::HashMap<int, int> map = heap.root<farheap::HashMap<int, int>>("m");
  farheap::WriteGuard<int> counter;  // It ends before its heap, on the thread that took it.
};

int run(App& app) {
  for (int key = 0; key < 1000; ++key) app.map.put(key, key);
  app.counter = app.map.find_for_write(0);
  ++*app.counter;
  return 0;
}

int main(int, char** argv) {
  const std::string step = argv[1];
  if (step == "static") {
    static App app;
    return run(app);
  }
  App app;
  if (step == "count") return std::cout << app.map.size() << "\n", 0;
  return run(app);
}
