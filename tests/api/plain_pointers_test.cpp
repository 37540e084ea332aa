// The order in which plain pointers and their objects are saved.
#include <gtest/gtest-spi.h>

#include <atomic>
#include <chrono>
#include <optional>
#include <sstream>
#include <string>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::plain_pointers {

struct Hidden {
  Ptr<int> pointer;
};

}  // namespace farheap::testing::plain_pointers

template <>
struct farheap::Codec<farheap::testing::plain_pointers::Hidden> {
  using Hidden = testing::plain_pointers::Hidden;
  static void encode(const Hidden& hidden, std::string& out) {
    out +=
        std::to_string(hidden.pointer.id().heap) + ' ' + std::to_string(hidden.pointer.id().number);
  }
  static Hidden decode(std::string_view bytes) {
    ObjectId id;
    std::istringstream(std::string(bytes)) >> id.heap >> id.number;
    return {Ptr<int>(id)};
  }
};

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
  /// Lets the background think that this long has passed, and do what it then would. With `from`,
  /// it thinks that the last free came so late.
  void skip(Duration time, Duration from = {}) {
    runtime::CoreHeap& own = core(heap());
    wait_until([&] { return !own.barrier().is_running(); });
    own.engine().background().call([&] {
      const Instant now = Clock::now();
      if (from != Duration{}) own.note_plain_free();
      own.barrier().tick(now + from);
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

TEST_F(PlainPointersTest, AProgramThatNeverStopsFreeingGetsItsRoomAndEachFreeItsTime) {
  const Ptr<int> early = heap().make<int>(1);
  const Ptr<int> late = store_new_object(heap());
  early.free();
  skip(1s);
  late.free();
  skip(61s, /*from=*/60s);
  index().erase(1);
  const Heap successor = take_over("test");
  EXPECT_FALSE(early.exists());
  EXPECT_TRUE(late.exists());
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

TEST_F(PlainPointersTest, AFreeFollowsARemovalFromAnObjectOfAHeapWithNoRoot) {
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
  EXPECT_FALSE(link.load());
}

TEST_F(PlainPointersTest, KnownBugATakeoverOfOnlyOneOfTwoHeapsDangles) {
  Heap objects = open_small_heap("objects");
  const Ptr<int> pointer = store_new_object(objects);
  index().erase(1);
  Heap holder = take_over("test");
  pointer.free();
  objects.flush();
  const bool dangles = holder.root<Index>("index").contains(1) && !pointer.exists();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(dangles), "dangles");
}

/// Its heap of objects saves nothing while it is stalled, as in an outage of its pool.
class NewObjectInAnotherHeapTest : public PlainPointersTest {
 protected:
  void SetUp() override {
    PlainPointersTest::SetUp();
    objects_ = open_small_heap("objects");
    index().put(0, heap().make<int>(0));
    heap().atomically([](Group& group) { group.make<int>(0); });
    objects_->atomically([](Group& group) { group.make<int>(0); });
    objects_->flush();
    heap().flush();
  }
  void TearDown() override {
    objects_.reset();
    PlainPointersTest::TearDown();
  }
  /// Holds up all that is queued after it.
  void stall_objects() {
    core(*objects_).outbox().send_between_groups([this](client::Done done) {
      resume_ = std::move(done);
      is_stalled_ = true;
    });
    wait_until([&] { return is_stalled_.load(); });
  }
  void resume_objects() {
    core(*objects_).engine().background().call([&] { resume_(nullptr); });
  }
  static bool has_saved_all(const Heap& heap) {
    runtime::Outbox& outbox = core(heap).outbox();
    return outbox.is_saved(outbox.seal());
  }
  /// Resumes the objects once the holder's batch is seen to wait, and flushes the holder.
  void expect_flush_waits_for_objects() {
    std::atomic<bool> has_waited = false;
    const PauseAction waiting("outbox.awaits_other_heap", [&] { has_waited = true; });
    std::atomic<bool> is_flushed = false;
    const std::jthread flusher([&] {
      heap().flush();
      is_flushed = true;
      EXPECT_TRUE(has_saved_all(*objects_));
    });
    wait_until([&] { return has_waited || is_flushed; });
    EXPECT_FALSE(is_flushed);
    resume_objects();
  }

  std::optional<Heap> objects_;

 private:
  client::Done resume_;
  std::atomic<bool> is_stalled_ = false;
};

TEST_F(NewObjectInAnotherHeapTest, IsSavedBeforeItsPointer) {
  stall_objects();
  index().put(1, objects_->make<int>(1));
  expect_flush_waits_for_objects();
}

TEST_F(NewObjectInAnotherHeapTest, IsSavedBeforeAGroupThatStoresItsPointer) {
  stall_objects();
  Ptr<int> pointer;
  objects_->atomically([&](Group& group) { pointer = group.make<int>(1); });
  Index pointers = index();
  heap().atomically([&](Group& group) { group.put(pointers, 1, pointer); });
  expect_flush_waits_for_objects();
}

TEST_F(NewObjectInAnotherHeapTest, IsSavedBeforeANewObjectThatPointsToIt) {
  stall_objects();
  heap().make<Ptr<int>>(objects_->make<int>(1));
  expect_flush_waits_for_objects();
}

TEST_F(NewObjectInAnotherHeapTest, IsSavedBeforeAPointerThatACodecHides) {
  const auto root = heap().root<Hidden>("hidden");
  stall_objects();
  root.store({objects_->make<int>(1)});
  expect_flush_waits_for_objects();
}

TEST_F(NewObjectInAnotherHeapTest, KnownBugItsPointerDanglesIfOnlyItsHeapIsTakenOver) {
  stall_objects();
  const Ptr<int> pointer = objects_->make<int>(1);
  index().put(1, pointer);
  const Heap successor = take_over("objects");
  EXPECT_THROW(objects_->flush(), Fenced);
  heap().flush();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pointer.exists()), "exists");
}

TEST_F(NewObjectInAnotherHeapTest, HoldsUpNeitherItsMakerNorAHeapWithNoPointerToIt) {
  stall_objects();
  objects_->make<int>(1);
  index().put(1, heap().make<int>(1));
  heap().flush();
  EXPECT_FALSE(has_saved_all(*objects_));
  resume_objects();
}

TEST_F(NewObjectInAnotherHeapTest, TwoHeapsThatPointIntoEachOtherNeverWaitInACircle) {
  on_threads(2, [&](unsigned thread) {
    ObjectId last;
    for (int i = 0; i < 200; ++i) {
      Heap& next = i % 2 == 0 ? heap() : *objects_;
      const ObjectId before = last;
      if (thread == 0) last = next.make<ObjectId>(before).id();
      if (thread == 1)
        next.atomically([&](Group& group) { last = group.make<ObjectId>(before).id(); });
    }
  });
  heap().flush();
  objects_->flush();
  EXPECT_TRUE(has_saved_all(heap()) && has_saved_all(*objects_));
}

}  // namespace
}  // namespace farheap::testing::plain_pointers
