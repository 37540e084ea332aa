#include <farheap/csv.hpp>
#include <farheap/farheap.hpp>
#include <iostream>
using namespace farheap;

int main(int, char** argv) {
  auto heap = Heap::open("h");
  auto people = heap.root<DataFrame>(
      "people", Schema{{argv[1], ColumnType::kString}, {"City", ColumnType::kString}});
  people.append_row({"Doe, Jane", "Oslo"});
  people.append_row({Cell{}, Cell{}});
  people.append_row({"Roe, John", "Lima"});
  write_csv(people, "people.csv");

  auto again = heap.temporary<DataFrame>();
  read_csv(again, "people.csv");
  const Column names = again.to_batch().columns.at(0);
  std::cout << (names.is_null(1) ? "null" : "the text \"" + std::string(names.text(1)) + "\"")
            << "\n";
}
