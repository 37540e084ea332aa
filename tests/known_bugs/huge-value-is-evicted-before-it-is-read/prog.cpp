#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <thread>

using namespace std::chrono_literals;

int main() {
  constexpr int kValues = 6;
  farheap::HeapOptions options;
  options.timeout = 5s;
  auto heap = farheap::Heap::open("media", options);
  auto files = heap.root<farheap::HashMap<int, std::string>>("files");
  for (int i = 0; i < kValues; ++i) files.put(i, std::string(21 << 20, 'x'));
  heap.flush();
  for (int i = 0; i < kValues; ++i) {
    files.ref(i).evict();
    const auto misses_before = heap.stats().total.misses;
    farheap::TaskGroup tasks;
    tasks.spawn([&] { files.get(i); });
    try {
      for (; tasks.running() != 0; tasks.poll()) std::this_thread::sleep_for(10ms);  // Other work.
      tasks.wait();
    } catch (const farheap::Unavailable& error) {
      const auto fetches = static_cast<int>(heap.stats().total.misses - misses_before);
      std::printf("one get() fetched its value %d times, and threw: %s\n", fetches, error.what());
      return fetches > 5 ? 10 : 11;
    }
  }
  std::puts("every value was read");
}
