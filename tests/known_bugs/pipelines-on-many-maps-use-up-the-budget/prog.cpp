// Usage: prog THREADS
#include <unistd.h>
#include <deque>
#include <farheap/farheap.hpp>
#include <iostream>
#include <mutex>
#include <random>
#include <thread>
using namespace std::chrono_literals;
using Map = farheap::HashMap<std::uint64_t, std::uint64_t>;
struct Look {
  using Note = std::uint64_t;
  void read(std::uint64_t, const std::uint64_t& value, Note& note) const { note = value; }
};
using Looks = farheap::Pipeline<std::uint64_t, std::uint64_t, Look>;
constexpr std::uint64_t kKeys = 100;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  std::vector<Map> maps;
  for (int i = 0; i < 64; ++i) {
    maps.push_back(heap.root<Map>("map " + std::to_string(i)));
    for (std::uint64_t key = 0; key < kKeys; ++key) maps.back().put(key, key);
  }
  heap.flush();
  const auto end = std::chrono::steady_clock::now() + 8s;
  std::mutex reporting;
  const auto check = [&](std::span<Looks::Visit>, const std::exception_ptr& error) {
    try {
      if (error) std::rethrow_exception(error);
    } catch (const farheap::BudgetExceeded& full) {
      reporting.lock();
      std::cout << "with " << heap.residency().objects
                << " objects local, a visit failed: " << full.what() << std::endl;
      _exit(10);
    }
  };
  const auto serve = [&](int seed) {
    std::mt19937_64 random(seed);
    std::deque<Looks> pipelines;
    try {
      for (const Map& map : maps) pipelines.emplace_back(map);
    } catch (const farheap::BudgetExceeded&) {  // To refuse one outright is right too.
    }
    while (std::chrono::steady_clock::now() < end) {
      for (Looks& pipeline : pipelines) {
        const Looks::Visit visits[] = {{.key = random() % kKeys}};
        pipeline.start(visits, check);
        pipeline.wait();
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (int i = 0; i < std::stoi(argv[1]); ++i) threads.emplace_back(serve, i);
  }
  std::cout << "every visit ran\n";
}
