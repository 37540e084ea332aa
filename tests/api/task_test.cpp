// Tasks and `Mutex`, with real misses to yield on.
#include "farheap/task.hpp"

#include <array>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "farheap/hash_map.hpp"
#include "runtime/interface/errors_unheard.hpp"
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

TEST(Tasks, OneThatSwallowsErrorsHidesNoneFromTheOthers) {
  using runtime::ErrorsUnheard;
  TaskGroup tasks;
  tasks.spawn([] {
    const ErrorsUnheard by_the_caller;
    TaskGroup().spawn([] { EXPECT_TRUE(ErrorsUnheard::on_this_thread()); });
    yield();
    EXPECT_TRUE(ErrorsUnheard::on_this_thread());
  });
  EXPECT_FALSE(ErrorsUnheard::on_this_thread());
  tasks.spawn([] {
    yield();
    EXPECT_FALSE(ErrorsUnheard::on_this_thread());
  });
  const ErrorsUnheard by_the_caller;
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

TEST(Tasks, AStackOfNoBytesIsEnoughToWaitAndThrow) {
  TaskGroup tasks(0);
  tasks.spawn([] {
    sleep_for(std::chrono::milliseconds(1));
    throw std::domain_error("thrown");
  });
  EXPECT_THROW(tasks.wait(), std::domain_error);
}

TEST(Tasks, AThreadLocalGroupFinishesItsTasksAsTheThreadEnds) {
  bool finished = false;
  std::jthread([&] {
    thread_local TaskGroup tasks;
    tasks.spawn([&] {
      sleep_for(std::chrono::milliseconds(5));
      finished = true;
    });
  }).join();
  EXPECT_TRUE(finished);
}

void exit_from_a_task() {
  // This skips the leak check, which would find the abandoned tasks.
  ASSERT_EQ(std::atexit([] { std::_Exit(7); }), 0);
  static TaskGroup tasks;
  tasks.spawn([] { wait_until([] { return false; }); });
  tasks.spawn([] {
    yield();
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  });
  tasks.wait();
}

[[gnu::noinline]] void write_far_down_the_stack() {
  std::array<volatile char, TaskGroup::kDefaultStackBytes * 5 / 4> large;  // NOLINT(*-member-init)
  // Through a pointer that it cannot follow, or the compiler may leave the rest of the array out.
  volatile char* volatile lowest = large.data();
  *lowest = 1;
}

void overflow_beside_other_stacks() {
  TaskGroup tasks;
  for (int i = 0; i < 8; ++i) {
    tasks.spawn([i] {
      sleep_for(std::chrono::milliseconds(20));
      if (i == 4) write_far_down_the_stack();
    });
  }
}

TEST(TasksDeathTest, ATaskMayCallExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_from_a_task(), ::testing::ExitedWithCode(7), "");
}

TEST(TasksDeathTest, ALargeArrayCannotStepOverTheGuard) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(overflow_beside_other_stacks(), "");
}

}  // namespace
}  // namespace farheap::testing
