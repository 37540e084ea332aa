// Makes COUNT small temporaries, drops them together, and then writes and flushes one key of a
// root.
#include <unistd.h>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <vector>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Map = farheap::HashMap<int, int>;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto results = heap.root<Map>("results");
  {
    std::vector<Map> maps;
    for (int i = 0; i < std::stoi(argv[1]); ++i) maps.emplace_back(heap.temporary<Map>()).put(1, i);
    heap.flush();
    std::cout << "made" << std::endl;
  }
  const auto start = Clock::now();
  try {
    results.put(1, 1);
    heap.flush();
    std::cout << (Clock::now() - start) / 1ms << " ms for a flush of one key" << std::endl;
  } catch (const farheap::Error& error) {
    std::cout << (Clock::now() - start) / 1ms << " ms, then flush() threw: " << error.what()
              << std::endl;
  }
  _exit(0);
}
