// Credit that a heap has spent beyond what it stores comes back with no flush by the program.
#include <atomic>
#include <latch>
#include <ranges>
#include <string>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/dataframe.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using Numbers = HashMap<std::uint64_t, std::uint64_t>;
using Kibibytes = HashMap<std::uint64_t, std::string>;

class UnusedCredit : public FaultTest {
 protected:
  /// About 30 MiB of values fit.
  void SetUp() override { start(3, 36 * kMiB); }

  static Heap open_roomy(std::string_view name) {
    return Heap::open(name, {.runtime = Runtime({.budget_bytes = 128 * kMiB})});
  }
  static void put_mebibytes(Kibibytes map, std::uint64_t count) {
    for (std::uint64_t key = 0; key < count * 1024; ++key) map.put(key, std::string(1024, 'x'));
  }
  static void expect_room_for_another_heap() {
    Heap other = open_roomy("other");
    EXPECT_NO_THROW(put_mebibytes(other.root<Kibibytes>("map"), 14));
  }
  static void use_temporaries(Heap& heap, int count) {
    while (count-- > 0) {
      auto scratch = heap.temporary<Numbers>();
      for (std::uint64_t key = 0; key < 100; ++key) scratch.put(key, key);
    }
  }
};

TEST_F(UnusedCredit, OfAppendedRowsIsLeftForOtherHeaps) {
  Heap log = open_roomy("log");
  auto rows = log.root<DataFrame>(
      "events", Schema{{"id", ColumnType::kInt64}, {"what", ColumnType::kString}});
  for (std::int64_t id = 0; id < 110'000; ++id) rows.append_row({id, "click"});
  expect_room_for_another_heap();
}

TEST_F(UnusedCredit, OfTemporariesIsLeftForOtherHeaps) {
  Heap service = open_roomy("service");
  use_temporaries(service, 1500);
  expect_room_for_another_heap();
}

TEST_F(UnusedCredit, OfTemporariesRefusesNoThreadOfTheirOwnHeap) {
  Heap service = open_roomy("service");
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&] { EXPECT_NO_THROW(use_temporaries(service, 1000)); });
  }
}

class UnusedCreditInASmallPool : public UnusedCredit {
 protected:
  void SetUp() override { start(3, 10 * kMiB); }
};

TEST_F(UnusedCreditInASmallPool, ComesBackThoughTheSettlingsOwnBarrierIsRefused) {
  Heap service = Heap::open("service", {.timeout = std::chrono::hours(1)});
  std::vector<Cache<int, int>> caches;
  while (caches.size() < 40) {
    auto& cache = caches.emplace_back(
        service.root<Cache<int, int>>("cache" + std::to_string(caches.size()), kMiB));
    for (int key = 0; key < 100; ++key) cache.put(key, key);
    ASSERT_EQ(cache.size(), 100);
  }
  // The barrier asks for credit to save the caches' lines only once the program has stalled.
  const auto is_program = [id = std::this_thread::get_id()] {
    return std::this_thread::get_id() == id;
  };
  std::atomic<bool> has_stalled = false;
  const auto hold = [&] {
    while (!is_program() && !has_stalled) sleep_for(1ms);
  };
  const PauseAction barrier("credit.needed", hold);
  const PauseAction settling("settling.started", hold);
  const PauseAction stall("settling.awaited", [&] {
    EXPECT_TRUE(is_program()) << "a barrier waits for a settling";
    has_stalled = true;
  });
  while (!has_stalled) EXPECT_NO_THROW(use_temporaries(service, 1));
  service.close();
}

TEST_F(UnusedCredit, OfBlindOverwritesIsRecalled) {
  Heap table = open_roomy("table");
  put_mebibytes(table.root<Kibibytes>("map"), 12);
  table.close();
  table = open_roomy("table");
  put_mebibytes(table.root<Kibibytes>("map"), 12);
  expect_room_for_another_heap();
}

TEST_F(UnusedCredit, IsRecalledWhileAnUpdateHoldsUpFlushes) {
  Heap table = open_roomy("table");
  put_mebibytes(table.root<Kibibytes>("map"), 12);
  table.close();
  table = open_roomy("table");
  auto ints = table.root<Vector<int>>("ints");
  ints.push_back(0);
  std::latch updating(1);
  std::latch done(1);
  const std::jthread updater([&] {
    ints[0].update([&](int&) {
      updating.count_down();
      done.wait();
    });
  });
  updating.wait();
  put_mebibytes(table.root<Kibibytes>("map"), 12);
  expect_room_for_another_heap();
  done.count_down();
}

TEST_F(UnusedCredit, OfWhatATemporaryHasErasedIsRecalled) {
  Heap service = open_roomy("service");
  auto scratch = service.temporary<Kibibytes>();
  constexpr std::uint64_t kMebibytes = 22;
  put_mebibytes(scratch.share(), kMebibytes);
  const auto keys = std::views::iota(std::uint64_t{0}, kMebibytes * 1024);
  for (const std::uint64_t key : keys) scratch.space().evict(ObjectId{0, key}.key());
  for (const std::uint64_t key : keys) scratch.erase(key);
  expect_room_for_another_heap();
}

}  // namespace
}  // namespace farheap::faults
