// prog fill KIB: stores two entries of that size and some small ones, and crashes with a temporary.
// prog use KIB: replaces one of the two, and prints how many of three flushes fail.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>

int main(int, char** argv) {
  const std::size_t bytes = std::stoul(argv[2]) << 10;
  auto heap = farheap::Heap::open("web", {.timeout = std::chrono::seconds(2)});
  auto cache = heap.root<farheap::Cache<int, std::string>>("c", 2 * bytes + (1 << 20));
  if (std::string(argv[1]) == "fill") {
    cache.put(-1, std::string(bytes, 'x'));
    for (int key = 0; key < 100; ++key) cache.put(key, "old");
    cache.put(-2, std::string(bytes, 'x'));
    for (int key = 100; key < 200; ++key) cache.put(key, "old");
    heap.flush();
    cache.put(300, "x");
    static_cast<void>(cache.size());
    cache.erase(300);
    auto scratch = heap.temporary<farheap::HashMap<int, int>>();
    scratch.put(1, 1);
    scratch.ref(1).evict();
    usleep(300'000);
    _exit(0);
  }
  cache.put(-1, "small");
  int failures = 0;
  for (int i = 0; i < 3; ++i) {
    try {
      heap.flush();
    } catch (const farheap::Error& error) {
      ++failures;
      std::fprintf(stderr, "%s\n", error.what());
    }
  }
  std::printf("%d", failures);
  std::fflush(stdout);
  _exit(0);
}
