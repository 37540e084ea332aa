#include <array>
#include <cstring>
#include <farheap/farheap.hpp>
#include <thread>

using namespace std::chrono_literals;

int main(int, char** argv) {
  const std::size_t used_bytes = std::stoul(argv[1]);
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, int>>("m");
  std::this_thread::sleep_for(200ms);
  farheap::TaskGroup tasks;
  try {
    for (int key = 0; key < 4000; ++key) {
      tasks.spawn([&, key] {
        std::array<char, 65536> buffer;  // A quarter of the default stack.
        explicit_bzero(buffer.data() + buffer.size() - used_bytes, used_bytes);
        map.put(key, key);
        farheap::sleep_for(200ms);
      });
    }
  } catch (const farheap::BudgetExceeded&) {  // That keeps the promise.
  }
}
