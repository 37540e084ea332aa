#include <farheap/farheap.hpp>
#include <iostream>
#include <latch>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h", {.timeout = 5s});
  auto scores = heap.root<farheap::Vector<int>>("scores");
  auto swaps = heap.root<int>("swaps");
  for (int i = 0; i < 30'000; ++i) scores.push_back(i);
  std::latch both(2);
  std::atomic<int> errors = 0;
  const auto attempt = [&](auto body) {
    return std::jthread([&, body] {
      try {
        body();
      } catch (const farheap::Unavailable&) {
        ++errors;
      }
    });
  };
  const auto start = std::chrono::steady_clock::now();
  {
    const auto swapper = attempt([&] {
      swaps.update(
          [&](int& count) { both.arrive_and_wait(), swap(scores[0], scores[29'998]), ++count; });
    });
    const auto updater = attempt([&] {
      scores.update(std::stoi(argv[1]),
                    [&](int& score) { both.arrive_and_wait(), score += swaps.load(); });
    });
  }
  std::cout << "the two calls took " << (std::chrono::steady_clock::now() - start) / 1ms
            << " ms, and " << errors << " threw Unavailable\n";
  return errors == 0 ? 0 : 10;
}
