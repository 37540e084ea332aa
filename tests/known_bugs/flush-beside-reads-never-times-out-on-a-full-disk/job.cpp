// job READS: saves large values, and waits for a line. It then changes a key, and flushes with a
// timeout of 3 s. If READS is 1, another thread reads the values meanwhile.
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h", {.timeout = 3s});
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  for (int key = 0; key < 300; ++key) map.put(key, std::string(100'000, 'v'));
  heap.flush();
  std::thread([&, reads = argv[1][0] == '1'] {
    for (int key = 0; reads; ++key, std::this_thread::sleep_for(2ms))
      (void)map.get(1 + (key % 299));
  }).detach();
  std::cout << "ready" << std::endl;
  std::cin.get();
  map.update(0, [](std::string& value) { value = "short"; });
  try {
    heap.flush();
    std::cout << "saved" << std::endl;
  } catch (const farheap::Unavailable&) {
    std::cout << "Unavailable" << std::endl;
  }
  std::_Exit(0);
}
