// Usage: format_4 write|read
// Clearing a tree of several leaves makes a heap format 4, which no workload of farheap-chaos does.
#include <cstdint>
#include <string_view>

#include "farheap/heap.hpp"
#include "farheap/ordered_map.hpp"

int main(int /*count*/, char** arguments) {
  constexpr std::uint64_t kKeys = 20'000;
  farheap::Heap heap = farheap::Heap::open("format-4");
  auto tree = heap.root<farheap::OrderedMap<std::uint64_t, std::uint64_t>>("tree");
  if (std::string_view(arguments[1]) == "write") {
    for (std::uint64_t key = 0; key < kKeys; ++key) tree.put(key, 0);
    heap.flush();
    tree.clear();
    for (std::uint64_t key = 1; key < kKeys; key += 2) tree.put(key, key);
  }
  bool is_whole = tree.size() == kKeys / 2;
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    is_whole = is_whole && (key % 2 == 0 ? !tree.contains(key) : tree.get(key) == key);
  }
  heap.close();
  return is_whole ? 0 : 1;
}
