// Races between writes and barriers, each of them forced.
#include <future>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class OrderingTest : public SmallHeapTest {
 protected:
  static ObjectSpace space_of(Heap& heap) {
    return heap.root<HashMap<std::string, std::string>>("map").space();
  }
};

TEST_F(OrderingTest, ACountSeesAWriteThatEndedDuringAnEarlierCount) {
  const ObjectSpace space = space_of(heap());
  PauseGate gate("write.marked");
  std::jthread writer([&] { space.put("key", "value"); });
  gate.wait_until_reached();
  auto earlier = std::async(std::launch::async, [&] { return space.count(); });
  earlier.wait_for(std::chrono::milliseconds(200));
  gate.release();
  writer.join();
  earlier.get();
  EXPECT_EQ(space.count(), 1U);
}

TEST_F(OrderingTest, AFlushEndsAndCoversObjectsThatKeepMovingUnderConstantEviction) {
  constexpr std::uint64_t kKeys = 12'000;
  constexpr unsigned kThreads = 3;
  auto map = heap().root<HashMap<std::uint64_t, std::string>>("growing");
  // An object's size is its version, and each write moves it.
  std::vector<std::atomic<std::size_t>> sizes(kKeys);
  std::vector<std::size_t> covered(kKeys);
  {
    std::atomic<std::uint64_t> writes{0};
    std::vector<std::jthread> writers;
    writers.reserve(kThreads);
    for (unsigned thread = 0; thread < kThreads; ++thread) {
      writers.emplace_back([&, thread](const std::stop_token& stop) {
        for (Dice dice(thread); !stop.stop_requested(); ++writes) {
          const std::uint64_t key = (dice.below(kKeys / kThreads) * kThreads) + thread;
          map.put(key, std::string(sizes[key] + 32, 'x'));
          sizes[key] += 32;
        }
      });
    }
    wait_until([&] { return writes > 30 * kKeys; });
    std::ranges::copy(sizes, covered.begin());
    heap().flush();
  }
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  const auto saved = successor.root<decltype(map)>("growing");
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    ASSERT_GE(saved.get(key).value_or("").size(), covered[key]);
  }
}

TEST(WriteBackRoom, NoSaverCanTakeAnothersShare) {
  using runtime::Saver;
  runtime::Arena arena(kSmallBudgetBytes);
  runtime::WriteBackRoom room(arena);
  const auto all = static_cast<std::int64_t>(room.allowance_bytes());
  room.take({all, 0, 0});
  EXPECT_FALSE(room.admits(Saver::kEviction));
  EXPECT_TRUE(room.admits(Saver::kBarrier));
  EXPECT_TRUE(room.admits(Saver::kCaller));
  room.take({0, all, 0});
  room.give_back({all, 0, 0});
  EXPECT_TRUE(room.admits(Saver::kEviction));
  EXPECT_FALSE(room.admits(Saver::kBarrier));
}

TEST_F(OrderingTest, ObjectsThatManyThreadsMakeAreSavedBeforeWhatRefersToThem) {
  constexpr unsigned kThreads = 4;
  using Latest = HashMap<unsigned, Ptr<std::uint64_t>>;
  for (int round = 0; round < 4; ++round) {
    Heap owner = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
    auto latest = owner.root<Latest>("latest");
    for (const auto& [thread, pointer] : latest) ASSERT_EQ(pointer.load(), thread);
    std::atomic<int> saves{0};
    std::jthread usurper([&] {
      wait_until([&] { return saves > 200; });
      Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)}).close();
    });
    on_threads(kThreads, [&](unsigned thread) {
      try {
        for (Dice dice(thread);; ++saves) {
          const std::uint64_t value = thread;
          ObjectId id;
          for (auto i = dice.below(40) + 1; i != 0; --i) id = owner.make<std::uint64_t>(value).id();
          latest.put(thread, Ptr<std::uint64_t>(id));
          latest.ref(thread).evict();
        }
      } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch)
      }
    });
  }
}

TEST_F(OrderingTest, AFirstCopyFollowsOneThatAnotherThreadHasStaged) {
  const ObjectSpace space = space_of(heap());
  constexpr int kKeys = 300;
  std::atomic<int> turn{0};
  on_threads(2, [&](unsigned thread) {
    for (int key = 0; key < kKeys; ++key) {
      wait_until([&] { return turn % 2 == static_cast<int>(thread); });
      space.put_first(std::to_string(key), thread == 0 ? "old" : "new");
      ++turn;
    }
  });
  close_heap();
  for (int key = 0; key < kKeys; ++key) {
    ASSERT_EQ(space_of(heap()).read(std::to_string(key)).bytes(), "new");
  }
}

TEST_F(OrderingTest, AFlushCoversAnErasureThatALaterWriteCancels) {
  const ObjectSpace space = space_of(heap());
  space.put("key", "old");
  heap().flush();
  {
    const PauseAction rewrite("flush.saved", [space] { space.put("key", "new"); });
    space.erase_last("key");
    heap().flush();
  }
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_NE(space_of(successor).read("key").bytes(), "old");
}

TEST_F(OrderingTest, AnOrdinaryWriteThatIsSavedFirstStillFollowsWhatItRefersTo) {
  const ObjectSpace space = space_of(heap());
  space.put("holder", "......");
  space.put("target", "......");
  heap().flush();
  std::vector<runtime::Ticket> saved_at_send;
  const PauseAction note("outbox.send", [&] {
    saved_at_send.push_back(runtime::core_of(space).heap().outbox().saved_ticket());
  });
  // On the background thread, so that nothing is sent between these.
  const PauseAction write("flush.started", [&] {
    space.put_first("target", "exists");
    space.put("holder", "target");
    space.write("holder").save_first();
  });
  heap().flush();
  ASSERT_EQ(saved_at_send.size(), 2U);
  EXPECT_LT(saved_at_send[0], saved_at_send[1]);
}

TEST_F(OrderingTest, AFreeDuringABarriersAttachmentsWaitsForTheNextBarrier) {
  // In the first barrier, it and another thread each erase a key. It holds up the second.
  struct Eraser : SpaceAttachment {
    void before_flush() override {
      if (std::exchange(erased, true)) return wait_until([this] { return released.load(); });
      std::jthread([this] { space().erase_last("theirs"); }).join();
      space().erase_last("own");
    }
    using SpaceAttachment::SpaceAttachment;
    bool erased = false;
    std::atomic<bool> released{false};
  };
  const ObjectSpace space = space_of(heap());
  space.put("own", "value");
  space.put("theirs", "value");
  heap().flush();
  const auto eraser = std::make_shared<Eraser>(space);
  space.attachment([&]() -> std::shared_ptr<SpaceAttachment> { return eraser; });
  heap().flush();
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_FALSE(space_of(successor).read("own"));
  EXPECT_TRUE(space_of(successor).read("theirs"));
  eraser->released = true;
}

TEST_F(OrderingTest, AHeapThatEndsUnderItsOwnWriteGuardClosesWithTheGuard) {
  // With this timeout, a destructor that waits for its caller hangs the test.
  const HeapOptions options{.timeout = std::chrono::hours(1),
                            .runtime = Runtime({.budget_bytes = kSmallBudgetBytes})};
  {
    WritePin guard;
    {
      Heap ending = Heap::open("other", options);
      const ObjectSpace space = space_of(ending);
      for (const char* key : {"guarded", "plain", "freed"}) space.put(key, "old");
      guard = space.write("guarded");
      space.erase_last("freed");
    }
    guard.assign("new");
  }
  Heap other = Heap::open("other", options);
  EXPECT_EQ(space_of(other).read("guarded").bytes(), "new");
  EXPECT_EQ(space_of(other).read("plain").bytes(), "old");
  EXPECT_FALSE(space_of(other).read("freed"));
}

TEST_F(OrderingTest, AHeapThatEndsUnderItsOwnWriteGuardSavesTheRestAtOnce) {
  WritePin guard;
  {
    Heap ending = open_small_heap("other");
    for (const char* key : {"guarded", "plain"}) space_of(ending).put(key, "old");
    guard = space_of(ending).write("guarded");
  }
  std::jthread([] {
    Heap successor = Heap::open("other", {.take_over = true, .wait_for_owner = Milliseconds(0)});
    EXPECT_EQ(space_of(successor).read("plain").bytes(), "old");
  }).join();
}

TEST_F(OrderingTest, AHeapThatEndsUnderAnotherHeapsWriteGuardIsStillFlushed) {
  const HeapOptions options{.runtime = Runtime({.budget_bytes = std::size_t{8} << 20})};
  {
    const WritePin guard = space_of(heap()).write("key");
    Heap other = Heap::open("other", options);
    space_of(other).put("key", "value");
  }
  Heap other = Heap::open("other", options);
  EXPECT_EQ(space_of(other).read("key").bytes(), "value");
}

}  // namespace
}  // namespace farheap::testing
