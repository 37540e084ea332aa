// prog flush|exit busy|idle: one thread stays in an update. If busy, another goes on writing.
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>
#include <thread>

int main(int, char** argv) {
  const std::string call = argv[1];
  auto heap = farheap::Heap::open(call, {.timeout = std::chrono::seconds(2)});
  auto jobs = heap.root<farheap::HashMap<int, int>>("jobs");
  auto log = heap.root<farheap::HashMap<int, std::string>>("log");
  jobs.put(1, 1);
  static std::atomic<int> written, is_stuck;
  if (std::string(argv[2]) == "busy") {
    std::thread([log]() mutable {
      for (;; usleep(200)) log.put(written++ % 10'000, std::string(5000, 'x'));
    }).detach();
    while (written < 10'000) usleep(1000);  // More than the budget.
  }
  std::thread([jobs]() mutable {
    jobs.put(1, 2);
    jobs.update(1, [](int&) {
      for (is_stuck = 1;;) pause();
    });
  }).detach();
  while (is_stuck == 0) usleep(1000);
  std::ofstream("began-" + call).put('\n');
  if (call == "exit") std::exit(0);
  try {
    heap.flush();
  } catch (const farheap::Unavailable&) {
  }
  _exit(0);
}
