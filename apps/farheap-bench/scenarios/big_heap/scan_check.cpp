#include "scenarios/big_heap/scan_check.hpp"

#include <fmt/format.h>
#include <atomic>
#include <deque>
#include <future>
#include <string>
#include <utility>
#include <vector>

namespace farheap::bench::big_heap {
namespace {

// Entries that one thread checks while the scan goes on. Each costs it two cache misses.
struct ScannedChunk {
  static constexpr std::size_t kEntries = std::size_t{1} << 14;
  struct Entry {
    std::uint64_t key;
    std::size_t value_bytes;
  };

  std::vector<Entry> entries;
  std::string values;
};

using SeenRanks = std::vector<std::atomic<std::uint64_t>>;

void check_chunk(const ScannedChunk& chunk, Checker& checker, SeenRanks& seen) {
  std::string_view values = chunk.values;
  for (const auto [key, value_bytes] : chunk.entries) {
    const std::uint64_t rank = Checker::rank_of(key);
    const std::uint64_t bit = std::uint64_t{1} << (rank % 64);
    if (rank >= checker.keys()) {
      checker.complain(fmt::format("key {:#x} was never stored", key));
    } else {
      checker.prefetch(rank);
      if ((seen[rank / 64].fetch_or(bit) & bit) != 0) {
        checker.complain(fmt::format("the scan gave key {:#x} twice", key));
      }
      checker.read(rank, key, values.substr(0, value_bytes));
    }
    values.remove_prefix(value_bytes);
  }
}

}  // namespace

void check_by_scan(const FarheapStore::Table& table, Checker& checker, const Crew& crew,
                   const Job::Progress& progress) {
  SeenRanks seen((checker.keys() + 63) / 64);
  std::deque<std::future<void>> checks;
  const auto leave_running = [&](std::size_t most) {
    for (; checks.size() > most; checks.pop_front()) checks.front().get();
  };
  std::uint64_t count = 0;
  ObjectScan scan = table.space().scan();
  for (bool more = true; more;) {
    ScannedChunk chunk;
    while (chunk.entries.size() < ScannedChunk::kEntries && (more = scan.next())) {
      chunk.entries.push_back({Stored<std::uint64_t>::load(scan.key()), scan.value().size()});
      chunk.values += scan.value();
    }
    count += chunk.entries.size();
    leave_running(crew.threads - 1);
    checks.push_back(std::async(std::launch::async, [&, chunk = std::move(chunk)] {
      pin_thread(crew.all_cpus);
      check_chunk(chunk, checker, seen);
    }));
    progress(static_cast<double>(count) / static_cast<double>(checker.keys()));
  }
  leave_running(0);
  if (count != checker.keys()) {
    checker.complain(fmt::format("the scan gave {} keys of {}", count, checker.keys()));
  }
}

}  // namespace farheap::bench::big_heap
