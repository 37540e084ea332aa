#include <farheap/farheap.hpp>
#include <iostream>

struct Job {
  char text[1000];
};

int main(int, char** argv) {
  const std::string step = argv[1];
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(5)});
  auto jobs = heap.root<farheap::Queue<Job>>("jobs");
  auto results = heap.root<farheap::HashMap<int, int>>("results");
  if (step == "count") return std::cout << results.size() << "\n", 0;
  if (step == "fill") {
    for (int i = 0; i < 10000; ++i) jobs.push_back({});
    return 0;
  }
  for (int key = 0; key < 1000; ++key) results.put(key, key);
  farheap::TaskGroup tasks;
  tasks.spawn([&] {  // A pop misses, so spawn returns while it waits.
    for (int i = 0; i < 5000; ++i) jobs.pop_front();
  });
  if (tasks.running() == 0) return 2;
  if (step == "wait") tasks.wait();
  std::exit(0);
}
