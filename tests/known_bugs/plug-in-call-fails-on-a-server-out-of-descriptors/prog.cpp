// Stores 100 keys, and at the file "go" has the servers count them with a plug-in.
#include <unistd.h>

#include <cstdio>
#include <farheap/farheap.hpp>
#include <farheap/remote.hpp>
#include <fstream>
#include <string>

int main() {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, int>>("map");
  for (int key = 0; key < 100; ++key) map.put(key, key);
  heap.flush();
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);
  int total = 0;
  try {
    farheap::call_agent(map.space(), {"count", ""},
                        [&](std::string_view part) { total += std::stoi(std::string(part)); });
    std::printf("%d\n", total);
  } catch (const farheap::Error& error) {
    std::puts(error.what());
  }
}
