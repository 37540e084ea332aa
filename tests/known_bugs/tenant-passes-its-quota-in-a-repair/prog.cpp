// Adds entries until the file "stop" exists. At each PoolFull it makes the file "full", and tries
// again.
#include <unistd.h>

#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>

int main() {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  for (int key = 0; !std::filesystem::exists("stop");) {
    try {
      map.put(key, std::string(1000, 'x'));
      ++key;
    } catch (const farheap::PoolFull&) {
      heap.flush();
      std::ofstream("full") << '\n';
      usleep(20000);
    }
  }
  heap.close();
}
