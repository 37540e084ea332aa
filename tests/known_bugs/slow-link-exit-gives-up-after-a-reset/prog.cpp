// Once the file "go" exists, it puts a value of 6 MB and returns from main.
#include <unistd.h>

#include <chrono>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>

int main() {
  auto heap = farheap::Heap::open("heap", {.timeout = std::chrono::seconds(2)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  heap.flush();
  std::ofstream("ready").put('\n');
  while (access("go", F_OK) != 0) usleep(10'000);
  map.put(1, std::string(6'000'000, 'x'));
}
