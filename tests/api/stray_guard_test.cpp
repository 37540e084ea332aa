// A guard that has left its holder, when the holder ends, the process exits or forks, or the
// guard's new thread wants its object.
#include <absl/base/config.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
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
  reader = std::async(std::launch::async, [&]() -> std::optional<int> { return numbers.get(0); });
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

// Runs `body` on a thread that then stays until the process ends.
void on_a_living_thread(const std::function<void()>& body) {
  const auto done = std::make_shared<std::promise<void>>();
  std::thread([&body, done] {
    body();
    done->set_value();
    while (true) pause();
  }).detach();
  done->get_future().wait();
}

// It exits with 0 if its child saw the right bytes.
const VictimRole kForkingUnderStray("forking-under-stray", [](Progress&, std::uint64_t lives) {
  Heap heap = Heap::open("fork");
  Texts texts = heap.root<Texts>("texts");
  const auto text = [](int key) { return pattern(key, key == 0 ? 1'000'000 : 20'000); };
  for (int key = 0; key < 4; ++key) texts.put(key, text(key));
  std::array<ReadGuard<std::string>, 3> readers;
  WriteGuard<std::string> writer;
  const auto take = [&] {
    for (int i = 0; i < 10'000; ++i) texts.find(2);  // Its guard becomes a hazard slot.
    for (int key = 0; key < 3; ++key) readers.at(key) = texts.find(key);
    writer = texts.find_for_write(3);
  };
  lives != 0 ? on_a_living_thread(take) : on_a_new_thread(take);
  const pid_t child = fork();
  if (child == 0) {
    bool is_right = std::ranges::equal(*writer, text(3));
    writer.reset();
    for (int key = 0; key < 3; ++key) {
      is_right = is_right && *readers.at(key) == text(key);
      readers.at(key).reset();
    }
    _exit(is_right ? 0 : 1);
  }
  int status = 0;
  _exit(waitpid(child, &status, 0) == child && status == 0 ? 0 : 1);
});

TEST_F(StrayGuardTest, ShowsItsValueInTheChildOfAFork) {
  for (const std::uint64_t lives : {0, 1}) EXPECT_EQ(Victim(kForkingUnderStray, lives).wait(), 0);
}

// The forking thread goes on as a holder in the child.
TEST_F(StrayGuardTest, MayBeTakenInTheChildOfAFork) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  GTEST_SKIP() << "ThreadSanitizer allows no new thread after a fork";
#endif
  const pid_t child = fork();
  if (child == 0) {
    Heap own = Heap::open("child", {.timeout = 2s});
    Numbers numbers = own.root<Numbers>("numbers");
    numbers.put(0, 1);
    auto guard = numbers.find(0);
    on_a_new_thread([&] { guard.reset(); });
    numbers.put(0, 2);
    own.close();
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

enum ExitWay : std::uint8_t { kHolderLives = 1, kHeapIsStatic = 2, kExitsOnThread = 4, kWays = 8 };
using Change = void (*)(WriteGuard<std::string>&);
constexpr std::array<Change, 4> kChanges = {
    [](WriteGuard<std::string>&) {},
    [](WriteGuard<std::string>& guard) { std::ranges::fill(*guard, '!'); },
    [](WriteGuard<std::string>& guard) { guard.append(std::string(5000, '!')); },
    [](WriteGuard<std::string>& guard) { guard.assign("!"); },
};
constexpr int kStrayKeys = 16;

// Each change meets a value and an erasure, and is made by the holder and by the guard's user.
std::optional<std::string> unflushed_text(int key) {
  return key / 4 % 2 == 0 ? std::optional(pattern(key, 6000)) : std::nullopt;
}

const VictimRole kExitingUnderStray("exiting-under-stray", [](Progress&, std::uint64_t way) {
  // Only an exit on another thread, beside a static heap, waits out the timeout.
  const bool waits = (way & kHeapIsStatic) != 0 && (way & kExitsOnThread) != 0;
  Heap heap = Heap::open("exit", {.timeout = waits ? 2s : 1h});
  Texts texts = heap.root<Texts>("texts");
  for (int key = 0; key < kStrayKeys; ++key) texts.put(key, "flushed");
  heap.flush();
  for (int key = 0; key < kStrayKeys; ++key) {
    const std::optional<std::string> text = unflushed_text(key);
    text ? texts.put(key, *text) : void(texts.erase(key));
  }
  if ((way & kHeapIsStatic) != 0) {
    static const Heap ends_in_exit = std::move(heap);
  }
  std::array<WriteGuard<std::string>, kStrayKeys> guards;
  const auto change = [&](int first, int end) {
    for (int key = first; key < end; ++key) kChanges.at(key % 4)(guards.at(key));
  };
  const auto take = [&] {
    for (int key = 0; key < kStrayKeys; ++key) guards.at(key) = texts.find_for_write(key);
    change(0, kStrayKeys / 2);
  };
  (way & kHolderLives) != 0 ? on_a_living_thread(take) : on_a_new_thread(take);
  change(kStrayKeys / 2, kStrayKeys);
  const auto exit = [] { std::exit(0); };  // NOLINT(concurrency-mt-unsafe)
  (way & kExitsOnThread) != 0 ? std::thread(exit).join() : exit();
});

TEST_F(StrayGuardTest, AnExitUnderItSavesTheEarlierWrite) {
  for (std::uint64_t way = 0; way < kWays; ++way) {
    SCOPED_TRACE(way);
    ASSERT_EQ(Victim(kExitingUnderStray, way).wait(), 0);
    Heap heap = Heap::open("exit");
    for (int key = 0; key < kStrayKeys; ++key) {
      EXPECT_TRUE(heap.root<Texts>("texts").get(key) == unflushed_text(key)) << key;
    }
    heap.destroy();
  }
}

// Its worker is nearly always under a guard, with the value half changed.
const VictimRole kExitingBesideWorker("exiting-beside-worker", [](Progress&, std::uint64_t) {
  Heap heap = Heap::open("exit");
  Texts texts = heap.root<Texts>("texts");
  texts.put(0, "aa");
  std::atomic<int> rounds = 0;
  std::thread([&] {
    while (true) {
      auto guard = texts.find_for_write(0);
      const char next = static_cast<char>('b' + (rounds++ % 20));
      guard.resize(2 + (rounds % 100));
      for (char& letter : *guard) letter = next;
    }
  }).detach();
  while (rounds < 1000) std::this_thread::yield();
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(StrayGuardTest, AnExitBesideABusyHolderSavesAWholeValue) {
  ASSERT_EQ(Victim(kExitingBesideWorker, 0).wait(), 0);
  const std::string text = Heap::open("exit").root<Texts>("texts").get(0).value_or("a");
  EXPECT_GT(text.front(), 'a');
  EXPECT_EQ(text, std::string(text.size(), text.front()));
}

constexpr std::size_t kSqueezedBytes = 7 << 20;

// The budget has no room to restore the value, and the guard's user goes on writing.
const VictimRole kSqueezedBesideUser("squeezed-beside-user", [](Progress&, std::uint64_t) {
  static Heap heap = Heap::open("exit", {.runtime = Runtime({.budget_bytes = 32 << 20})});
  static Texts texts = heap.root<Texts>("texts");
  static std::span<char> in_use;
  static const Finally last{[] {
    try {
      texts.find(1);
    } catch (const UsageError&) {  // NOLINT(bugprone-empty-catch): the guard is still in the way.
    }
    on_a_new_thread([] { in_use.back() = '!'; });
  }};
  texts.put(2, std::string(16 << 20, 'z'));
  heap.flush();
  const auto other = texts.find(2);
  texts.put(1, std::string(kSqueezedBytes, 'a'));
  auto guard = texts.find_for_write(1);
  in_use = *guard;
  in_use.front() = '!';
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(StrayGuardTest, WithNoRoomToUndoItTheExitSavesNoneOfItsWrites) {
  ASSERT_EQ(Victim(kSqueezedBesideUser, 0).wait(), 0);
  EXPECT_TRUE(Heap::open("exit").root<Texts>("texts").get(1) == std::string(kSqueezedBytes, 'a'));
}

// The reader may be another of the thread's coroutines.
TEST_F(StrayGuardTest, ItsHolderNeverReadsHalfOfItsChange) {
  const auto pair = heap().make<std::array<int, 2>>();
  auto guard = pair.write();
  EXPECT_EQ(pair.load(), (std::array{0, 0}));
  on_a_new_thread([&] { (*guard)[0] = 1; });
  EXPECT_THROW(pair.load(), UsageError);
  on_a_new_thread([&] { (*guard)[1] = 1; });
  guard.reset();
  EXPECT_EQ(pair.load(), (std::array{1, 1}));
}

using KnownBugOfStrayGuards = SmallHeapTest;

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

}  // namespace
}  // namespace farheap::testing::stray_guard
