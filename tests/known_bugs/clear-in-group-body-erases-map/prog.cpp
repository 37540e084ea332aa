// A body tries to replace a map's contents, and then throws. Nothing may change.
#include <cstdio>
#include <farheap/farheap.hpp>
#include <stdexcept>
int main(int, char** argv) {
  const long entries = argv[1][0] == '1' ? 5000 : 1000;
  auto heap = farheap::Heap::open("h");
  auto prices = heap.root<farheap::HashMap<long, long>>("prices");
  for (long k = 0; k < entries; ++k) prices.put(k, k);
  heap.flush();
  const char* ending = "returned";
  try {
    heap.atomically([&](farheap::Group& group) {
      prices.clear();
      group.put(prices, 1, 100);
      throw std::runtime_error("the new price list is bad");
    });
  } catch (const farheap::UsageError&) {
    ending = "was refused with UsageError";
  } catch (const std::runtime_error&) {
    ending = "was not refused, and threw";
  }
  heap.close();
  heap = farheap::Heap::open("h");
  const long left = heap.root<farheap::HashMap<long, long>>("prices").size();
  std::printf("the body %s; %ld of %ld flushed entries are left\n", ending, left, entries);
  return left == entries ? 0 : 3;
}
