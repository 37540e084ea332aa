// Usage: prog together|in-turn
#include <atomic>
#include <farheap/farheap.hpp>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Map = farheap::HashMap<std::uint64_t, std::string>;
constexpr std::uint64_t kImages = 40, kUsers = 60'000;
constexpr int kLoops = 4;

int main(int, char** argv) {
  const bool in_turn = argv[1] == std::string_view("in-turn");
  auto heap = farheap::Heap::open("h");
  auto images = heap.root<Map>("images");
  auto users = heap.root<Map>("users");
  for (std::uint64_t id = 0; id < kUsers; ++id) users.put(id, std::string(1000, 'u'));
  for (std::uint64_t id = 0; id < kImages; ++id) images.put(id, std::string(6 << 20, 'i'));
  heap.flush();

  const auto until = Clock::now() + 10s;
  std::atomic<long> seen{0}, failed{0};
  std::mutex turn;
  const auto loop = [&] {
    while (Clock::now() < until) try {
        std::unique_lock lock(turn, std::defer_lock);
        if (in_turn) lock.lock();
        for (const auto& entry : images) {
          seen += entry.second.size() == 6 << 20;
          if (Clock::now() >= until) break;
        }
      } catch (const farheap::Error&) {
        ++failed;
      }
  };
  long calls = 0;
  Clock::duration longest{};
  std::string error;
  {
    std::vector<std::jthread> loops;
    for (int i = 0; i < kLoops; ++i) loops.emplace_back(loop);
    std::this_thread::sleep_for(1s);
    for (std::mt19937_64 random(1); Clock::now() < until; ++calls) {
      const auto start = Clock::now();
      try {
        calls % 2 == 0 ? void(users.get(random() % kUsers))
                       : users.put(random() % kUsers, std::string(1000, 'v'));
      } catch (const farheap::Error& thrown) {
        ++failed;
        error = thrown.what();
      }
      longest = std::max(longest, Clock::now() - start);
    }
  }
  std::cout << "in 10 s the loops gave " << seen << " values, and another thread made " << calls
            << " small gets and puts; " << failed << " calls failed, and the longest took "
            << longest / 1ms << " ms. " << error << "\n";
  return failed != 0 || longest > 5s ? 10 : 0;
}
