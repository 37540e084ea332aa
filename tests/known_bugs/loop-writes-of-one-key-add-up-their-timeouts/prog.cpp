// Usage: prog same|different
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <farheap/loop.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h", {.timeout = 2s});
  auto map = heap.root<farheap::HashMap<int, int>>("map");
  for (int key = 0; key < 10; ++key) {
    map.put(key, key);
    map.ref(key).evict();
  }
  std::ofstream{"opened"};
  while (!std::filesystem::exists("paused")) std::this_thread::sleep_for(10ms);

  farheap::Loop loop;
  std::vector<farheap::Operation<bool>> inserts;
  const auto start = Clock::now();
  for (int i = 0; i < 10; ++i)
    inserts.push_back(loop.insert(map, std::string(argv[1]) == "same" ? 0 : i, 1));
  while (loop.in_progress() != 0) {
    if (!loop.poll()) std::this_thread::sleep_for(1ms);
  }
  const auto took = Clock::now() - start;
  std::cout << "with a timeout of 2000 ms, the last insert ended after " << took / 1ms << " ms"
            << std::endl;
  _exit(took < 6s ? 0 : 10);
}
