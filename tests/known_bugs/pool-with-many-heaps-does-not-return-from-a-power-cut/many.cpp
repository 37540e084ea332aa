// many COUNT: makes so many empty heaps, and closes each.
#include <atomic>
#include <farheap/farheap.hpp>
#include <thread>
#include <vector>

int main(int, char** argv) {
  std::atomic<int> left = std::stoi(argv[1]);
  std::vector<std::jthread> threads;
  for (int i = 0; i < 8; ++i)
    threads.emplace_back([&] {
      for (int n; (n = left--) > 0;) farheap::Heap::open("job-" + std::to_string(n)).close();
    });
}
