// The order in which plain pointers and their objects are saved.
#include <gtest/gtest-spi.h>

#include <chrono>
#include <optional>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::plain_pointers {
namespace {

using namespace std::chrono_literals;
using Index = HashMap<int, Ptr<int>>;

runtime::CoreHeap& core(const Heap& heap) {
  return runtime::core_of(unwrap(heap.objects()).heap());
}

/// What a restart would find.
Heap take_over(std::string_view name) {
  return Heap::open(name, {.take_over = true, .wait_for_owner = Milliseconds(0)});
}

class PlainPointersTest : public SmallHeapTest {
 protected:
  Index index() { return heap().root<Index>("index"); }
  Ptr<int> store_new_object(Heap& objects) {
    const Ptr<int> pointer = objects.make<int>(7);
    index().put(1, pointer);
    objects.flush();
    heap().flush();
    return pointer;
  }
  /// Lets the background think that this long has passed, and do what it then would.
  void skip(Duration time) {
    runtime::CoreHeap& own = core(heap());
    wait_until([&] { return !own.barrier().is_running(); });
    own.engine().background().call([&] {
      const Instant now = Clock::now();
      own.barrier().tick(now);
      own.barrier().tick(now + time);
    });
    wait_until([&] { return !own.barrier().is_running(); });
  }
  static bool dangles_after_a_crash(std::string_view objects_heap) {
    Heap holder = take_over("test");
    std::optional<Heap> objects;
    if (objects_heap != "test") objects = take_over(objects_heap);
    const std::optional<Ptr<int>> pointer = holder.root<Index>("index").get(1);
    return pointer && !pointer->exists();
  }
};

TEST_F(PlainPointersTest, AFreeWaitsForThePointersErasure) {
  store_new_object(heap()).free();
  skip(1s);
  index().erase(1);
  EXPECT_FALSE(dangles_after_a_crash("test"));
}

TEST_F(PlainPointersTest, AFreeIsSavedThoughTheProgramNeverFlushes) {
  const Ptr<int> pointer = store_new_object(heap());
  pointer.free();
  skip(11s);
  const Heap successor = take_over("test");
  EXPECT_FALSE(pointer.exists());
}

TEST_F(PlainPointersTest, LimitAFreeThatIsSavedBeforeThePointersErasureDangles) {
  store_new_object(heap()).free();
  skip(11s);
  index().erase(1);
  EXPECT_TRUE(dangles_after_a_crash("test"));
}

TEST_F(PlainPointersTest, AFreeFollowsTheErasureOfAnotherHeapsPointer) {
  Heap objects = open_small_heap("objects");
  store_new_object(objects);
  index().take(1).value().free();
  objects.flush();
  EXPECT_FALSE(dangles_after_a_crash("objects"));
}

TEST_F(PlainPointersTest, SoDoesAGroupsFree) {
  Heap objects = open_small_heap("objects");
  store_new_object(objects);
  const Ptr<int> pointer = index().take(1).value();
  objects.atomically([&](Group& group) { group.free(pointer); });
  objects.flush();
  EXPECT_FALSE(dangles_after_a_crash("objects"));
}

TEST_F(PlainPointersTest, TwoHeapsThatFreeAtOnceDoNotWaitForEachOtherForEver) {
  Heap other = open_small_heap("other");
  other.root<Index>("index").put(1, heap().make<int>(1));
  store_new_object(other);
  other.flush();
  PauseGate first("flush.saved");
  other.root<Index>("index").take(1).value().free();
  std::jthread flusher([&] { heap().flush(); });
  first.wait_until_reached();
  index().take(1).value().free();
  other.root<Index>("index").put(2, nullptr);
  std::jthread second([&] { other.flush(); });
  wait_until([&] { return core(other).barrier().is_running(); });
  first.release();
  flusher.join();
  second.join();
  EXPECT_EQ(heap().objects().count() + other.objects().count(), 0U);
}

TEST_F(PlainPointersTest, KnownBugAPointerInAHeapWithNoRootOfPointersDangles) {
  Heap middle = open_small_heap("middle");
  Heap last = open_small_heap("last");
  auto root = heap().root<Ptr<Ptr<int>>>("root");
  root.store(middle.make<Ptr<int>>(last.make<int>(7)));
  heap().flush();
  const Ptr<Ptr<int>> link = root.load();
  const Ptr<int> pointer = link.load();
  link.store(nullptr);
  pointer.free();
  last.flush();
  const Heap successor = take_over("middle");
  const bool dangles = link.load() && !link.load().exists();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(dangles), "dangles");
}

class NewObjectInAnotherHeapTest : public PlainPointersTest {
 protected:
  static bool has_saved_all(const Heap& heap) {
    runtime::Outbox& outbox = core(heap).outbox();
    return outbox.is_saved(outbox.seal());
  }
};

TEST_F(NewObjectInAnotherHeapTest, IsSavedBeforeTheProgramHasItsPointer) {
  Heap objects = open_small_heap("objects");
  index();
  for (int i = 0; i < 20; ++i) {
    objects.make<int>(i);
    ASSERT_TRUE(has_saved_all(objects));
    objects.atomically([&](Group& group) { group.make<int>(i); });
    ASSERT_TRUE(has_saved_all(objects));
  }
}

TEST_F(NewObjectInAnotherHeapTest, IsSavedBeforeARootThatMayHoldItOpens) {
  // With the root's records local, nothing else in its opening waits.
  const std::uint64_t root = unwrap(index().space()).id();
  close_heap();
  heap().root_space("index", runtime::RootType::from_tag(Index::type_tag(), false).name);
  core(heap()).catalog().layouts().read(root);
  Heap objects = open_small_heap("objects");
  objects.make<int>(1);
  objects.flush();
  PauseGate sending("outbox.send");
  objects.make<int>(2);  // With no holder, it does not wait.
  sending.wait_until_reached();
  // The wait yields, and only then does the other task run.
  const auto ticket = core(objects).outbox().seal();
  TaskGroup tasks;
  tasks.spawn([&] {
    index();
    EXPECT_TRUE(core(objects).outbox().is_saved(ticket));
  });
  tasks.spawn([&] { sending.release(); });
  tasks.wait();
}

}  // namespace
}  // namespace farheap::testing::plain_pointers
