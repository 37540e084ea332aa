// A group's body loops over a small HashMap, which docs/groups.md allows.
#include <cstdio>
#include <farheap/farheap.hpp>
int main(int, char** argv) {
  const bool evicts = argv[1][0] == '1';
  auto heap = farheap::Heap::open("h");
  auto rates = heap.root<farheap::HashMap<long, long>>("rates");
  auto total = heap.root<long>("total");
  for (long k = 0; k < 10; ++k) rates.put(k, 1);
  if (evicts) rates.ref(3).evict();  // As memory pressure or a restart does.
  rates.put(0, 1);
  try {
    heap.atomically([&](farheap::Group& group) {
      long sum = 0;
      for (const auto& [key, rate] : rates) sum += rate;
      group.store(total, sum);
    });
  } catch (const farheap::UsageError& error) {
    std::printf("the loop threw UsageError: %s\n", error.what());
    return 3;
  }
  std::printf("the sum is %ld\n", *total.read());
}
