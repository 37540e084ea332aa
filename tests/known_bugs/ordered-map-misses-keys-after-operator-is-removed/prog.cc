#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>
#include <string>
#include <thread>
using namespace farheap;
using namespace std::chrono_literals;

FARHEAP_ENUM(Priority, int, kLow, kNormal, kHigh, kUrgent);
#if BUILD == 1
bool operator<(Priority a, Priority b) { return static_cast<int>(a) > static_cast<int>(b); }
#elif BUILD == 3
bool operator<(Priority a, Priority b) { return static_cast<int>(a) < static_cast<int>(b); }
#endif

int main() try {
  auto heap = Heap::open("h");
  auto limits = heap.root<OrderedMap<Priority, int>>("limits");
  int found = 0;
  for (int i = 0; i < 4; ++i) {
    if (BUILD == 1) limits.put(static_cast<Priority>(i), i);
    found += limits.contains(static_cast<Priority>(i));
  }
  std::cout << "root() succeeded, and " << found << " of 4 stored keys were found\n";
  return found == 4 ? 0 : 10;
} catch (const TypeMismatch&) {
  std::cout << "root() threw TypeMismatch\n";
  return BUILD == 1;
}
