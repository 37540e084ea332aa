// prog crash: fills a cache, and dies.  prog store: stores a little more, and closes.
// prog clear: checks size(), clears the cache, and counts what can still be read.
// prog reuse: erases every key, and stores one.
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>

constexpr int kFirst = 30'000, kLater = 1'500;

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h");
  auto cache = heap.root<farheap::Cache<int, std::string>>("c", 1ULL << 30);
  const auto store = [&](int first, int end) {
    for (int key = first; key < end; ++key) cache.put(key, std::string(2000, 'x'));
  };
  const auto readable = [&] {
    std::size_t found = 0;
    for (int key = 0; key < kFirst + kLater; ++key) found += cache.contains(key);
    return found;
  };
  bool right = true;
  if (mode == "crash") {
    store(0, kFirst);
    raise(SIGKILL);
  } else if (mode == "store") {
    store(kFirst, kFirst + kLater);
  } else if (mode == "clear") {
    const std::size_t size = cache.size(), before = readable();
    cache.clear();
    const std::size_t after = readable();
    std::cout << "size() was " << size << " with " << before << " entries; after clear(), " << after
              << " can be read, and size() is " << cache.size() << std::endl;
    right = size == before && after == 0;
  } else {
    for (int key = 0; key < kFirst + kLater; ++key) cache.erase(key);
    std::cout << "with all erased, size() is " << cache.size() << std::endl;
    store(0, 1);
    cache.size();
  }
  heap.close();
  return right ? 0 : 1;
}
