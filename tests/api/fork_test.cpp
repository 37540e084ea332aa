// The child of a fork cannot use its parent's heaps, and does them no harm.
#include <absl/base/config.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "base/pause_point.hpp"
#include "farheap/shared_ptr.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/one_of_each.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using ForkTest = SmallHeapTest;
using Counts = HashMap<std::uint64_t, std::uint64_t>;

// Returns the child's exit status, which is 0 if `body` returned true.
int run_in_child(FunctionRef<bool()> body) {
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    alarm(120);
    const int status = body() ? 0 : 1;
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
    _exit(status);  // What the parent's other threads held would count as leaked.
#endif
    std::exit(status);  // NOLINT(concurrency-mt-unsafe)
  }
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

bool throws_forked(FunctionRef<void()> call) {
  try {
    call();
  } catch (const Forked&) {
    return true;
  }
  return false;
}

std::size_t count_sockets() {
  std::size_t sockets = 0;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    sockets += file.is_socket() ? 1 : 0;
  }
  return sockets;
}

TEST_F(ForkTest, EveryInheritedHandleThrowsThoughOtherThreadsWereUsingIt) {
  std::optional<OneOfEach> handles(std::in_place, heap());
  const Runtime runtime({.budget_bytes = kSmallBudgetBytes});
  {
    const std::jthread busy([&](const std::stop_token& stop) {
      for (int i = 2; !stop.stop_requested(); ++i) {
        handles->queue.push_back(i);
        handles->queue.pop_front();
        handles->list.push_back(i);
        handles->list.pop_front();
        handles->cache.put(i % 1000, i);
        if (i % 100 == 0) heap().flush();
      }
    });
    for (int round = 0; round < 30; ++round) {
      ASSERT_EQ(run_in_child([&] {
                  const bool refused = handles->all_throw<Forked>() &&
                                       throws_forked([&] { heap().close(); }) &&
                                       throws_forked([&] { heap().destroy(); }) &&
                                       throws_forked([&] { runtime.budget_bytes(); });
                  handles.reset();
                  const Heap destroyed = std::move(heap());
                  return refused;
                }),
                0);
    }
  }
  EXPECT_EQ(handles->map.get(1), 1);
  heap().flush();
}

TEST_F(ForkTest, AChildsReadsNeverAnswerItsParents) {
  constexpr std::uint64_t kCounts = 300;
  auto counts = heap().root<Counts>("counts");
  for (std::uint64_t key = 0; key < kCounts; ++key) counts.put(key, 1000);
  close_heap();
  counts = heap().root<Counts>("counts");
  {
    const std::jthread updater([&] {
      for (std::uint64_t key = 0; key < kCounts; ++key) {
        counts.update(key, [](std::uint64_t& count) { ++count; });
        counts.ref(key).evict();
      }
    });
    for (int round = 0; round < 10; ++round) {
      EXPECT_EQ(run_in_child([&] { return throws_forked([&] { counts.get(kCounts); }); }), 0);
    }
  }
  for (std::uint64_t key = 0; key < kCounts; ++key) ASSERT_EQ(counts.get(key), 1001U);
}

TEST_F(ForkTest, AChildHoldsNoneOfItsParentsSocketsOrResidentObjects) {
  const std::size_t sockets_before = count_sockets();
  const Ptr<std::uint64_t> pointer = heap().make<std::uint64_t>(7U);
  pointer.evict();
  auto guard = pointer.read();
  const volatile std::uint64_t* const resident = &*guard;
  guard.reset();
  ASSERT_GT(count_sockets(), sockets_before);
  EXPECT_EQ(run_in_child([&] { return count_sockets() <= sockets_before && *resident == 0; }), 0);
}

TEST_F(ForkTest, GuardsThatWereHeldAcrossItStillReadAndCanBeReleased) {
  const Ptr<std::string> read = heap().make<std::string>(pattern(1, 100'000));
  const Ptr<int> written = heap().make<int>(5);
  ReadGuard<std::string> reader = read.read();
  WriteGuard<int> writer = written.write();
  heap().make<int>(0).free();  // It takes effect when the write guard ends.
  EXPECT_EQ(run_in_child([&] {
              const bool intact = *reader == pattern(1, 100'000) && (*writer)++ == 5;
              const bool refused = throws_forked([&] { writer.assign(7); });
              reader.reset();
              writer.reset();
              return intact && refused;
            }),
            0);
  EXPECT_EQ(*writer, 5);
}

// To queue the object would take locks that the parent's threads may have left held.
TEST_F(ForkTest, TheEndOfAnInheritedWriteGuardQueuesNothingForSaving) {
  const Ptr<int> number = heap().make<int>(5);
  heap().flush();
  WriteGuard<int> writer = number.write();
  const runtime::CoreSpace& objects = runtime::core_of(heap().objects());
  EXPECT_EQ(run_in_child([&] {
              const std::uint64_t before = objects.stats().dirty_bytes;
              ++*writer;
              writer.reset();
              return objects.stats().dirty_bytes == before;
            }),
            0);
}

TEST_F(ForkTest, AnInheritedWriteGuardOnALargeValueSavesNothing) {
  const Ptr<std::string> text = heap().make<std::string>("");
  text.store(pattern(1, 8000));
  WriteGuard<std::string> writer = text.write();
  const runtime::CoreSpace& objects = runtime::core_of(heap().objects());
  EXPECT_EQ(run_in_child([&] {
              const std::uint64_t before = objects.stats().write_backs;
              return (*writer).size() == 8000 && objects.stats().write_backs == before;
            }),
            0);
}

TEST_F(ForkTest, TasksThatWereWaitingGoOnOnlyInTheParent) {
  const Ptr<int> pointer = heap().make<int>(5);
  pointer.evict();
  bool may_end = false;
  int sum = 0;
  TaskGroup tasks;
  tasks.spawn([&] {
    wait_until([&] { return may_end; });
    sum += 1;
  });
  tasks.spawn([&] { sum += pointer.load(); });
  may_end = true;
  const int sum_at_fork = sum;
  EXPECT_EQ(
      run_in_child([&] { return throws_forked([&] { tasks.wait(); }) && sum == sum_at_fork; }), 0);
  tasks.spawn(
      [&] { EXPECT_EQ(run_in_child([&] { return throws_forked([&] { pointer.load(); }); }), 0); });
  tasks.wait();
  EXPECT_EQ(sum, 6);
}

TEST_F(ForkTest, AChildCanExec) {
  heap().root<Counts>("counts").put(1, 1);
  EXPECT_EQ(run_in_child([] { return execl("/bin/true", "true", nullptr) == 0; }), 0);
  heap().flush();
  EXPECT_EQ(heap().root<Counts>("counts").size(), 1U);
}

TEST_F(ForkTest, AChildCanOpenHeapsOfItsOwn) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  GTEST_SKIP() << "ThreadSanitizer does not let a child start a thread";
#endif
  Heap parents = Heap::open("parent's");
  // Its opens keep taking the locks that a child needs.
  const std::jthread opener([](const std::stop_token& stop) {
    while (!stop.stop_requested()) Heap::open("busy").root<Counts>("counts").put(1, 1);
  });
  for (int round = 0; round < 10; ++round) {
    ASSERT_EQ(run_in_child([] {
                Heap own = Heap::open("child's");
                own.root<Counts>("counts").update(1, [](std::uint64_t& count) { ++count; });
                own.close();
                try {
                  Heap::open("parent's");
                } catch (const HeapInUse&) {
                  return true;
                }
                return false;
              }),
              0);
  }
  EXPECT_EQ(Heap::open("child's").root<Counts>("counts").get(1), 10U);
  parents.flush();
}

TEST_F(ForkTest, InheritedOwnersFreeNothingInTheChildsOpening) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  GTEST_SKIP() << "ThreadSanitizer does not let a child start a thread";
#endif
  SharedPtr<int> settings = make_shared<int>(heap(), 7);
  const Ptr<int> object = settings.get();
  heap().root<SharedField<int>>("settings").store(SharedField<int>(settings));
  heap().flush();
  for (int child = 0; child < 2; ++child) {
    EXPECT_EQ(run_in_child([&] {
                const Heap own = Heap::open("test", {.take_over = true});
                settings.reset();
                return object.exists();
              }),
              0);
  }
}

// The child would have glibc's list of exit handlers locked for good.
TEST_F(ForkTest, WaitsForAnEndingThreadThatIsChangingTheExitHandlers) {
  const Ptr<int> number = heap().make<int>(1);
  for (const char* point : {"pins.adding_exit_handler", "pins.removing_exit_handler"}) {
    PauseGate changing(point);
    ReadGuard<int> guard;
    const std::jthread ending([&] { guard = number.read(); });
    changing.wait_until_reached();
    std::atomic<bool> is_released = false;
    const std::jthread releaser([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      is_released = true;
      changing.release();
    });
    EXPECT_EQ(run_in_child([&] { return is_released.load(); }), 0) << point;
  }
}

}  // namespace
}  // namespace farheap::testing
