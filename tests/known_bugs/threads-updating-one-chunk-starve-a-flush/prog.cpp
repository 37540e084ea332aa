// prog THREADS: each thread repeats an update of its own element of a vector, which takes 50 ms.
// It does so with ten vectors, flushes beside each, and exits with 1 if a flush throws.
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <thread>
#include <vector>

int main(int, char** argv) {
  const int threads = std::stoi(argv[1]);
  auto heap = farheap::Heap::open("heap", {.timeout = std::chrono::seconds(2)});
  for (int round = 0; round < 10; ++round) {
    auto vector = heap.root<farheap::Vector<long>>(std::to_string(round));
    for (int i = 0; i < 8; ++i) vector.push_back(0);
    std::atomic<long> updates = 0;
    std::vector<std::jthread> workers;
    for (int index = 0; index < threads; ++index) {
      workers.emplace_back([&, index](const std::stop_token& stop) {
        for (; !stop.stop_requested(); ++updates) {
          vector[index].update([](long& value) {
            ++value;
            usleep(50'000);
          });
        }
      });
    }
    usleep(200'000);
    const long before = updates;
    try {
      heap.flush();
    } catch (const farheap::Unavailable&) {
      std::printf("%ld updates", updates - before);
      std::fflush(stdout);
      _exit(1);
    }
    for (std::jthread& worker : workers) worker.request_stop();
  }
}
