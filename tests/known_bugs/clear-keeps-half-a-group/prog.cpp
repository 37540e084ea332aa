// Each group adds one to 100 entries of a map, while another thread clears the map.
// In any serial order, those entries are all equal afterwards.
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
int main(int, char** argv) {
  const bool overlaps = argv[1][0] == '1';
  auto heap = farheap::Heap::open("h");
  auto counts = heap.root<farheap::HashMap<long, long>>("counts");
  int bad = 0, rounds = 0;
  long example[2] = {};
  for (; rounds < 100; ++rounds) {
    counts.clear();
    for (long k = 0; k < 10000; ++k) counts.put(k, 0);  // Enough for clear() to take one step.
    heap.flush();
    std::atomic<bool> stop{false};
    std::atomic<int> groups{0};
    std::thread adder([&] {
      for (; !stop; ++groups) {
        heap.atomically([&](farheap::Group& group) {
          for (long k = 0; k < 100; ++k) group.update(counts, k, [](long& count) { ++count; });
        });
      }
    });
    while (groups < 20) {
    }
    std::this_thread::sleep_for(std::chrono::microseconds(rounds));
    if (!overlaps) stop = true, adder.join();
    counts.clear();
    if (overlaps) stop = true, adder.join();
    const long first = counts.get(0).value_or(0), last = counts.get(99).value_or(0);
    if (first != last) ++bad, example[0] = first, example[1] = last;
  }
  std::printf("%d of %d clear() calls left a part of a group (first entry %ld, last %ld)\n", bad,
              rounds, example[0], example[1]);
  return bad ? 3 : 0;
}
