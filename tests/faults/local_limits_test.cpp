// The local budget, guards and tasks at their limits. None of this may hang.
#include <atomic>

#include "base/cpus.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using LocalLimits = FaultTest;

TEST_F(LocalLimits, PinningTheWholeBudgetIsAnError) {
  start(2);
  open_with(kManyKeys);
  std::vector<ReadGuard<std::string>> pins;
  EXPECT_THROW(for (std::uint32_t key = 0; key < kManyKeys.end; ++key)
                   pins.push_back(table().map().find(key)),
               BudgetExceeded);
  EXPECT_GT(pins.size() * 500, kBudgetBytes / 4);
  pins.clear();
  EXPECT_EQ(table().tally(kManyKeys), all(kManyKeys, 1));
}

TEST_F(LocalLimits, ManyThreadsThatFindTheBudgetPinnedAreEachToldSo) {
  constexpr std::uint32_t kThreads = 128;
  start(2);
  open_with(kManyKeys);
  std::vector<ReadGuard<std::string>> pins;
  EXPECT_THROW(for (std::uint32_t key = 0; key < kManyKeys.end; ++key)
                   pins.push_back(table().map().find(key)),
               BudgetExceeded);
  // Had they to take turns, most would reach the timeout, and blame the pool.
  std::atomic<std::uint32_t> told{0};
  const Instant start = Clock::now();
  std::vector<std::jthread> readers;
  for (std::uint32_t thread = 0; thread < kThreads; ++thread) {
    readers.emplace_back([&, thread] {
      std::vector<ReadGuard<std::string>> own;
      try {
        for (auto key = kManyKeys.end - 1 - thread; key >= kThreads; key -= kThreads) {
          own.push_back(table().map().find(key));
        }
      } catch (const BudgetExceeded&) {
        ++told;
      } catch (const Error& error) {
        ADD_FAILURE() << error.what();
      }
    });
  }
  readers.clear();
  RecordProperty("all_told_ms", static_cast<int>((Clock::now() - start) / 1ms));
  EXPECT_EQ(told, kThreads);
  pins.clear();
  EXPECT_EQ(table().tally(kManyKeys), all(kManyKeys, 1));
}

TEST_F(LocalLimits, ReadsThatStandInLineForAPinnedBudgetAreEachToldSo) {
  constexpr std::uint32_t kReaders = 256;
  constexpr std::uint32_t kObjects = 1000;
  start(2);
  open({.timeout = 10s});
  Table large(heap(), 16'000);
  large.write({0, kObjects}, 1);
  heap().flush();
  std::vector<ReadGuard<std::string>> pins;
  EXPECT_THROW(
      for (std::uint32_t key = 0; key < kObjects; ++key) pins.push_back(large.map().find(key)),
      BudgetExceeded);
  ASSERT_LT(pins.size() + kReaders, kObjects);
  std::uint32_t told = 0;
  TaskGroup readers;
  for (std::uint32_t reader = 0; reader < kReaders; ++reader) {
    readers.spawn([&, key = kObjects - 1 - reader] {
      try {
        pins.push_back(large.map().find(key));
      } catch (const BudgetExceeded&) {
        ++told;
      }
    });
  }
  EXPECT_NO_THROW(readers.wait());
  EXPECT_GT(told, kReaders / 2);
}

TEST_F(LocalLimits, LargeValuesCanBeReadWhileUnsavedObjectsFillTheBudget) {
  constexpr Keys kLarge{1'000'000, 1'000'006};
  start(2);
  open({.timeout = 3s});
  Table large(heap(), 1U << 20);
  large.write(kLarge, 1);
  for (auto key = kLarge.begin; key < kLarge.end; ++key) large.map().ref(key).evict();
  stage().kill(server(0));
  EXPECT_THROW(table().write(kManyKeys, 1), Unavailable);
  for (auto key = kLarge.begin; key < kLarge.end; ++key) EXPECT_EQ(large.read(key), 1);
}

TEST_F(LocalLimits, AnObjectLargerThanTheBudgetIsAnError) {
  start(2);
  const std::string large(2 * kBudgetBytes, 'x');
  {
    Heap roomy = Heap::open("test", {.runtime = Runtime({.budget_bytes = 16 * kBudgetBytes})});
    Table(roomy).map().put(5000, large);
  }
  open_with(kKeys);
  EXPECT_THROW(table().map().get(5000), BudgetExceeded);
  EXPECT_THROW(table().map().put(0, large), BudgetExceeded);
  EXPECT_THROW(table().map().find_for_write(1).resize(large.size()), BudgetExceeded);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(LocalLimits, TasksOfOneThreadShareAGuardAndFlushPastIt) {
  start(2);
  open_with(kKeys);
  const Ptr<int> counter = heap().make<int>(0);
  TaskGroup tasks;
  for (std::uint32_t task = 0; task < 4; ++task) {
    tasks.spawn([&, task] {
      for (std::uint32_t i = 0; i < 50; ++i) {
        auto guard = counter.write();
        const int before = *guard;
        EXPECT_EQ(table().read(task * 50 + i), 1);  // A miss, so the other tasks run.
        *guard = before + 1;
      }
    });
  }
  tasks.spawn([&] {
    for (int i = 0; i < 20; ++i) heap().flush();
  });
  tasks.wait();
  EXPECT_EQ(counter.load(), 200);
  const auto guard = counter.write();
  EXPECT_THROW(heap().flush(), UsageError);
}

class BulkLoad : public FaultTest, public ::testing::WithParamInterface<int> {
 protected:
  /// Threads that this one starts, the runtime's included, keep to that many of its cores.
  void keep_to_cores(int cores) {
    pin_thread({allowed_.begin(), std::ranges::next(allowed_.begin(), cores, allowed_.end())});
  }
  void TearDown() override {
    pin_thread(allowed_);
    FaultTest::TearDown();
  }

 private:
  const Cpus allowed_ = allowed_cpus();
};

TEST_P(BulkLoad, OfTwentyTimesTheBudgetReadsBack) {
  start(3);
  keep_to_cores(GetParam());
  open();
  constexpr std::size_t kValueBytes = 2048;
  const auto share = static_cast<std::uint32_t>(20 * kBudgetBytes / kValueBytes / GetParam());
  Table bulk(heap(), kValueBytes);
  std::vector<std::jthread> loaders;
  Keys loaded;
  for (int i = 0; i < GetParam(); ++i, loaded.end += share) {
    loaders.emplace_back([&bulk, keys = Keys{loaded.end, loaded.end + share}] {
      EXPECT_NO_THROW(bulk.write(keys, 1));
    });
  }
  loaders.clear();
  EXPECT_EQ(bulk.tally(loaded), all(loaded, 1));
}

INSTANTIATE_TEST_SUITE_P(Cores, BulkLoad, ::testing::Values(1, 2, 8),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace farheap::faults
