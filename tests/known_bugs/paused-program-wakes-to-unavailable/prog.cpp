#include <unistd.h>

#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

int main() {
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(3)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  for (int i = 0; i < 100000; ++i) map.put(i, std::string(1000, 'x'));
  heap.flush();
  std::cout << "ready" << std::endl;
  std::vector<std::jthread> threads;
  for (int t = 0; t < 4; ++t)
    threads.emplace_back([&, t] {
      try {
        for (long i = t * 25000; i % 100 != 0 || access("end", F_OK) != 0; ++i)
          map.get(i * 7919 % 100000);
      } catch (const farheap::Unavailable& error) {
        std::cout << "Unavailable: " + std::string(error.what()) + "\n" << std::flush;
        _exit(0);
      }
    });
  threads.clear();
  std::cout << "no error" << std::endl;
}
