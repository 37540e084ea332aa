#include <farheap/farheap.hpp>
#include <iostream>
using namespace farheap;

int main(int, char** argv) {
  auto heap = Heap::open("h");
  const Schema schema =
      std::string(argv[1]) == "typed" ? Schema{{"x", ColumnType::kInt64}} : Schema{};
  auto trips = heap.root<DataFrame>("trips", schema);
  try {
    std::cout << trips.with_column("id", row_number()).head(5).size() << " rows\n";
  } catch (const Error& error) {
    std::cout << error.what() << "\n";
  }
}
