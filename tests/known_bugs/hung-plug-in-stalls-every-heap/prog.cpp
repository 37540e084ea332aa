#include <unistd.h>

#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) {
  using namespace std::chrono;
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open(mode);
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  for (int i = 0; i < 2000; ++i) map.put(i, i % 100 == 7 ? "bad" : "1");
  heap.flush();
  if (mode != "bystander") {
    // Most requests meet no bad value, and the call sends more at once after each of those.
    for (int attempt = 0; attempt < 3; ++attempt) try {
        farheap::call_agent(map.space(), {"count", mode}, [](std::string_view) {});
      } catch (const farheap::Error& error) {
        std::cerr << error.what() << "\n";
      }
    return 0;
  }
  steady_clock::duration longest{};
  int key = 0;
  for (const auto end = steady_clock::now() + 15s; steady_clock::now() < end;
       key = (key + 1) % 2000) {
    map.space().evict({reinterpret_cast<const char*>(&key), sizeof key});
    const auto start = steady_clock::now();
    try {
      map.get(key);
    } catch (const farheap::Unavailable&) {
    }
    longest = std::max(longest, steady_clock::now() - start);
    if (longest > 5s) break;
    usleep(1000);
  }
  std::cout << duration_cast<milliseconds>(longest).count() << std::endl;
  _exit(0);
}
