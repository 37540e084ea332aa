// Tasks and `Mutex`, with real misses to yield on.
#include "farheap/task.hpp"

#include <mutex>

#include "farheap/hash_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using TaskTest = SmallHeapTest;
using Blobs = HashMap<std::uint64_t, std::string>;

TEST_F(TaskTest, MissesOfOneThreadOverlap) {
  constexpr std::uint64_t kKeys = 10'000;
  auto map = heap().root<Blobs>("map");
  for (std::uint64_t key = 0; key < kKeys; ++key) map.put(key, pattern(key, 300));
  close_heap();
  map = heap().root<Blobs>("map");

  TaskGroup tasks;
  std::size_t most_waiting = 0;
  std::uint64_t right = 0;
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    tasks.spawn([&, key] { right += map.get(key) == pattern(key, 300) ? 1 : 0; });
    most_waiting = std::max(most_waiting, tasks.running());
    tasks.wait(63);
  }
  tasks.wait();
  EXPECT_EQ(right, kKeys);
  EXPECT_GT(most_waiting, 1U);
}

TEST_F(TaskTest, AMutexHeldAcrossMissesExcludesTasksAndThreads) {
  constexpr unsigned kThreads = 3;
  constexpr int kTasks = 8;
  constexpr int kRounds = 25;
  const auto counter = heap().make<std::uint64_t>(0U);
  Mutex mutex;
  on_threads(kThreads, [&](unsigned) {
    TaskGroup tasks;
    for (int task = 0; task < kTasks; ++task) {
      tasks.spawn([&] {
        for (int round = 0; round < kRounds; ++round) {
          const std::lock_guard lock(mutex);
          const std::uint64_t before = counter.load();
          counter.evict();
          counter.store(before + 1);
        }
      });
    }
    tasks.wait();
  });
  EXPECT_EQ(counter.load(), kThreads * kTasks * kRounds);
}

TEST_F(TaskTest, TasksOfOneThreadWaitForEachOthersGuards) {
  const auto value = heap().make<int>(0);
  TaskGroup tasks;
  tasks.spawn([&] {
    auto guard = value.write();
    *guard = 1;
    sleep_for(std::chrono::milliseconds(20));
    *guard = 2;
  });
  tasks.spawn([&] { EXPECT_EQ(value.load(), 2); });
  tasks.spawn([&] { heap().flush(); });
  tasks.spawn([&] { EXPECT_EQ(*value.write(), 2); });
  tasks.wait();
}

TEST(Tasks, WaitRethrowsTheFirstExceptionAndTheOthersFinish) {
  TaskGroup tasks;
  bool finished = false;
  tasks.spawn([] {
    yield();
    throw std::domain_error("first");
  });
  tasks.spawn([&] {
    sleep_for(std::chrono::milliseconds(2));
    finished = true;
  });
  EXPECT_THROW(tasks.wait(), std::domain_error);
  tasks.wait();
  EXPECT_TRUE(finished);
}

TEST(Tasks, EachKeepsItsOwnExceptionWhenItYieldsInsideCatch) {
  TaskGroup tasks;
  for (int task = 0; task < 4; ++task) {
    tasks.spawn([task] {
      try {
        try {
          throw std::runtime_error(std::to_string(task));
        } catch (...) {
          for (int i = 0; i <= task; ++i) yield();
          throw;
        }
      } catch (const std::runtime_error& error) {
        EXPECT_EQ(error.what(), std::to_string(task));
      }
    });
  }
  tasks.wait();
}

TEST(Tasks, ATaskMayWaitForAGroupOfItsOwn) {
  int leaves = 0;
  TaskGroup outer;
  for (int i = 0; i < 5; ++i) {
    outer.spawn([&] {
      TaskGroup inner;
      for (int j = 0; j < 5; ++j) {
        inner.spawn([&] {
          yield();
          ++leaves;
        });
      }
      inner.wait();
    });
  }
  outer.wait();
  EXPECT_EQ(leaves, 25);
}

}  // namespace
}  // namespace farheap::testing
