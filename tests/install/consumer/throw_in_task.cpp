// A task that unwinds its stack and then uses it again, which AddressSanitizer must accept.
#include <array>
#include <cstdio>
#include <cstdlib>
#include <farheap/farheap.hpp>
#include <stdexcept>
#include <string>

namespace {

// NOLINTNEXTLINE(misc-no-recursion): to leave many frames.
[[gnu::noinline]] int parse(int depth) {
  std::array<char, 40> field{};
  std::snprintf(field.data(), field.size(), "field %d", depth);
  if (depth == 0) throw std::invalid_argument(field.data());
  return parse(depth - 1) + field[0];
}

}  // namespace

int main() {
  auto heap = farheap::Heap::open("sanitized");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  farheap::TaskGroup tasks;
  tasks.spawn([&] {
    try {
      parse(8);
    } catch (const std::invalid_argument&) {
      map.put(1, "refused");
    }
    map.ref(1).evict();
    if (map.get(1) != "refused") std::abort();
  });
  tasks.wait();
}
