// A reference table that is rebuilt while a service reads it. The two would be separate programs.
// Prints: version 1 has 100, and version 2 has 200
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <memory>
#include <utility>

namespace {

using Rates = farheap::HashMap<std::uint64_t, std::uint64_t>;

// Run this each hour. A run that dies leaves the draft, and readers never see that.
void rebuild(std::uint64_t hour) {
  auto draft = farheap::Heap::open("rates, draft");
  auto rates = draft.root<Rates>("rates");
  rates.clear();
  for (std::uint64_t product = 0; product < 10'000; ++product) rates.put(product, product * hour);
  draft.publish("rates");
}

// A request holds one of these, and so sees one version. The last holder closes it.
struct Table {
  explicit Table(farheap::Heap opened) : heap(std::move(opened)) {}

  farheap::Heap heap;
  const Rates rates = heap.root<Rates>("rates");
};

// Call this every minute or so.
std::shared_ptr<const Table> refreshed(std::shared_ptr<const Table> table) {
  auto newer = table->heap.open_newer();
  if (!newer) return table;
  auto next = std::make_shared<const Table>(std::move(*newer));
  for (std::uint64_t popular = 0; popular < 200; ++popular) next->rates.get(popular);  // Warms it.
  return next;
}

}  // namespace

int main() {
  rebuild(1);
  auto table = std::make_shared<const Table>(farheap::Heap::open_published("rates"));
  const auto of_a_slow_request = table;

  rebuild(2);
  table = refreshed(table);

  std::cout << "version " << of_a_slow_request->heap.version() << " has "
            << of_a_slow_request->rates.get(100).value_or(0) << ", and version "
            << table->heap.version() << " has " << table->rates.get(100).value_or(0) << '\n';
}
