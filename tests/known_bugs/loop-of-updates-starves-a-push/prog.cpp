// prog GAP_US: one thread pushes onto a vector, and another repeats an update of its last element,
// which takes 5 ms. It exits with 1 if 400 updates in a row end beside one push.
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <thread>

int main(int, char** argv) {
  const int gap_us = std::stoi(argv[1]);
  auto heap = farheap::Heap::open("heap");
  auto vector = heap.root<farheap::Vector<long>>("vector");
  std::atomic<long> pushes = 0;
  for (int i = 0; i < 10; ++i) vector.push_back(i);
  std::thread([&] {
    for (;; usleep(1000)) vector.push_back(pushes++);
  }).detach();
  for (int round = 0; round < 3; ++round) {
    const long pushes_before = pushes;
    for (int i = 0; i < 400; ++i) {
      vector[vector.size() - 1].update([](long& value) {
        ++value;
        usleep(5000);
      });
      if (gap_us != 0) usleep(gap_us);
    }
    if (pushes != pushes_before) continue;
    std::puts("one push waited through 400 updates");
    std::fflush(stdout);
    _exit(1);
  }
  _exit(0);
}
