// One group adds 10,000 rows to a table, and their numbers to one entry of a secondary index.
#include <cstdio>
#include <farheap/farheap.hpp>
#include <vector>
int main(int, char** argv) {
  const bool one_by_one = argv[1][0] == '1';
  auto heap = farheap::Heap::open("h");
  auto rows = heap.root<farheap::HashMap<long, long>>("rows");
  auto by_day = heap.root<farheap::HashMap<long, std::vector<long>>>("by-day");
  heap.atomically([&](farheap::Group& group) {
    std::vector<long> all;
    for (long id = 0; id < 10000; ++id) {
      group.put(rows, id, id);
      all.push_back(id);
      if (one_by_one) group.update(by_day, 1, [&](std::vector<long>& ids) { ids.push_back(id); });
    }
    if (!one_by_one) group.put(by_day, 1, all);
  });
  heap.flush();
  std::printf("the index has %zu rows\n", by_day.get(1)->size());
}
