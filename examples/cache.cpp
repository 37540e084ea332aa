// A Cache in front of a slow function.
// Prints: 100 requests rendered 5 reports, and the draft is gone
#include <chrono>
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

using namespace std::chrono_literals;

int main() {
  auto heap = farheap::Heap::open("reports");
  // The capacity counts local and remote entries together. Entries last ten minutes by default.
  auto reports = heap.root<farheap::Cache<std::uint64_t, std::string>>("reports", 64 << 20, 10min);
  reports.clear();

  int rendered = 0;
  farheap::TaskGroup requests;
  for (std::uint64_t request = 0; request < 100; ++request) {
    requests.spawn([&, id = request % 5] {
      reports.get_or_compute(id, [&] {
        ++rendered;
        farheap::sleep_for(5ms);  // Others who want this report wait for it.
        return "report " + std::to_string(id);
      });
    });
  }
  requests.wait();

  reports.put(99, "a draft", 1ms);
  farheap::sleep_for(5ms);
  std::cout << "100 requests rendered " << rendered << " reports, and the draft is "
            << reports.get(99).value_or("gone") << '\n';
  heap.close();
}
