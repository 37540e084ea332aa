// Usage: prog OTHER_POOL
#include <atomic>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

farheap::DataFrame fill(farheap::Heap& heap) {
  auto frame = heap.root<farheap::DataFrame>("trips");
  std::mt19937_64 random(1);
  for (int batches = 0; batches < 100; ++batches) {
    farheap::Batch batch(
        {{"driver", farheap::ColumnType::kInt64}, {"cents", farheap::ColumnType::kInt64}});
    for (int row = 0; row < 10'000; ++row) {
      batch.columns[0].push_int(random() % 200'000);
      batch.columns[1].push_int(random() >> 20);
    }
    frame.append(batch);
  }
  heap.flush();
  return frame.share();
}

void report(const farheap::DataFrame& trips) {
  trips.group_by({"driver"}, {{"trips", farheap::count_rows()}});
}

int main(int, char** argv) {
  auto healthy = farheap::Heap::open("healthy");
  auto other = farheap::Heap::open("other", {.pool = argv[1]});
  const auto healthy_trips = fill(healthy);
  const auto other_trips = fill(other);
  const auto timed_report = [&] {
    const auto start = Clock::now();
    report(healthy_trips);
    return (Clock::now() - start) / 1ms;
  };
  const auto before = timed_report();

  std::atomic<bool> ends{false};
  const auto keep_reporting = [&] {
    while (!ends) try {
        report(other_trips);
      } catch (const farheap::Unavailable&) {
      }
  };
  std::jthread one(keep_reporting), two(keep_reporting);
  std::ofstream{"filled"};
  while (!std::filesystem::exists("started")) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(500ms);
  const auto during = timed_report();
  ends = true;
  std::ofstream{"measured"};
  std::cout << "the healthy heap's group-by took " << before << " ms alone, and " << during
            << " ms beside the other heap's two\n";
  return during > 5000 + 10 * before ? 10 : 0;
}
