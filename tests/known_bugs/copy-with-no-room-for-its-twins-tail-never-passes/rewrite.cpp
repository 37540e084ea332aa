// rewrite HEAP COUNT: flushes so many values, overwrites them once the file `go` exists, and
// flushes again.
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <thread>

int main(int, char** argv) {
  auto heap = farheap::Heap::open(argv[1]);
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  const std::string value(10'000, '.');
  for (int key = 0; key < std::stoi(argv[2]); ++key) map.put(key, value);
  heap.flush();
  std::ofstream("loaded");
  while (!std::filesystem::exists("go")) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  for (int key = 0; key < std::stoi(argv[2]); ++key) map.put(key, value);
  heap.flush();
}
