// Usage: prog fill|pipeline|guard MIB COUNT THREADS. Adds one to every number of some large values,
// in place.
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using Table = std::vector<std::uint64_t>;
using Tables = farheap::HashMap<int, Table>;
struct Count {
  using Note = std::uint64_t;
  void update(int, std::span<std::uint64_t> table, Note&) const noexcept {
    for (std::uint64_t& number : table) ++number;
  }
};
using Counts = farheap::Pipeline<int, Table, Count>;

int main(int, char** argv) try {
  const std::string mode = argv[1];
  const int mib = std::stoi(argv[2]), count = std::stoi(argv[3]), threads = std::stoi(argv[4]);
  auto heap = farheap::Heap::open("h");
  auto tables = heap.root<Tables>("tables");
  if (mode == "fill") {
    const Table zeros((std::size_t(mib) << 20) / 8);
    for (int key = 0; key < count; ++key) tables.put(key, zeros);
    heap.close();
    return 0;
  }
  for (int key = 0; key < count; ++key) tables.contains(count - 1 - key);  // The budget fills.
  const auto work = [&](int first) {
    Counts pipeline(tables);
    for (int round = 0; round < 2; ++round) {
      for (int key = first; key < count; key += threads) {
        if (mode == "guard") {
          auto table = tables.find_for_write(key);
          for (std::uint64_t& number : *table) ++number;
          continue;
        }
        const Counts::Visit visits[] = {{.key = key, .writes = true}};
        pipeline.start(visits, [](auto, const std::exception_ptr& error) {
          if (error) std::rethrow_exception(error);
        });
        pipeline.wait();
      }
    }
  };
  {
    std::vector<std::jthread> all;
    for (int i = 0; i < threads; ++i) all.emplace_back(work, i);
  }
  std::cout << "every update was made, on a budget of " << (heap.stats().budget_bytes >> 20)
            << " MiB\n";
  heap.close();
} catch (const farheap::Error& error) {
  std::cout << error.what() << '\n';
  return 3;
}
