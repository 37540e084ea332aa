#include <farheap/csv.hpp>
#include <farheap/farheap.hpp>
#include <iostream>
using namespace farheap;

int main(int, char** argv) {
  auto heap = Heap::open("h");
  auto sales = heap.root<DataFrame>(
      "sales", Schema{{"id", ColumnType::kInt64}, {"region", ColumnType::kString}});
  sales.append_row({1, "NA"});
  sales.append_row({2, argv[1]});
  write_csv(sales, "sales.csv");

  auto again = heap.temporary<DataFrame>();
  read_csv(again, "sales.csv");
  const Column regions = again.to_batch().columns.at(1);
  std::cout << (regions.is_null(1) ? "null" : "\"" + std::string(regions.text(1)) + "\"") << "\n";
}
