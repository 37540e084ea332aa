// An OrderedMap serves as a queue of messages. It fills the pool, and groups then drain it.
#include <cstdio>
#include <farheap/farheap.hpp>
#include <random>
int main(int, char** argv) {
  const bool in_groups = argv[1][0] == '1';
  auto heap = farheap::Heap::open("h");
  auto queue = heap.root<farheap::OrderedMap<long, std::string>>("queue");
  auto done = heap.root<long>("done");
  std::mt19937 random(1);
  long next = 0;
  const auto fill = [&] {
    for (int refusals = 0; refusals < 20;) {
      try {
        queue.put(next, std::string(1000 + random() % 20000, 'x'));
        ++next;
      } catch (const farheap::PoolFull&) {
        ++refusals;
      }
    }
  };
  fill();
  heap.flush();
  long taken = 0;
  for (int refusals = 0; taken < 200;) {
    try {
      if (in_groups) {
        heap.atomically([&](farheap::Group& group) {
          group.erase(queue, taken);
          ++group.write(done);
        });
      } else {
        queue.erase(taken);
      }
      ++taken, refusals = 0;
    } catch (const farheap::PoolFull& error) {
      heap.flush();
      if (++refusals < 10) continue;
      std::printf("erasing entry %ld of %ld threw PoolFull 10 times running: %s\n", taken, next,
                  error.what());
      return 3;
    }
  }
  std::printf("erased %ld of %ld entries in a full pool\n", taken, next);
}
