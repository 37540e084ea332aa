// A C++ program that shares roots with the Python package's tests, and does its benchmark's work.
// Usage: python-peer write|read|time HEAP
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <exception>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/cache.hpp"
#include "farheap/dataframe.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"

namespace farheap {
namespace {

using Names = HashMap<std::int64_t, std::string>;
using Rates = HashMap<std::string, double>;
using Counts = HashMap<std::uint64_t, std::int32_t>;
using Pages = Cache<std::string, std::string>;

constexpr std::uint64_t kCacheBytes = 1 << 20;
constexpr int kFirstHour = 7;
constexpr int kHoursApart = 43;

void write_roots(Heap& heap) {
  heap.root<Names>("names").put(-7, "seven");
  heap.root<Rates>("rates").put("eur", 1.25);
  heap.root<Counts>("counts").put(UINT64_MAX, -3);
  heap.root<Pages>("pages", kCacheBytes).put("/", "\xFF\x01");
  const Schema schema = {{"item", ColumnType::kString},
                         {"price", ColumnType::kInt64, LogicalType::decimal(2)}};
  heap.root<DataFrame>("sales", schema).append_row({"tea", Quantity{35, LogicalType::decimal(1)}});
}

void print_roots(Heap& heap) {
  const Cell total = heap.root<DataFrame>("sales").aggregate(col("price").sum());
  fmt::print("{} {} {} {} {}e-{}\n", heap.root<Names>("names").get(-7).value(),
             heap.root<Rates>("rates").get("eur").value(),
             heap.root<Counts>("counts").get(UINT64_MAX).value(),
             heap.root<Pages>("pages", kCacheBytes).get("/").value(),
             std::get<Quantity>(total).count, std::get<Quantity>(total).type.scale);
}

/// Prints the median seconds of `work(round)`, and the sum of its results.
void print_time(int rounds, auto work) {
  std::vector<double> seconds;
  std::uint64_t check = 0;
  for (int round = 0; round < rounds; ++round) {
    const auto start = std::chrono::steady_clock::now();
    check += work(round);
    seconds.push_back(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  }
  std::ranges::sort(seconds);
  fmt::print("{} {}\n", seconds[seconds.size() / 2], check);
}

/// As in benchmark.py.
void time_roots(Heap& heap) {
  const auto trips = heap.root<DataFrame>("trips");
  print_time(7, [&](int /*round*/) {
    std::uint64_t rows = 0;
    trips.for_each_batch([&](const Batch& batch) { rows += batch.size(); });
    return rows;
  });
  print_time(21, [&](int /*round*/) {
    return std::get<std::int64_t>(trips.filter(col("zone") < 100).aggregate(col("id").sum()));
  });
  print_time(51, [&](int round) {
    const Timestamp start = std::chrono::sys_days(std::chrono::year(2024) / 1 / 1) +
                            std::chrono::hours(round * kHoursApart + kFirstHour);
    const Batch rows =
        trips.filter(col("pickup") >= start && col("pickup") < start + std::chrono::hours(1))
            .to_batch();
    return rows.size() + rows["id"].ints.front();
  });
  const auto names = heap.root<Names>("names");
  for (const std::int64_t range : {2'000'000, 1000}) {
    constexpr int kRounds = 501;
    std::vector<std::vector<std::int64_t>> keys(kRounds);
    for (std::int64_t i = 0; i < std::int64_t{kRounds} * 1000; ++i) {
      keys[i / 1000].push_back(i * 2654435761 % range);
    }
    print_time(kRounds,
               [&](int round) { return names.get_many(keys[round]).back().value().size(); });
  }
}

}  // namespace
}  // namespace farheap

int main(int count, char** arguments) try {
  if (count != 3) return 2;
  const std::string_view command = arguments[1];
  auto heap = farheap::Heap::open(arguments[2]);
  if (command == "write") farheap::write_roots(heap);
  if (command == "read") farheap::print_roots(heap);
  if (command == "time") farheap::time_roots(heap);
  heap.close();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
