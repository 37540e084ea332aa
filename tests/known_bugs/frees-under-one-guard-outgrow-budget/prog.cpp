// prog guarded|plain: erases many entries that own objects, and prints how many MiB that added.
#include <unistd.h>

#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
#include <string>

long resident_mib() {
  long all_pages = 0;
  long resident_pages = 0;
  std::ifstream("/proc/self/statm") >> all_pages >> resident_pages;
  return resident_pages * getpagesize() >> 20;
}

int main(int, char** argv) {
  constexpr int kEntries = 1'000'000;
  auto heap = farheap::Heap::open("heap");
  auto other = heap.root<farheap::HashMap<int, int>>("other");
  auto owners = heap.root<farheap::HashMap<int, farheap::UniqueField<int>>>("owners");
  for (int key = 0; key < kEntries; ++key) owners.put(key, farheap::make_unique<int>(heap, key));
  heap.flush();
  const long before = resident_mib();
  auto guard = other.find_for_write(1);
  if (std::string(argv[1]) == "plain") guard.reset();
  for (int key = 0; key < kEntries; ++key) owners.erase(key);
  std::cout << resident_mib() - before << std::endl;
  _exit(0);
}
