#include <algorithm>
#include <farheap/farheap.hpp>
#include <iostream>
#include <ranges>

int main() {
  using Row = std::vector<int>;
  auto heap = farheap::Heap::open("h");
  auto cents = heap.root<farheap::HashMap<int, long>>("cents");
  auto rows = heap.root<farheap::OrderedMap<int, Row>>("rows");
  cents.put(1, 100);
  rows.put(1, Row{3, 1, 2});
#if FORM == 0
  cents[1] += 50;
  return cents.at(1) == 150 ? 0 : 10;
#elif FORM == 1
  for (auto&& balance : cents | std::views::values) balance += 50;
  return cents.at(1) == 150 ? 0 : 10;
#elif FORM == 2
  for (auto&& row : rows | std::views::values) std::ranges::sort(row);
  return rows.get(1) == Row{1, 2, 3} ? 0 : 10;
#elif FORM == 3
  for (int& cell : rows | std::views::values | std::views::join) cell *= 2;
  return rows.get(1) == Row{6, 2, 4} ? 0 : 10;
#elif FORM == 4
  auto& row = *rows.get(1);
  std::cout << row[0] << std::endl;
  return row[0] == 3 ? 0 : 10;
#endif
}
