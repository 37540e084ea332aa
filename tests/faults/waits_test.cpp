// A call waits only for what it needs, gives up at its timeout, and names what it waited for.
#include <atomic>
#include <future>
#include <latch>
#include <thread>

#include "farheap/ordered_map.hpp"
#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::faults::waits {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Counts = HashMap<int, int>;

class Waits : public FaultTest {
 protected:
  void cut_off() { network().block(kMe, "server-*"); }
  /// Leaves a root with one entry, in a heap that is open again with nothing local.
  void open_with_roots(std::initializer_list<const char*> names,
                       std::chrono::seconds timeout = kShortDeadline) {
    {
      Heap earlier = open_heap();
      for (const char* name : names) earlier.root<Counts>(name).put(1, 1);
    }
    open({.timeout = timeout});
  }
};

class CallersInLine : public Waits, public ::testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Calls, CallersInLine, ::testing::Values("size", "root", "sequence"),
                         [](const auto& call) { return call.param; });

TEST_P(CallersInLine, DoNotAddUpTheirTimeouts) {
  constexpr unsigned kCallers = 16;
  start(2);
  {
    Heap earlier = open_heap();
    earlier.root<Vector<int>>("sequence").push_back(1);
  }
  open_with_roots({"used", "unused"});
  Counts used = heap().root<Counts>("used");
  cut_off();
  used.put(2, 2);
  const Instant started = Clock::now();
  testing::on_threads(kCallers, [&](unsigned /*caller*/) {
    const auto call = [&] {
      if (GetParam() == "size") used.size();
      if (GetParam() == "root") heap().root<Counts>("unused");
      if (GetParam() == "sequence") heap().root<Vector<int>>("sequence");
    };
    EXPECT_THROW(call(), Unavailable);
  });
  EXPECT_LT(Clock::now() - started, kShortDeadline * kCallers / 2);
  network().heal();
}

// The outbox of this budget holds 1 MiB, so each MiB takes a slow round trip.
TEST_F(Waits, AFlushGoesOnForAsLongAsSavesDo) {
  constexpr int kValues = 30'000;
  start(2);
  const Runtime runtime({.budget_bytes = 64 * kMiB});
  Heap large = Heap::open("test", {.timeout = kShortDeadline, .runtime = runtime});
  auto texts = large.root<HashMap<int, std::string>>("texts");
  const std::string value(1000, 'x');
  for (int key = 0; key < kValues; ++key) texts.put(key, value);

  network().delay(kMe, "server-*", 150ms);
  const Instant started = Clock::now();
  large.flush();
  EXPECT_GT(Clock::now() - started, kShortDeadline);
  large.close();
  network().heal();
  open();
  EXPECT_EQ((heap().root<HashMap<int, std::string>>("texts").size()), kValues);
}

// A large budget makes one batch of them all, and the link carries 2 MiB in each round trip.
TEST_F(Waits, ACloseGoesOnThoughOneBatchTakesLongerThanTheTimeout) {
  constexpr int kValues = 40;
  start(2);
  Heap large = Heap::open("test", {.timeout = 1s, .runtime = Runtime({.budget_bytes = 8 * kGiB})});
  auto texts = large.root<HashMap<int, std::string>>("texts");
  for (int key = 0; key < kValues; ++key) texts.put(key, std::string(kMiB, 'x'));
  network().delay(kMe, "server-*", 120ms);
  large.close();
  network().heal();
  open();
  EXPECT_EQ((heap().root<HashMap<int, std::string>>("texts").size()), kValues);
}

TEST_F(Waits, AFlushThatWaitsForFreesSendsItsWritesAllTheSame) {
  start(2);
  open({.timeout = 1s});
  Counts counts = heap().root<Counts>("counts");
  counts.put(1, 1);
  runtime::CoreSpace& space = runtime::core_of(counts.space());
  runtime::PendingFrees& frees = space.heap().catalog().pending_frees();
  frees.add_temporary(space);
  EXPECT_THROW(heap().flush(), Unavailable);
  EXPECT_TRUE(eventually([&] { return space.dirty_bytes() == 0; }));
  frees.remove_temporary(space);
}

TEST_F(Waits, AnOpenRootIsHadWhileAnotherIsBeingFetched) {
  start(2);
  open_with_roots({"hot", "cold"}, 30s);
  ASSERT_EQ(heap().root<Counts>("hot").get(1), 1);
  cut_off();
  const std::uint64_t misses = heap().stats().total.misses;
  auto cold = std::async(std::launch::async, [&] { return heap().root<Counts>("cold").get(1); });
  ASSERT_TRUE(eventually([&] { return heap().stats().total.misses != misses; }));
  EXPECT_EQ(heap().root<Counts>("hot").get(1), 1);
  network().heal();
  EXPECT_EQ(cold.get(), 1);
}

TEST_F(Waits, EvictNeedsOnlyItsOwnShard) {
  constexpr Keys kSome{0, 40};
  start(4);
  open_with(kKeys, {.timeout = kShortDeadline});
  pool().pause(NodeKind::kCoordinator, 0);
  pool().pause(NodeKind::kServer, 0);
  table().write(kKeys, 2);
  ASSERT_THROW(heap().flush(), Unavailable);
  table().write(kSome, 3);
  std::atomic<int> stuck{0};
  testing::on_threads(kSome.end, [&](unsigned key) {
    try {
      table().map().ref(key).evict();
    } catch (const Unavailable&) {
      ++stuck;
    }
  });
  EXPECT_LT(stuck, kSome.size());
  EXPECT_EQ(table().count_local(kSome), stuck);
  pool().resume(NodeKind::kServer, 0);
  pool().resume(NodeKind::kCoordinator, 0);
  insist([&] { heap().flush(); });
}

TEST_F(Waits, AFlushedMapIsCountedWhileOtherWritesCannotBeSaved) {
  start(2);
  open({.timeout = kShortDeadline});
  Counts other = heap().root<Counts>("other");
  table().write(kManyKeys, 1);
  heap().flush();
  pool().kill(NodeKind::kServer, 0);
  other.put(1, 1);
  ASSERT_THROW(heap().flush(), Unavailable);
  std::size_t size = 0;
  insist([&] { size = table().map().size(); });
  EXPECT_EQ(size, kManyKeys.size());
  pool().restart(NodeKind::kServer, 0);
  insist([&] { heap().flush(); });
}

TEST_F(Waits, ACountPassesAFlushThatWaitsForAGuardOnAnotherMap) {
  start(2);
  open_with_roots({"guarded", "counted"});
  Counts guarded = heap().root<Counts>("guarded");
  Counts counted = heap().root<Counts>("counted");
  guarded.put(1, 2);
  const auto guard = guarded.find_for_write(1);
  std::async(std::launch::async, [&] {
    const auto blames_a_guard = ThrowsMessage<Unavailable>(HasSubstr("write guard"));
    EXPECT_THAT([&] { heap().flush(); }, blames_a_guard);
    counted.put(2, 2);
    EXPECT_EQ(counted.size(), 2);
    for (int key = 0; key < 20'000; ++key) counted.put(key, key);  // Too many to be listed.
    EXPECT_EQ(counted.size(), 20'000);
    EXPECT_THAT([&] { guarded.size(); }, blames_a_guard);
  }).get();
}

// An exit under a guard flushes in this way.
TEST_F(Waits, WritesAreSavedAroundAGuardThatAnEarlierFlushWaitsFor) {
  start(2);
  open_with_roots({"guarded", "later"});
  Counts guarded = heap().root<Counts>("guarded");
  Counts later = heap().root<Counts>("later");
  auto pushed = heap().root<Vector<int>>("pushed");
  guarded.put(1, 2);
  auto guard = guarded.find_for_write(1);
  *guard = 3;
  std::async(std::launch::async, [&] { EXPECT_THROW(heap().flush(), Unavailable); }).get();
  later.put(1, 4);
  pushed.push_back(5);
  runtime::core_of(later.space()).heap().barrier().flush({runtime::Flush::Scope::kUnguarded});

  Heap next = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_EQ(next.root<Counts>("later").get(1), 4);
  EXPECT_EQ(next.root<Vector<int>>("pushed").size(), 1);
  guard.reset();
  EXPECT_THROW(heap().flush(), Fenced);
}

class BesideOtherSaves : public Waits, public ::testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(HeldUp, BesideOtherSaves,
                         ::testing::Values("flush", "count", "tail", "chunk", "free"),
                         [](const auto& what) { return what.param; });

TEST_P(BesideOtherSaves, AWaitForAnUpdateEndsAtTheTimeout) {
  start(2);
  open_with_roots({"guarded", "busy"});
  Counts guarded = heap().root<Counts>("guarded");
  Counts busy = heap().root<Counts>("busy");
  auto numbers = heap().root<Vector<int>>("numbers");
  const Ptr<int> object = heap().make<int>(1);
  numbers.push_back(1);
  insist([&] { heap().flush(); });
  numbers.push_back(2);

  std::latch entered(1);
  std::latch may_leave(1);
  const std::jthread stuck([&] {
    const auto stay = [&](int& /*value*/) {
      entered.count_down();
      may_leave.wait();
    };
    if (GetParam() == "tail") return numbers[1].update(stay);
    if (GetParam() == "chunk") return numbers[0].update(stay);
    if (GetParam() == "free") return object.update(stay);
    guarded.put(1, 2);
    guarded.update(1, stay);
  });
  entered.wait();
  if (GetParam() == "free") {
    runtime::CoreHeap& open = runtime::core_of(busy.space()).heap();
    open.catalog().pending_frees().add_awaited(
        [object] {
          object.update([](int& /*value*/) {});
          return std::vector<detail::Claim>();
        },
        open.engine().store().arena, [](auto&, const auto&) {});
  }

  const std::jthread writer([&](const std::stop_token& stop) {
    // Should the wait not end, this does, and the test fails.
    const Instant give_up = Clock::now() + 20 * kShortDeadline;
    while (!stop.stop_requested()) {
      ASSERT_LT(Clock::now(), give_up);
      busy.put(1, 2);
      insist([&] { busy.ref(1).evict(); });
    }
  });
  EXPECT_THROW(GetParam() == "count" ? void(guarded.size()) : heap().flush(), Unavailable);
  may_leave.count_down();
}

class ALoopOfUpdates : public Waits, public ::testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Of, ALoopOfUpdates, ::testing::Values("key", "tail", "chunk"),
                         [](const auto& what) { return what.param; });

TEST_P(ALoopOfUpdates, DoesNotStarveAFlush) {
  start(2);
  open_with_roots({"counts"}, 10s);
  auto numbers = heap().root<Vector<int>>("numbers");
  numbers.push_back(0);
  heap().flush();
  numbers.push_back(0);
  Counts counts = heap().root<Counts>("counts");
  const std::size_t index = GetParam() == "tail" ? 1 : 0;

  std::atomic<int> ended{0};
  std::jthread writer([&](const std::stop_token& stop) {
    const auto count_slowly = [](int& count) {
      std::this_thread::sleep_for(100ms);
      return ++count;
    };
    try {
      while (!stop.stop_requested()) {
        ended = GetParam() == "key" ? counts.update(1, count_slowly)
                                    : numbers[index].update(count_slowly);
      }
    } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch)
    }
  });
  int flushed = 0;
  for (int round = 0; round < 3; ++round) {
    const int before = ended;
    ASSERT_TRUE(eventually([&] { return (flushed = ended) != before; }));
    heap().flush();
  }

  Heap next = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_GE(GetParam() == "key" ? next.root<Counts>("counts").get(1).value_or(0)
                                : next.root<Vector<int>>("numbers").at(index),
            flushed);
  writer.request_stop();
  writer.join();
  EXPECT_THROW(heap().flush(), Fenced);
}

// The push awaits the last chunk under the sequence's lock, so the flush awaits only that lock.
TEST_F(Waits, ALoopOfUpdatesDoesNotStarveAFlushBehindAPush) {
  start(2);
  open_with_roots({"counts"}, 10s);
  auto numbers = heap().root<Vector<int>>("numbers");
  numbers.push_back(0);
  heap().flush();  // The next push needs the chunk, and not only the stage.

  std::atomic<int> updates{0};
  std::jthread pusher;
  const std::jthread updater([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      numbers[0].update([&](int& count) {
        updates = ++count;
        std::this_thread::sleep_for(20ms);
      });
    }
  });
  ASSERT_TRUE(eventually([&] { return updates > 0; }));
  pusher = std::jthread([&] { numbers.push_back(0); });
  const int before = updates;
  ASSERT_TRUE(eventually([&] { return updates > before + 10; }));

  EXPECT_NO_THROW(heap().flush());
}

class AStoppedProgram : public Waits, public ::testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Calls, AStoppedProgram, ::testing::Values("flush", "read", "count"),
                         [](const auto& call) { return call.param; });

TEST_P(AStoppedProgram, DoesNotBlameThePoolForItsOwnStop) {
  constexpr auto kTimeout = 6s;
  start(2);
  OtherOwner owner(pool(), "client-other", kTimeout);
  owner.run({"write 0 10 1", "evict 0 10", "count"});
  network().block("client-other", "server-*");
  if (GetParam() == "flush") owner.run({"write 0 10 2"});
  owner.start(GetParam() + " 0 1");
  std::this_thread::sleep_for(300ms);
  owner.pause();
  std::this_thread::sleep_for(kTimeout);
  owner.resume();
  std::this_thread::sleep_for(100ms);
  network().heal();
  EXPECT_EQ(owner.answer(), "done");
}

// Its merges would be more than the room for groups holds.
TEST_F(Waits, AnErasureInALocalLeafSkipsAMergeThatWouldWait) {
  constexpr int kEntries = 100'000;
  constexpr auto kTimeout = 20s;
  start(2);
  open({.timeout = kTimeout});
  auto map = heap().root<OrderedMap<int, std::int64_t>>("ordered");
  for (int key = 0; key < kEntries; ++key) map.put(key, key);
  heap().flush();
  cut_off();
  for (int key = 0; key < kEntries; ++key) {
    const Instant started = Clock::now();
    if (key % 5 != 0) map.erase(key);
    ASSERT_LT(Clock::now() - started, kTimeout / 2);
  }
  EXPECT_EQ(map.size(), kEntries / 5);
  network().heal();
}

}  // namespace
}  // namespace farheap::faults::waits
