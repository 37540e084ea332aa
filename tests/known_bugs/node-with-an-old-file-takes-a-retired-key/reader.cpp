// Stores more than its budget. Once the file "go" exists, it says how many of 16 remote values it
// can still fetch.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
int main() {
  auto heap = farheap::Heap::open("orders", {.timeout = std::chrono::seconds(2)});
  auto map = heap.root<farheap::HashMap<long, std::string>>("m");
  for (long key = 0; key < 40'000; ++key) map.put(key, std::string(1000, 'x'));
  heap.flush();
  std::vector<long> remote;
  for (long key = 0; remote.size() < 16; ++key)
    if (!map.ref(key).is_local()) remote.push_back(key);
  std::ofstream("ready") << "\n";
  while (!std::filesystem::exists("go")) usleep(10'000);
  int fetched = 0;
  for (const long key : remote) try {
      fetched += map.get(key).has_value();
    } catch (const farheap::Error&) {
    }
  std::cout << fetched << std::endl;
  _exit(0);
}
