// Usage: prog shared|apart
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
constexpr int kThreads = 12;
constexpr auto kTimeout = 2s;

farheap::Batch rows(int count) {
  farheap::Batch batch({{"id", farheap::ColumnType::kInt64}});
  for (std::uint64_t row = 0; row < count; ++row)
    batch.columns[0].push_int(row * 0x9e3779b97f4a7c15 >> 8);
  return batch;
}

// How long the slowest of these calls took, when they all began at once.
Clock::duration slowest_of(auto call) {
  const auto start = Clock::now();
  {
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < kThreads; ++thread) {
      threads.emplace_back([&, thread] {
        try {
          call(thread);
        } catch (const farheap::Unavailable&) {
        }
      });
    }
  }
  return Clock::now() - start;
}

int main(int, char** argv) {
  const int frames = argv[1] == std::string_view("shared") ? 1 : kThreads;
  auto heap = farheap::Heap::open("h", {.timeout = kTimeout});
  auto zones = heap.root<farheap::DataFrame>("zones");
  zones.append(rows(100'000));
  std::vector<farheap::DataFrame> trips, joins;
  for (int i = 0; i < frames; ++i) {
    trips.push_back(heap.root<farheap::DataFrame>("trips " + std::to_string(i)));
    trips.back().append(rows(100'000));
    joins.push_back(trips.back().join(zones, {"id"}));
  }
  auto other = heap.root<farheap::HashMap<int, std::string>>("other");
  for (int id = 0; id < 80'000; ++id) {  // It pushes the frames' rows out, but not their sizes.
    other.put(id % 40'000, std::string(1000, 'a'));
    (void)other.get(id % 40'000);
    if (id % 100 == 0) trips[id / 100 % frames].size();
  }
  heap.flush();
  const farheap::Batch more = rows(1000);
  std::ofstream{"filled"};
  while (!std::filesystem::exists("started")) std::this_thread::sleep_for(1ms);

  Clock::duration appends{}, counts{};
  {
    const std::jthread one(
        [&] { appends = slowest_of([&](int thread) { trips[thread % frames].append(more); }); });
    const std::jthread two(
        [&] { counts = slowest_of([&](int thread) { joins[thread % frames].size(); }); });
  }
  std::ofstream{"measured"};
  while (!std::filesystem::exists("resumed")) std::this_thread::sleep_for(1ms);
  std::cout << "with a timeout of 2 s, the last of 12 appends ended after " << appends / 1ms
            << " ms, and the last of 12 readers of a join after " << counts / 1ms << " ms\n";
  return std::max(appends, counts) > 3 * kTimeout ? 10 : 0;
}
