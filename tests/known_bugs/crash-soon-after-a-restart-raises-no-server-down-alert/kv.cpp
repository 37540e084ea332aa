// kv write HEAP KEYS TAG [PUBLIC_NAME]   stores keys 0..KEYS-1 with that tag, and closes or
// publishes kv read HEAP KEYS                      counts the keys by their tags, as a plain open
// finds them kv published NAME KEYS                 the same for the current version
#include <farheap/farheap.hpp>
#include <iostream>
#include <map>
#include <string>

using Map = farheap::HashMap<int, std::string>;

static void count(farheap::Heap& heap, int keys) {
  auto map = heap.root<Map>("m");
  std::map<std::string, int> seen;
  for (int key = 0; key < keys; ++key) {
    try {
      const auto value = map.get(key);
      ++seen[value ? value->substr(0, value->find(' ')) : "absent"];
    } catch (const farheap::DataLost&) {
      ++seen["lost"];
    }
  }
  for (const auto& [tag, n] : seen) std::cout << tag << '=' << n << ' ';
  std::cout << std::endl;
}

int main(int argc, char** argv) try {
  const std::string verb = argv[1];
  const int keys = std::stoi(argv[3]);
  const farheap::HeapOptions options{.timeout = std::chrono::seconds(8)};
  if (verb == "published") {
    auto heap = farheap::Heap::open_published(argv[2], options);
    std::cout << "version " << heap.version() << ": ";
    count(heap, keys);
    return 0;
  }
  auto heap = farheap::Heap::open(argv[2], options);
  if (verb == "read") {
    count(heap, keys);
  } else {
    auto map = heap.root<Map>("m");
    for (int key = 0; key < keys; ++key) map.put(key, argv[4] + std::string(100, ' '));
    if (argc > 5) return heap.publish(argv[5]), 0;
  }
  heap.close();
} catch (const farheap::Error& error) {
  std::cout << "error: " << error.what() << std::endl;
  return 3;
}
