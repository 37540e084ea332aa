#include <farheap/farheap.hpp>
#include <iostream>

int main() {
  auto heap = farheap::Heap::open("h");
  auto frame = heap.root<farheap::DataFrame>("f");
  try {
    read_csv(frame, std::cin, {.timestamp_formats = {{"at", "%d/%m/%Y %H:%M:%S.%f"}}});
    write_csv(frame, std::cout, {.header = false});
  } catch (const farheap::InvalidArgument&) {
    std::cout << "refused\n";
  }
}
