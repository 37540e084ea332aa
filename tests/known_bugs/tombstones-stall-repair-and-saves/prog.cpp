// Keeps a sliding window of 25,000 entries (27 MiB), so the live data never grows. It moves the
// window until the file "stop" exists, and flushes once "end" does.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <iostream>
using namespace farheap;
int main() {
  auto heap = Heap::open("h", {.timeout = std::chrono::seconds(5)});
  auto map = heap.root<HashMap<std::string, std::string>>("m");
  const auto key = [](long i) { return std::to_string(i) + std::string(200, 'k'); };
  const std::string value(800, 'v');
  const long live = 25000;
  long next = 0, oldest = 0, full = 0, late = 0;
  for (; next < live; ++next) map.put(key(next), value);
  heap.flush();
  std::cout << "ready" << std::endl;
  while (!std::filesystem::exists("stop")) try {
      for (int i = 0; i < 1000; ++i) {
        if (next - oldest == live) map.discard(key(oldest)), ++oldest;
        map.put(key(next), value), ++next;
      }
      heap.flush();
    } catch (const PoolFull&) {
      ++full;
      usleep(100000);
    } catch (const Unavailable&) {
      ++late;
    }
  std::cout << "PoolFull=" << full << " Unavailable=" << late << std::endl;
  while (!std::filesystem::exists("end")) usleep(10000);
  try {
    heap.flush();
    std::cout << "flushed" << std::endl;
  } catch (const Unavailable&) {
    std::cout << "the flush timed out" << std::endl;
  }
  _exit(0);
}
