#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <thread>
#include <vector>

struct Page {
  farheap::UniqueField<int> body;
};

// Returns how many objects outlive the root.
long leaks_of_a_removal(farheap::Heap& heap, bool beside_puts) {
  auto cache = heap.root<farheap::Cache<int, Page>>("pages", 1 << 20);
  std::array<std::vector<farheap::Ptr<int>>, 4> bodies;
  std::atomic<int> puts{0};
  std::vector<std::jthread> writers;
  for (auto& made : bodies) {
    writers.emplace_back([&](const std::stop_token& stop) {
      try {
        while (!stop.stop_requested() && made.size() < 5000) {
          Page page{farheap::make_unique<int>(heap, 1)};
          made.push_back(page.body.get());
          cache.put(puts++, std::move(page));
          std::this_thread::sleep_for(std::chrono::microseconds(50));
        }
      } catch (const farheap::UsageError&) {  // It has been removed.
      }
    });
  }
  while (puts < 200) std::this_thread::yield();
  if (!beside_puts) writers.clear();
  heap.remove_root("pages");
  writers.clear();
  heap.flush();
  long leaks = 0;
  for (const auto& made : bodies) leaks += std::ranges::count_if(made, &farheap::Ptr<int>::exists);
  return leaks;
}

int main(int, char** argv) {
  auto heap = farheap::Heap::open("web");
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(4);
  long leaks = 0;
  int rounds = 0;
  for (; leaks == 0 && std::chrono::steady_clock::now() < end; ++rounds) {
    leaks = leaks_of_a_removal(heap, std::string(argv[1]) == "beside");
  }
  std::printf("%ld objects outlived their cache in %d rounds\n", leaks, rounds);
  return leaks == 0 ? 0 : 10;
}
