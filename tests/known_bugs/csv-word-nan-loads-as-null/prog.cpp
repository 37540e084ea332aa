#include <farheap/csv.hpp>
#include <farheap/farheap.hpp>
#include <iostream>
using namespace farheap;

int main() {
  auto heap = Heap::open("h");
  auto rain = heap.root<DataFrame>("rain");
  read_csv(rain, "rain.csv", {.null_words = {}});
  const Column province = rain.to_batch()["province"];
  std::cout << type_name(province.type) << " " << (province.is_null(0) ? "null" : province.text(0))
            << "\n";
}
