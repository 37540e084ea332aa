// A guard that has left its holder, when the holder ends, the process exits or forks, or the
// guard's new thread wants its object.
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <future>
#include <thread>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::stray_guard {
namespace {

using namespace std::chrono_literals;
using Texts = HashMap<int, std::string>;
using Numbers = HashMap<int, int>;
using StrayGuardTest = SmallHeapTest;

template <class Body>
auto on_a_new_thread(Body body) {
  return std::async(std::launch::async, body).get();
}

struct Finally {
  ~Finally() { action(); }
  std::function<void()> action;
};

TEST_F(StrayGuardTest, IsNotUndoneByItsHoldersLastDestructors) {
  Numbers numbers = heap().root<Numbers>("numbers");
  numbers.put(0, 1);
  heap().flush();
  WriteGuard<int> guard;
  std::promise<void> is_ending;
  std::future<std::optional<int>> reader;
  std::thread holder([&] {
    // It is made before farheap's own state, and so ends after that.
    thread_local const Finally last{[&] {
      heap().flush();
      is_ending.set_value();
      std::this_thread::sleep_for(1200ms);
    }};
    guard = numbers.find_for_write(0);
    *guard = 2;
  });
  is_ending.get_future().wait();
  reader = std::async(std::launch::async, [&] { return numbers.get(0); });
  holder.join();
  guard.reset();
  EXPECT_EQ(reader.get(), 2);
}

// The guard's user writes through its reference after the exit has undone the guard.
const VictimRole kExitingBesideUser("exiting-beside-user", [](Progress&, std::uint64_t on_thread) {
  static Heap heap = Heap::open("exit");
  static Numbers numbers = heap.root<Numbers>("numbers");
  static int* in_use = nullptr;
  static const Finally last{[] {
    numbers.put(0, *numbers.get(0) + 1);
    on_a_new_thread([] { *in_use = -2; });
  }};
  const auto exit_under_guard = [] {
    numbers.put(0, 1);
    auto guard = numbers.find_for_write(0);
    on_a_new_thread([&] { *(in_use = &*guard) = -1; });
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  };
  on_thread != 0 ? std::thread(exit_under_guard).join() : exit_under_guard();
});

TEST_F(StrayGuardTest, OnceTheExitHasUndoneItNoneOfItsWritesIsSaved) {
  for (const std::uint64_t on_thread : {0, 1}) {
    ASSERT_EQ(Victim(kExitingBesideUser, on_thread).wait(), 0);
    EXPECT_EQ(Heap::open("exit").root<Numbers>("numbers").get(0), 2);
  }
}

// As a coroutine does that has resumed on another thread.
TEST_F(StrayGuardTest, AWriteThatWaitsForItThrowsInTheEnd) {
  Heap hasty = Heap::open("hasty", {.timeout = 2s});
  Texts texts = hasty.root<Texts>("texts");
  texts.put(0, "old");
  auto guard = on_a_new_thread([&] { return texts.find(0); });
  EXPECT_THROW(texts.put(0, "new"), Unavailable);
  EXPECT_EQ(texts.get(0), "old");
  guard.reset();
  texts.put(0, "new");
  EXPECT_EQ(texts.get(0), "new");
}

using KnownBugOfStrayGuards = SmallHeapTest;

TEST_F(KnownBugOfStrayGuards, TheHolderReadsHalfOfAnotherThreadsChange) {
  const auto pair = heap().make<std::array<int, 2>>();
  auto guard = pair.write();
  on_a_new_thread([&] { (*guard)[0] = 1; });
  EXPECT_EQ(pair.load(), (std::array{1, 0}));
  on_a_new_thread([&] { (*guard)[1] = 1; });
}

TEST_F(KnownBugOfStrayGuards, TheChildOfAForkReadsZeros) {
  const auto number = heap().make<int>(7);
  const auto guard = on_a_new_thread([&] { return number.read(); });
  const pid_t child = fork();
  if (child == 0) _exit(*guard);
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  EXPECT_EQ(WEXITSTATUS(status), 0);
}

TEST_F(KnownBugOfStrayGuards, FreesWaitForAsLongAsTheHoldersWriteGuardsOverlap) {
  struct Box {
    UniqueField<int> content;
  };
  const auto box = heap().make<Box>(Box{make_unique<int>(heap(), 1)});
  auto first = box.write();
  const Ptr<int> replaced = first->content.get();
  first->content = make_unique<int>(heap(), 2);
  auto second = heap().make<int>(0).write();
  on_a_new_thread([&] { first.reset(); });
  EXPECT_TRUE(replaced.exists());
  second.reset();
  EXPECT_FALSE(replaced.exists());
}

const VictimRole kExitingUnderStray("exiting-under-stray", [](Progress&, std::uint64_t) {
  Heap heap = Heap::open("exit", {.timeout = 2s});
  Numbers numbers = heap.root<Numbers>("numbers");
  numbers.put(0, 1);
  auto guard = on_a_new_thread([&] { return numbers.find_for_write(0); });
  *guard = 2;
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(KnownBugOfStrayGuards, AnExitUnderOneFailsAndLosesTheKeysUnflushedWrite) {
  EXPECT_EQ(Victim(kExitingUnderStray, 0).wait(), EX_IOERR);
  EXPECT_NE(Heap::open("exit").root<Numbers>("numbers").get(0), 2);
}

}  // namespace
}  // namespace farheap::testing::stray_guard
