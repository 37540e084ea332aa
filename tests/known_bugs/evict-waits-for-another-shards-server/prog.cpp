#include <unistd.h>
#include <atomic>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

// After "go", 40 threads each overwrite one flushed key and evict it. It says how many returned in
// 4 s.
int main() {
  auto heap = farheap::Heap::open("h", {.timeout = 20s});
  auto map = heap.root<farheap::HashMap<int, int>>("m");
  for (int key = 0; key < 40; ++key) map.put(key, 0);
  heap.flush();
  std::cout << "ready" << std::endl;
  while (!std::filesystem::exists("go")) std::this_thread::sleep_for(10ms);
  std::atomic<int> returned{0};
  for (int key = 0; key < 40; ++key) {
    std::thread([&, key] {
      map.put(key, 1);
      map.ref(key).evict();
      ++returned;
    }).detach();
    std::this_thread::sleep_for(20ms);
  }
  std::this_thread::sleep_for(4s);
  std::cout << returned << std::endl;
  _exit(0);
}
