#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  const farheap::Schema schema{{"id"}, {"country", farheap::ColumnType::kString}};
  auto frame = heap.root<farheap::DataFrame>("f", schema);
  std::ifstream stream(argv[2]);
  try {
    argv[1] == std::string("stream") ? read_csv(frame, stream) : read_csv(frame, argv[2]);
  } catch (const farheap::InvalidArgument&) {
    return std::cout << "refused\n", 0;
  }
  const farheap::Column countries = frame.to_batch()["country"];
  const std::size_t last = countries.size() - 1;
  std::cout << (countries.is_null(last) ? "null" : countries.text(last)) << "\n";
}
