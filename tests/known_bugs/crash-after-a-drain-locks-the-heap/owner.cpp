// owner serve | open. serve flushes a write and waits to be killed. open reads it back.
#include <unistd.h>
#include <cstdio>
#include <farheap/farheap.hpp>
int main(int, char** argv) try {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, int>>("map");
  if (argv[1] == std::string("open")) return puts(map.get(1) == 2 ? "opened" : "wrong"), 0;
  for (int k = 0; k < 1000; ++k) map.put(k, k + 1);
  heap.flush();
  puts("flushed"), fflush(stdout);
  for (;;) pause();
} catch (const farheap::HeapInUse& e) {
  return printf("HeapInUse: %s\n", e.what()), 1;
} catch (const std::exception& e) {
  return printf("%s\n", e.what()), 2;
}
