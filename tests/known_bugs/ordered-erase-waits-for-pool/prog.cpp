// Erases four keys in five from a map that is wholly resident, so that no leaf is ever emptied.
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <fstream>
int main() {
  using Clock = std::chrono::steady_clock;
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(5)});
  auto map = heap.root<farheap::OrderedMap<long, long>>("m");
  constexpr long kKeys = 300000;
  for (long k = 0; k < kKeys; ++k) map.put(k, k);
  heap.flush();
  std::ofstream("filled").put('\n');
  while (access("go", F_OK) != 0) usleep(10000);
  int slow = 0;
  for (long k = 0; k < kKeys; ++k) {
    if (k % 5 == 0) continue;
    const bool is_local = map.is_local(k);
    const auto start = Clock::now();
    map.erase(k);
    const double seconds = std::chrono::duration<double>(Clock::now() - start).count();
    if (!is_local || seconds < 2 || ++slow < 2) continue;
    std::printf(
        "erase(%ld) in a local leaf that it did not empty took %.1f s, as did one before it\n", k,
        seconds);
    std::fflush(stdout);
    _exit(3);
  }
  std::printf("no erasure waited\n");
  std::fflush(stdout);
  _exit(0);
}
