// prog start | fill | read NAME
#include <farheap/farheap.hpp>

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

using namespace farheap;
using Map = HashMap<int, Ptr<int>>;
constexpr int kHeaps = 64;

void fill(const std::string& name) {
  Heap heap = Heap::open(name);
  heap.root<Map>("map").put(1, heap.make<int>(42));
  heap.close();
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  if (mode == "read") try {
      Heap heap = Heap::open(argv[2]);
      return heap.root<Map>("map").get(1)->load() == 42 ? 0 : 1;
    } catch (const Error& error) {
      std::puts(error.what());
      return 1;
    }
  std::vector<std::jthread> threads;
  if (mode == "fill") {
    for (int i = 0; i < kHeaps; ++i) threads.emplace_back(fill, "h" + std::to_string(i));
    return 0;
  }
  std::vector<Heap> heaps;
  for (int i = 0; i < kHeaps; ++i) heaps.push_back(Heap::open("h" + std::to_string(i)));
  std::ofstream("opened");
  while (access("go", F_OK) != 0) usleep(1000);
  for (Heap& heap : heaps) threads.emplace_back([&heap] { heap.root<Map>("map"); });
  pause();
}
