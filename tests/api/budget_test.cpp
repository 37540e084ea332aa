// What a process holds stays within its budget, whatever else the program does.
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstring>
#include <string>
#include <tuple>
#include <vector>

#include "base/cgroup.hpp"
#include "base/mapping.hpp"
#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "harness/memory_cap.hpp"
#include "harness/sanitizers.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/as_named.hpp"
#include "support/pool_test.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

using Blobs = HashMap<std::uint64_t, std::string>;
constexpr std::uint64_t kManyTasks = 6000;
constexpr std::uint64_t kManyRoots = 3000;
constexpr std::uint64_t kManyMembers = 200'000;

std::uint64_t anonymous_bytes() { return bench::process_memory_bytes(getpid(), "RssAnon"); }

void fill(Heap& heap, std::size_t bytes, std::size_t value_bytes) {
  Blobs blobs = heap.root<Blobs>("blobs");
  const std::string value(value_bytes, 'x');
  for (std::uint64_t key = 0; key < bytes / value_bytes; ++key) blobs.put(key, value);
  heap.flush();
}

const VictimRole kBursting("bursting", [](Progress& progress, std::uint64_t limit_bytes) {
  const bench::MemoryCap cap(limit_bytes);
  cap.enter();
  Heap heap = Heap::open("burst");
  fill(heap, limit_bytes, kKiB);
  const Mapping burst(limit_bytes / 8);  // In huge pages, which are the fastest to fill.
  burst.populate(0, burst.size());
  fill(heap, limit_bytes / 4, kKiB);
  progress.flushed = 1;
});

// Reports how many ran in `started`. Tasks that never end get a budget that cannot give way.
const VictimRole kSpawning("spawning", [](Progress& progress, std::uint64_t tasks_end) {
  const bench::MemoryCap cap(48 * kMiB);
  cap.enter();
  const std::size_t budget_bytes = tasks_end != 0 ? 0 : 16 * kMiB;
  Heap heap = Heap::open("tasks", {.runtime = Runtime({.budget_bytes = budget_bytes})});
  fill(heap, 64 * kMiB, kKiB);
  const Blobs blobs = heap.root<Blobs>("blobs");
  TaskGroup tasks;
  try {
    for (std::uint64_t task = 0; task < kManyTasks; ++task) {
      tasks.spawn([&, task] {
        progress.started += blobs.contains(task) ? 1 : 0;
        sleep_for(std::chrono::milliseconds(tasks_end != 0 ? 300 : 3'600'000));
      });
    }
    if (tasks_end != 0) tasks.wait();
  } catch (const BudgetExceeded&) {  // NOLINT(bugprone-empty-catch)
  }
  progress.flushed = 1;
  pause();
});

const VictimRole kSpawningDeep("spawning-deep", [](Progress& progress, std::uint64_t) {
  const bench::MemoryCap cap(48 * kMiB);
  cap.enter();
  const Heap heap = Heap::open("tasks");
  TaskGroup tasks;
  for (int task = 0; task < 1000; ++task) {
    tasks.spawn([&] {
      std::array<char, 192 * kKiB> buffer;
      explicit_bzero(buffer.data(), buffer.size());
      ++progress.started;
      sleep_for(std::chrono::milliseconds(100));
    });
  }
  tasks.wait();
  progress.flushed = 1;
  pause();
});

// Reports how many it made in `started`.
const VictimRole kMakingRoots("making-roots", [](Progress& progress, std::uint64_t) {
  const bench::MemoryCap cap(48 * kMiB);
  cap.enter();
  Heap heap = Heap::open("roots", {.runtime = Runtime({.budget_bytes = 16 * kMiB})});
  try {
    for (; progress.started < kManyRoots; ++progress.started) {
      heap.root<Cache<int, int>>(std::to_string(progress.started), 1000).put(1, 1);
    }
  } catch (const BudgetExceeded&) {  // NOLINT(bugprone-empty-catch)
  }
  heap.close();
  progress.flushed = 1;
});

// Reports how many objects its group used in `started`.
const VictimRole kGrowingGroup("growing-group", [](Progress& progress, std::uint64_t makes) {
  const bench::MemoryCap cap(64 * kMiB);
  cap.enter();
  Heap heap = Heap::open("group", {.runtime = Runtime({.budget_bytes = 32 * kMiB})});
  fill(heap, 40 * kMiB, kKiB);
  auto numbers = heap.root<HashMap<std::uint64_t, int>>("numbers");
  for (std::uint64_t key = 0; key < kManyMembers; ++key) numbers.put(key, 1);
  try {
    heap.atomically([&](Group& group) {
      for (std::uint64_t key = 0; key < kManyMembers; progress.started = ++key) {
        if (makes != 0) {
          std::ignore = group.make<char>('x');
        } else {
          std::ignore = group.get(numbers, key);
        }
      }
    });
  } catch (const BudgetExceeded&) {  // NOLINT(bugprone-empty-catch)
  }
  heap.atomically([&](Group& group) { group.put(numbers, 0, 2); });
  heap.destroy();
  progress.flushed = 1;
});

// Reports its peak in `started`.
const VictimRole kChangingLarge("changing-large", [](Progress& progress, std::uint64_t makes) {
  constexpr std::uint64_t kKeys = 40;
  const std::string value(4'000'000, 'x');
  const std::uint64_t before = bench::process_memory_bytes(getpid(), "VmHWM");
  Heap heap = Heap::open("large", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
  Blobs blobs = heap.root<Blobs>("blobs");
  for (std::uint64_t key = 0; key < kKeys; ++key) blobs.put(key, value);
  const ObjectSpace objects = heap.objects();
  on_threads(12, [&](unsigned thread) {
    Dice dice(thread);
    for (int step = 0; step < (makes != 0 ? 6 : 25); ++step) {
      if (makes != 0) {
        make_object(objects, value);  // `make` would first copy it.
      } else {
        ++(*as_named(blobs.find_for_write(dice.below(kKeys))))[0];
      }
    }
  });
  progress.started = bench::process_memory_bytes(getpid(), "VmHWM") - before;
  heap.destroy();
  progress.flushed = 1;
});

// Reports its peak in `started`.
const VictimRole kReadingLarge("reading-large", [](Progress& progress, std::uint64_t value_bytes) {
  constexpr std::size_t kBytes = 160 * kMiB;
  const std::uint64_t before = bench::process_memory_bytes(getpid(), "VmHWM");
  Heap heap = Heap::open("large", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
  fill(heap, kBytes, value_bytes);
  Blobs blobs = heap.root<Blobs>("blobs");
  // Changed values must be saved, so they make room more slowly than answers come.
  TaskGroup tasks;
  for (std::uint64_t key = 0; key < kBytes / value_bytes; ++key) {
    tasks.spawn([&, key] { ++(*as_named(blobs.find_for_write(key)))[0]; });
  }
  tasks.wait();
  progress.started = bench::process_memory_bytes(getpid(), "VmHWM") - before;
  heap.destroy();
  progress.flushed = 1;
});

// Reports its size in `started`.
const VictimRole kLocking("locking", [](Progress& progress, std::uint64_t locks_first) {
  const auto lock = [] { return mlockall(MCL_CURRENT | MCL_FUTURE) == 0; };
  const bool locked_first = locks_first != 0 && lock();
  const std::uint64_t before = anonymous_bytes();
  Heap heap = Heap::open("locked", {.runtime = Runtime({.budget_bytes = 128 * kMiB})});
  if (locked_first || lock()) {
    fill(heap, 128 * kMiB, kKiB);
    fill(heap, 128 * kMiB, 100 * kKiB);  // Segments must go back to make way for these.
    progress.started = anonymous_bytes() - before;
  }
  progress.flushed = 1;
  pause();
});

class BudgetTest : public PoolTest {
 protected:
  void SetUp() override {
    if (bench::kSanitized) GTEST_SKIP() << "a sanitizer's own memory would be measured";
    PoolTest::SetUp();
  }
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.capacity_bytes = 512 * kMiB}};
  }
  static std::uint64_t run(const VictimRole& role, std::uint64_t argument) {
    Victim victim(role, argument);
    return victim.kill_when([](const Progress& progress) { return progress.flushed != 0; }).started;
  }
};

TEST_F(BudgetTest, TheDefaultSurvivesASuddenEighthOfTheLimit) {
  EXPECT_NO_THROW(run(kBursting, 320 * kMiB));
}

TEST_F(BudgetTest, SpawnWaitsForAStackOrThrowsAtTheLimit) {
  if (bench::MemoryCap(48 * kMiB).report().json().find("cgroup") == std::string::npos) {
    GTEST_SKIP() << "this user may make no memory cgroup";
  }
  EXPECT_EQ(run(kSpawning, 1), kManyTasks);
  EXPECT_LT(run(kSpawning, 0), kManyTasks);
  EXPECT_EQ(run(kSpawningDeep, 0), 1000);
}

TEST_F(BudgetTest, KnownBugRootsWithNoHandleFillTheLimitThoughTheyKillNothing) {
  if (bench::MemoryCap(48 * kMiB).report().json().find("cgroup") == std::string::npos) {
    GTEST_SKIP() << "this user may make no memory cgroup";
  }
  const std::uint64_t made = run(kMakingRoots, 0);
  EXPECT_LT(made, kManyRoots);
  Heap heap = Heap::open("roots");
  EXPECT_EQ((heap.root<Cache<int, int>>(std::to_string(made - 1), 1000).get(1)), 1);
}

TEST_F(BudgetTest, AGroupWithTooManyObjectsForTheLimitThrows) {
  if (bench::MemoryCap(48 * kMiB).report().json().find("cgroup") == std::string::npos) {
    GTEST_SKIP() << "this user may make no memory cgroup";
  }
  for (const std::uint64_t makes : {0, 1}) {
    const std::uint64_t used = run(kGrowingGroup, makes);
    EXPECT_GT(used, kManyMembers / 10);
    EXPECT_LT(used, kManyMembers);
  }
}

TEST_F(BudgetTest, AGroupMayOutgrowItsShareWhereTheProcessHasRoom) {
  constexpr int kKeys = 40'000;
  Heap heap = Heap::open("group", {.runtime = Runtime({.budget_bytes = 16 * kMiB})});
  fill(heap, 20 * kMiB, kKiB);
  auto numbers = heap.root<HashMap<int, int>>("numbers");
  for (int key = 0; key < kKeys; ++key) numbers.put(key, key);
  heap.atomically([&](Group& group) {
    for (int key = 0; key < kKeys; ++key) {
      group.put(numbers, key, group.get(numbers, key).value_or(-1) + 1);
    }
  });
  for (int key = 0; key < kKeys; ++key) ASSERT_EQ(numbers.get(key), key + 1);
}

TEST_F(BudgetTest, ARuntimeGivesItsMemoryBackWheneverItsLastHeapCloses) {
  constexpr std::size_t kBudgetBytes = 64 * kMiB;
  const Runtime shared({.budget_bytes = kBudgetBytes});
  for (const std::size_t value_bytes : {10 * kKiB, 300 * kKiB}) {
    Heap heap = Heap::open("job", {.runtime = shared});
    const runtime::Arena& arena = runtime::core_of(heap.objects()).heap().engine().store().arena;
    fill(heap, kBudgetBytes / 2, value_bytes);
    Heap::open("brief", {.runtime = shared}).close();
    ASSERT_GT(arena.committed_bytes(), kBudgetBytes / 3);
    heap.close();
    EXPECT_TRUE(runtime::wait_no_later_than(Clock::now() + std::chrono::seconds(30), [&] {
      return arena.committed_bytes() < kBudgetBytes / 3;
    })) << arena.committed_bytes();
  }
}

TEST_F(BudgetTest, ADefaultBudgetTakesLittleMemoryBetweenTwoLooksAtItsLimit) {
  if (!MemoryCgroup::find("/")) GTEST_SKIP() << "this process is in no memory cgroup";
  std::atomic<const runtime::Arena*> arena{nullptr};
  std::atomic<std::size_t> at_last_look{0};
  const PauseAction look("limit.looking", [&] {
    if (arena != nullptr) at_last_look = arena.load()->committed_bytes();
  });
  Heap heap = Heap::open("growing", {.runtime = Runtime(RuntimeOptions{})});
  Blobs blobs = heap.root<Blobs>("blobs");
  arena = &runtime::core_of(heap.objects()).heap().engine().store().arena;
  at_last_look = arena.load()->committed_bytes();
  const std::string value(100 * kKiB, 'x');
  for (std::uint64_t key = 0; key < 1000; ++key) {
    blobs.put(key, value);
    const std::size_t committed_bytes = arena.load()->committed_bytes();
    ASSERT_LT(committed_bytes, at_last_look + (24 * kMiB));
  }
  heap.destroy();
}

// The allowance over it is for the threads' stacks, the streams, and one copy for each saver.
TEST_F(BudgetTest, HoldsWhileManyThreadsWriteLargeObjects) {
  for (const std::uint64_t makes : {0, 1}) {
    EXPECT_LT(run(kChangingLarge, makes), 96 * kMiB) << "makes: " << makes;
  }
}

// With no datagram to give their sizes first, as also when every server is late.
TEST_F(BudgetTest, HoldsWhileLargeObjectsArriveUnannounced) {
  cluster::ClusterOptions options = pool_options();
  options.environment.emplace_back("FARHEAP_FAULT_RULES=longest_datagram=0");
  start_pool(options);
  EXPECT_LT(run(kReadingLarge, 500'000), 96 * kMiB);
}

TEST_F(BudgetTest, DroppedTemporariesWaitInLineWithoutStacks) {
  constexpr std::size_t kTemporaries = 5000;
  Heap heap = Heap::open("scratch", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
  std::vector<Blobs> maps;
  for (std::size_t i = 0; i < kTemporaries; ++i)
    maps.emplace_back(heap.temporary<Blobs>()).put(1, "x");
  heap.flush();
  const std::uint64_t before = anonymous_bytes();
  pool().pause(cluster::NodeKind::kServer, 0);
  pool().pause(cluster::NodeKind::kServer, 1);
  maps.clear();
  sleep_for(std::chrono::milliseconds(300));
  EXPECT_LT(anonymous_bytes(), before + (16 * kMiB));
  pool().resume(cluster::NodeKind::kServer, 0);
  pool().resume(cluster::NodeKind::kServer, 1);
  for (std::size_t i = 0; i < kTemporaries; ++i) {
    ASSERT_FALSE(maps.emplace_back(heap.temporary<Blobs>()).contains(1));
  }
  maps.clear();
  heap.close();
}

TEST_F(BudgetTest, CoversContainersThatComeAndGo) {
  Heap heap = Heap::open("roots", {.runtime = Runtime({.budget_bytes = 8 * kMiB})});
  fill(heap, 16 * kMiB, kKiB);
  const std::uint64_t before = anonymous_bytes();
  constexpr std::uint64_t kRoots = 20'000;
  for (std::uint64_t root = 0; root < kRoots; ++root) {
    const std::string name = std::to_string(root);
    heap.root<Blobs>(name).put(root, name);
    if (root % 32 == 1) heap.remove_root(name);
  }
  EXPECT_LT(anonymous_bytes(), before + (6 * kMiB));
  EXPECT_GE(heap.stats().total.accesses, kRoots);
  for (std::uint64_t root = 0; root < kRoots; root += 32) {
    EXPECT_EQ(heap.root<Blobs>(std::to_string(root)).get(root), std::to_string(root));
  }
}

TEST_F(BudgetTest, IsWholeAgainAfterAClosedHeapAndALargeObject) {
  const Runtime runtime({.budget_bytes = 32 * kMiB});
  const auto resident_bytes_after_filling = [&](bool has_a_past) {
    Heap heap = Heap::open("past", {.runtime = runtime});
    if (has_a_past) {
      heap.root<Blobs>("large").put(0, std::string(4 * kMiB, 'x'));
      heap.root<Blobs>("large").erase(0);
      sleep_for(std::chrono::milliseconds(1500));
    }
    fill(heap, 96 * kMiB, kKiB);
    const std::uint64_t bytes = heap.residency().value_bytes;
    heap.root<Blobs>("unsaved").put(0, "left dirty");
    heap.destroy();
    return bytes;
  };
  const std::uint64_t at_first = resident_bytes_after_filling(false);
  EXPECT_GT(resident_bytes_after_filling(true), at_first / 10 * 9);
}

TEST_F(BudgetTest, HoldsWhenTheProgramLocksItsMemory) {
  for (const std::uint64_t locks_first : {0, 1}) {
    const std::uint64_t bytes = run(kLocking, locks_first);
    if (bytes == 0) GTEST_SKIP() << "this user may not lock memory";
    // Locking also fills the stacks of threads, and the allocator's spare room.
    EXPECT_LT(bytes, 160 * kMiB) << "locks first: " << locks_first;
  }
}

}  // namespace
}  // namespace farheap::testing
