// Counts its own runs in a far heap, so each build of it shows that it saw the one before.
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

// More than a module could have, were the library to need static thread-local storage.
thread_local char scratch[1 << 16];

extern "C" void count_visit() {
  auto heap = farheap::Heap::open("install-check");
  auto visits = heap.root<farheap::HashMap<std::string, int>>("visits");
  visits.update("runs", [](int& count) { ++count; });
  std::cout << visits.get("runs").value_or(0) << '\n';
  heap.close();
}

int main() { count_visit(); }
