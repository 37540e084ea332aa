// prog look | blind: clears a saved map, evicts one key and crashes. "look" reads the key first.
// prog read: exits with 1 if that key exists.
#include <farheap/farheap.hpp>

#include <csignal>
#include <string>

using namespace farheap;

int main(int, char** argv) {
  const std::string mode = argv[1];
  Heap heap = Heap::open("h");
  auto map = heap.root<HashMap<int, int>>("map");
  if (mode == "read") return map.contains(1);
  map.put(1, 42);
  map.ref(1).evict();
  heap.flush();
  map.clear();
  if (mode == "look" && map.contains(1)) return 2;
  map.ref(1).evict();
  std::raise(SIGKILL);
}
