#include <algorithm>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>

int main(int, char** argv) try {
  auto heap = farheap::Heap::open(argv[1]);
  auto users = heap.root<farheap::HashMap<int, int>>("users");
  auto stats = heap.root<farheap::HashMap<std::string, std::uint64_t>>("stats");
  users.put(1, 1);
  stats.update("most users", [&](std::uint64_t& most) { most = std::max(most, users.size()); });
  std::puts("it worked");
} catch (const farheap::UsageError& error) {
  std::puts(error.what());
  return 10;
}
