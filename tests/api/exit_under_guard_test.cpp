// `exit` ends no guard, yet the last flush must not wait for the guards of the thread that called
// it.
#include <absl/base/config.h>
#include <sysexits.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdlib>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "farheap/farheap.hpp"
#include "support/as_named.hpp"
#include "support/pool_test.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/lsan_interface.h>
#endif

namespace farheap::testing {
namespace {

enum class ExitPlace : std::uint8_t {
  kUpdate,
  kUntouchedGuard,
  kNestedTask,
  kBesideWaitingTask,
  kVectorUpdate,
  kChunkUpdate,
  kListUpdate,
  kOrderedUpdate,
  kGroup,
  kReadThroughGuard,
  kChangedGuard,
  kAssignedGuard,
  kGuardInWaitingTask,
  kHalfWritten,
};
constexpr int kKeysBeforeExit = 100;

[[noreturn]] void exit_in_success() { std::exit(0); }  // NOLINT(concurrency-mt-unsafe)

// With no end to the timeout, a flush that waits for the guard hangs the test.
const VictimRole kExiting("exiting", [](Progress& /*progress*/, std::uint64_t place) {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
  // In place of the check at exit, which from a task cannot see the thread's own locals.
  if (static_cast<ExitPlace>(place) == ExitPlace::kNestedTask) __lsan_do_leak_check();
#endif
  Heap heap = Heap::open("exit", {.timeout = std::chrono::hours(1)});
  auto map = heap.root<HashMap<int, int>>("map");
  auto ordered = heap.root<OrderedMap<int, int>>("ordered");
  auto vector = heap.root<Vector<int>>("vector");
  auto list = heap.root<List<int>>("list");
  for (int key = 0; key < kKeysBeforeExit; ++key) {
    list.push_back(key);
    map.put(key, key);
    ordered.put(key, key);
    vector.push_back(key);
  }
  const auto change_and_exit = [](int& value) {
    value = -1;
    exit_in_success();
  };
  TaskGroup tasks;
  switch (static_cast<ExitPlace>(place)) {
    case ExitPlace::kUpdate:
      return map.update(5, change_and_exit);
    case ExitPlace::kUntouchedGuard: {
      const auto guard = map.find_for_write(5);
      exit_in_success();
    }
    case ExitPlace::kNestedTask:
      return tasks.spawn([&] { map.update(5, [&](int&) { tasks.spawn(exit_in_success); }); });
    case ExitPlace::kBesideWaitingTask:
      tasks.spawn([&] { map.update(5, [](int&) { sleep_for(std::chrono::hours(1)); }); });
      exit_in_success();
    case ExitPlace::kVectorUpdate:
      return vector[kKeysBeforeExit - 1].update(change_and_exit);
    case ExitPlace::kChunkUpdate:
      return vector.update_chunks([&](std::span<int> values) { change_and_exit(values[0]); });
    case ExitPlace::kListUpdate:
      return list.front().update(change_and_exit);
    case ExitPlace::kOrderedUpdate:
      return ordered.update(5, change_and_exit);
    case ExitPlace::kGroup:
      return heap.atomically([&](Group& group) { group.update(map, 5, change_and_exit); });
    case ExitPlace::kReadThroughGuard:
      if (auto guard = map.find_for_write(5); *guard == 5) exit_in_success();
      return;
    case ExitPlace::kChangedGuard: {
      auto guard = map.find_for_write(5);
      return change_and_exit(*guard);
    }
    case ExitPlace::kAssignedGuard: {
      auto guard = map.find_for_write(5);
      guard.assign(-1);
      exit_in_success();
    }
    case ExitPlace::kGuardInWaitingTask:
      tasks.spawn([&] {
        auto guard = map.find_for_write(5);
        *guard = -1;
        sleep_for(std::chrono::hours(1));
      });
      exit_in_success();
    case ExitPlace::kHalfWritten: {
      auto texts = heap.root<HashMap<int, std::string>>("texts");
      texts.put(5, "aaaa");
      const int key = 5;
      WritePin pin = texts.space().write({reinterpret_cast<const char*>(&key), sizeof key});
      pin.bytes()[0] = 'b';  // With no `keep_old_value`.
      exit_in_success();
    }
  }
});

using Texts = HashMap<int, std::string>;
using TextGuard = WriteGuard<std::string>;

const std::vector<std::function<void(TextGuard&)>> kGuardedChanges = {
    [](TextGuard& guard) { std::ranges::fill(*guard, '!'); },
    [](TextGuard& guard) { guard.append("!"); },
    [](TextGuard& guard) { guard.append(std::string(5000, '!')); },
    [](TextGuard& guard) { guard.assign("!"); },
    [](TextGuard& guard) { guard.resize(1); },
    [](TextGuard& guard) {
      guard.resize(200'000);
      std::ranges::fill(*guard, '!');
    },
    [](TextGuard& guard) {
      guard.resize(0);
      guard.append(std::string(200'000, '!'));
    },
};
// Zero stands for a key that is erased.
constexpr std::array<std::size_t, 4> kGuardedSizes = {0, 100, 8192, 100'000};
const int kGuardedKeys = static_cast<int>(kGuardedChanges.size() * kGuardedSizes.size());

std::optional<std::string> text_before_guard(int key) {
  const std::size_t bytes = kGuardedSizes[key % kGuardedSizes.size()];
  if (bytes == 0) return std::nullopt;
  return std::string(bytes, static_cast<char>('A' + key));
}

const VictimRole kExitingUnderMany("exiting-under-many", [](Progress&, std::uint64_t in_task) {
  Heap heap = Heap::open("exit");
  auto texts = heap.root<Texts>("texts");
  for (int key = 0; key < kGuardedKeys; ++key) texts.put(key, "flushed");
  heap.flush();
  for (int key = 0; key < kGuardedKeys; ++key) {
    const std::optional<std::string> text = text_before_guard(key);
    text ? texts.put(key, *text) : void(texts.erase(key));
  }
  std::vector<TextGuard> guards;
  const auto change_all = [&] {
    for (int key = 0; key < kGuardedKeys; ++key) {
      guards.push_back(texts.find_for_write(key));
      kGuardedChanges[key / kGuardedSizes.size()](guards.back());
    }
  };
  TaskGroup tasks;
  if (in_task == 0) {
    change_all();
  } else {
    tasks.spawn([&] {
      change_all();
      sleep_for(std::chrono::hours(1));
    });
    while (std::ssize(guards) != kGuardedKeys) yield();
  }
  exit_in_success();
});

constexpr std::size_t kTooLargeToCopyBytes = 5 << 20;

const VictimRole kExitingUnderHuge("exiting-under-huge", [](Progress&, std::uint64_t) {
  Heap heap = Heap::open("exit", {.runtime = Runtime({.budget_bytes = 16 << 20})});
  auto texts = heap.root<Texts>("texts");
  texts.put(1, std::string(kTooLargeToCopyBytes, 'a'));
  auto guard = texts.find_for_write(1);
  (*guard)[0] = 'b';
  exit_in_success();
});

enum class Squeeze : std::uint8_t { kFullOutbox, kGrownValue, kOtherObject };

// It finishes a write of 'b', and exits under a guard that has no room to keep that.
const VictimRole kExitingSqueezed("exiting-squeezed", [](Progress&, std::uint64_t number) {
  const auto squeeze = static_cast<Squeeze>(number);
  setenv("FARHEAP_FAULT_RULES", "round_trip=20ms", 1);  // NOLINT(concurrency-mt-unsafe)
  Heap heap = Heap::open("exit", {.runtime = Runtime({.budget_bytes = 32 << 20})});
  auto texts = heap.root<Texts>("texts");
  if (squeeze == Squeeze::kOtherObject) {
    texts.put(2, std::string(12 << 20, 'z'));
    texts.ref(2).evict();
  }
  texts.put(1, std::string((squeeze == Squeeze::kOtherObject ? 7 : 9) << 20, 'a'));
  (*as_named(texts.find_for_write(1)))[0] = 'b';
  auto guard = texts.find_for_write(1);
  try {
    if (squeeze == Squeeze::kGrownValue) guard.append("!");
    (*guard)[0] = 'c';
    if (squeeze == Squeeze::kOtherObject) texts.find(2);
  } catch (const BudgetExceeded&) {
    if (squeeze == Squeeze::kFullOutbox) throw;  // The pool is well, so that one only waits.
  }
  exit_in_success();
});

// It exits with 0 if every thread got its guards.
const VictimRole kSharingHuge("sharing-huge", [](Progress&, std::uint64_t) {
  setenv("FARHEAP_FAULT_RULES", "round_trip=20ms", 1);  // NOLINT(concurrency-mt-unsafe)
  Heap heap = Heap::open("exit", {.runtime = Runtime({.budget_bytes = 32 << 20})});
  auto texts = heap.root<Texts>("texts");
  texts.put(1, std::string(9 << 20, 'a'));
  on_threads(4, [&](unsigned) { ++(*as_named(texts.find_for_write(1)))[0]; });
  exit_in_success();
});

using ExitUnderGuardTest = PoolTest;

TEST_F(ExitUnderGuardTest, UndoesAnyNumberOfChangesOfAnySize) {
  for (const std::uint64_t in_task : {0, 1}) {
    ASSERT_EQ(Victim(kExitingUnderMany, in_task).wait(), 0);
    Heap heap = Heap::open("exit");
    for (int key = 0; key < kGuardedKeys; ++key) {
      EXPECT_TRUE(heap.root<Texts>("texts").get(key) == text_before_guard(key)) << key;
    }
    heap.destroy();
  }
}

TEST_F(ExitUnderGuardTest, SavesAValueThatIsTooLargeToCopyBeforeItChanges) {
  ASSERT_EQ(Victim(kExitingUnderHuge, 0).wait(), 0);
  EXPECT_TRUE(Heap::open("exit").root<Texts>("texts").get(1) ==
              std::string(kTooLargeToCopyBytes, 'a'));
}

TEST_F(ExitUnderGuardTest, GivesOutNoValueThatItCouldNotRestore) {
  for (const Squeeze squeeze :
       {Squeeze::kFullOutbox, Squeeze::kGrownValue, Squeeze::kOtherObject}) {
    SCOPED_TRACE(static_cast<int>(squeeze));
    EXPECT_EQ(Victim(kExitingSqueezed, static_cast<std::uint64_t>(squeeze)).wait(), 0);
    Heap heap = Heap::open("exit");
    const std::string text = heap.root<Texts>("texts").get(1).value_or("?");
    EXPECT_EQ(text.front(), 'b');
    EXPECT_EQ(text.back(), 'a');
    heap.destroy();
  }
}

TEST_F(ExitUnderGuardTest, AGuardThatOthersWantStillWaitsForASoundPoolToKeepItsValue) {
  ASSERT_EQ(Victim(kSharingHuge, 0).wait(), 0);
  EXPECT_EQ(Heap::open("exit").root<Texts>("texts").get(1).value_or("?").front(), 'e');
}

TEST_F(ExitUnderGuardTest, TheCopyOfAnOldValueGivesWayToItsHoldersOtherObjects) {
  Heap heap = Heap::open("exit", {.runtime = Runtime({.budget_bytes = 32 << 20})});
  const auto canvas = heap.make<std::string>(7 << 20, 'a');
  const auto source = heap.make<std::string>(12 << 20, 'b');
  source.evict();
  auto guard = canvas.write();
  (*guard)[0] = 'c';
  EXPECT_EQ((*source.read())[0], 'b');
}

TEST_F(ExitUnderGuardTest, SavesEveryFinishedWriteAndNoOther) {
  for (std::uint64_t place = 0; static_cast<ExitPlace>(place) != ExitPlace::kHalfWritten; ++place) {
    SCOPED_TRACE(place);
    ASSERT_EQ(Victim(kExiting, place).wait(), 0);
    Heap heap = Heap::open("exit");
    for (int key = 0; key < kKeysBeforeExit; ++key) {
      ASSERT_EQ((heap.root<HashMap<int, int>>("map").get(key)), key);
      ASSERT_EQ((heap.root<OrderedMap<int, int>>("ordered").get(key)), key);
      ASSERT_EQ(heap.root<Vector<int>>("vector").at(key), key);
    }
    EXPECT_EQ(heap.root<List<int>>("list").front().load(), 0);
    heap.destroy();
  }
}

TEST_F(ExitUnderGuardTest, FailsAtOnceIfAnUnsavedObjectIsHalfWritten) {
  ASSERT_EQ(Victim(kExiting, static_cast<std::uint64_t>(ExitPlace::kHalfWritten)).wait(), EX_IOERR);
  Heap heap = Heap::open("exit");
  const auto map = heap.root<HashMap<int, int>>("map");
  EXPECT_FALSE(
      (heap.root<HashMap<int, std::string>>("texts").get(5).value_or("").starts_with('b')));
  for (int key = 0; key < kKeysBeforeExit; ++key) EXPECT_EQ(map.get(key), key);
}

}  // namespace
}  // namespace farheap::testing
