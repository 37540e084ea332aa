#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>
#include <string>
#include <thread>
using namespace farheap;
using namespace std::chrono_literals;

struct Page {
  char bytes[BYTES];
  unsigned level : WIDTH;
};

int main() try {
  auto heap = Heap::open("h");
  const auto page = heap.root<Page>("page");
#if WIDTH == 12
  page.update([](Page& stored) { stored.level = 1000; });
#endif
  const unsigned level = page.load().level;
  std::cout << "root() succeeded, and 1000 read as " << level << "\n";
  return level == 1000 ? 0 : 10;
} catch (const TypeMismatch&) {
  std::cout << "root() threw TypeMismatch\n";
  return WIDTH == 12;
}
