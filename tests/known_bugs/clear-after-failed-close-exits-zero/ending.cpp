// "clear" or "put": with the pool paused, close() throws. The program then changes the map, and
// returns from main. "size": prints the map's size.
#include <unistd.h>
#include <chrono>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h", {.timeout = mode == "size" ? 30s : 2s});
  auto map = heap.root<farheap::HashMap<int, int>>("m");
  if (mode == "size") return std::cout << map.size() << "\n", 0;
  for (int key = 0; key < 10000; ++key) map.put(key, 1);
  heap.flush();
  std::ofstream("ready").put('x');
  while (access("paused", F_OK) != 0) std::this_thread::sleep_for(10ms);
  heap.make<int>(1);
  try {
    heap.close();
    return 2;
  } catch (const farheap::Unavailable&) {  // The heap stays open.
  }
  mode == "clear" ? map.clear() : map.put(1, 2);
}
