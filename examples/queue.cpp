// A Queue of work that several threads share.
// Prints: visited 1001 pages
#include <atomic>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

int main() {
  auto heap = farheap::Heap::open("crawler");
  auto pages = heap.root<farheap::Queue<std::string>>("pages");
  for (int page = 0; page < 1000; ++page) pages.push_back("/articles/" + std::to_string(page));
  pages.push_front("/index");
  heap.flush();
  std::cout << "first comes " << pages.front().load() << '\n';

  std::atomic<int> visited = 0;
  std::vector<std::jthread> workers(4);
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      // A pop both tests and takes, so no two workers get the same page.
      while (const auto page = pages.pop_front()) ++visited;
    });
  }
  workers.clear();
  std::cout << "visited " << visited << " pages\n";
  heap.close();
}
