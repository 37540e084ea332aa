#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto frame = heap.root<farheap::DataFrame>("f", farheap::Schema{{argv[1]}});
  frame.append_row({std::int64_t{7}});
  write_csv(frame, "f.csv");
  try {
    std::cout << read_csv(frame, "f.csv").rows << "\n";
  } catch (const farheap::InvalidArgument& error) {
    std::cout << error.what() << "\n";
  }
}
