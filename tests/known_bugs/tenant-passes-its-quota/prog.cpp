// Arguments: a heap's name, and a size. At the file "go" it puts values of that size until
// PoolFull.
#include <unistd.h>

#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>

int main(int, char** argv) {
  auto heap = farheap::Heap::open(argv[1], {.timeout = std::chrono::seconds(4)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  heap.flush();
  std::ofstream(std::string(argv[1]) + ".ready");
  while (access("go", F_OK) != 0) usleep(1000);
  int key = 0;
  try {
    for (;; ++key) map.put(key, std::string(std::stoul(argv[2]), 'x'));
  } catch (const farheap::PoolFull&) {
  }
  heap.close();
  std::cout << key << '\n';
}
