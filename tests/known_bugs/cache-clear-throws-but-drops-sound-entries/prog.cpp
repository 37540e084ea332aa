#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>

constexpr int kKeys = 1000;

int count_readable(const farheap::Cache<int, int>& cache) {
  int readable = 0;
  for (int key = 0; key < kKeys; ++key) {
    try {
      readable += cache.contains(key);
    } catch (const farheap::DataLost&) {
    }
  }
  return readable;
}

int main(int, char** argv) {
  auto heap = farheap::Heap::open("web");
  auto cache = heap.root<farheap::Cache<int, int>>("pages", 1 << 20);
  if (std::string(argv[1]) == "fill") {
    for (int key = 0; key < kKeys; ++key) cache.put(key, key);
    heap.close();
    return 0;
  }
  const int before = count_readable(cache);
  bool threw = false;
  try {
    cache.clear();
  } catch (const farheap::DataLost&) {
    threw = true;
  }
  const int after = count_readable(cache);
  std::printf("clear %s, and left %d of %d sound entries\n", threw ? "threw" : "returned", after,
              before);
  return after == (threw ? before : 0) ? 0 : 10;
}
