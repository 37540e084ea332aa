// prog group | overwrite | read
#include <farheap/farheap.hpp>

#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>
#include <vector>

using namespace farheap;
using Map = HashMap<int, int>;
constexpr int kHeaps = 48, kKeys = 8, kNewest = 3;

void write_group(Heap& heap, Map map, int value) {
  heap.atomically([&](Group& group) {
    for (int key = 0; key < kKeys; ++key) group.put(map, key, value);
  });
}

// Leaves a group on its way in every heap, unless the file "quiet" exists.
void start_groups() {
  std::vector<Heap> heaps;
  for (int i = 0; i < kHeaps; ++i) {
    Heap& heap = heaps.emplace_back(Heap::open("h" + std::to_string(i)));
    write_group(heap, heap.root<Map>("map"), 1);
    heap.flush();
  }
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);
  if (access("quiet", F_OK) != 0) {
    for (Heap& heap : heaps) write_group(heap, heap.root<Map>("map"), 2);
  }
  std::ofstream("written");
  pause();
}

// Prints each heap and key that a flush has confirmed. It writes only to sound shards.
void overwrite() {
  for (int i = 0; i < kHeaps; ++i) try {
      Heap heap = Heap::open("h" + std::to_string(i));
      Map map = heap.root<Map>("map");
      for (int key = 0; key < kKeys; ++key) try {
          map.get(key);
          map.put(key, kNewest);
          heap.flush();
          std::printf("%d %d\n", i, key);
        } catch (const DataLost&) {
        }
    } catch (const DataLost&) {
    }
  std::fflush(stdout);
  _exit(0);  // Not 74, for what the opens themselves wrote to lost shards.
}

void read() {
  int flushed = 0, undone = 0;
  for (int i = 0, key = 0; std::scanf("%d %d", &i, &key) == 2; ++flushed) {
    Heap heap = Heap::open("h" + std::to_string(i));
    undone += heap.root<Map>("map").get(key) != kNewest;
  }
  std::printf("%d %d\n", flushed, undone);
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  mode == "group" ? start_groups() : mode == "overwrite" ? overwrite() : read();
}
