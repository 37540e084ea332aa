#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto frame = heap.root<farheap::DataFrame>("f");
  farheap::read_csv(frame, argv[1]);
  const farheap::Column kg = frame.to_batch()["kg"];
  if (kg.type == farheap::ColumnType::kString) return std::cout << "text\n", 0;
  std::cout << kg.floats.at(0) << " " << kg.floats.at(1) << "\n";
}
