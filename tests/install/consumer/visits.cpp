// Counts its own runs in a far heap, so each build of it shows that it saw the one before.
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

int main() {
  auto heap = farheap::Heap::open("install-check");
  auto visits = heap.root<farheap::HashMap<std::string, int>>("visits");
  visits.update("runs", [](int& count) { ++count; });
  std::cout << visits.get("runs").value_or(0) << '\n';
  heap.close();
}
