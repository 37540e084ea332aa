// The order in which plain pointers and their objects are saved.
#include <sysexits.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <exception>
#include <memory>
#include <optional>
#include <sstream>
#include <string>
#include <thread>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::plain_pointers {

struct Hidden {
  Ptr<int> pointer;
};

struct Owner {
  UniqueField<int> owned;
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
  void skip(Duration time, Duration from = {}) { skip(core(heap()), time, from); }
  static void skip(runtime::CoreHeap& own, Duration time, Duration from = {}) {
    wait_until([&] { return !own.barrier().is_running(); });
    own.engine().background().call([&] {
      const Instant now = Clock::now();
      if (from != Duration{}) own.barrier().note_plain_free();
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
    return pointer && *pointer && !pointer->exists();
  }
};

TEST_F(PlainPointersTest, AFreeWaitsForThePointersErasure) {
  store_new_object(heap()).free();
  skip(1s);
  index().erase(1);
  EXPECT_FALSE(dangles_after_a_crash("test"));
}

// So many moves start a barrier, which empties the list of their marks.
TEST_F(PlainPointersTest, SoItDoesBesideManyMovesOfOwningFields) {
  auto jobs = heap().root<Queue<Owner>>("jobs");
  for (int job = 0; job < 1000; ++job) jobs.push_back({make_unique<int>(heap(), job)});
  store_new_object(heap()).free();
  skip(1h + 1s, /*from=*/1h);  // So the free stays young, however long the moves take.
  while (const auto job = jobs.pop_front()) job->owned.load();
  wait_until([&] { return !core(heap()).barrier().is_running(); });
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

TEST_F(PlainPointersTest, SoItDoesOnceTheHeapWithTheRootHasClosed) {
  Heap middle = open_small_heap("middle");
  Heap last = open_small_heap("last");
  const auto link = middle.make<Ptr<int>>(last.make<int>(7));
  heap().root<Ptr<Ptr<int>>>("root").store(link);
  close_heap();
  const Ptr<int> pointer = link.load();
  link.store(nullptr);
  pointer.free();
  last.flush();
  const Heap successor = take_over("middle");
  EXPECT_FALSE(link.load());
}

// With no end to the timeout, a flush that waits for the guard hangs these tests.
Heap open_patiently(std::string_view name) { return Heap::open(name, {.timeout = 1h}); }

TEST_F(PlainPointersTest, AHeapWithAFreeEndsUnderAWriteGuardOnTheHolder) {
  std::optional<Heap> objects = open_patiently("objects");
  const Ptr<int> pointer = store_new_object(*objects);
  Index pointers = index();
  pointers.put(1, nullptr);
  pointer.free();
  {
    auto guard = pointers.find_for_write(1);
    *guard = nullptr;
    objects.reset();
  }
  objects = open_small_heap("objects");
  EXPECT_FALSE(pointer.exists());
  EXPECT_FALSE(dangles_after_a_crash("objects"));
}

const VictimRole kFreeingAtExit("freeing-at-exit", [](Progress&, std::uint64_t can_be_undone) {
  Heap objects = open_patiently("objects");
  Heap holder = open_patiently("test");
  Index pointers = holder.root<Index>("index");
  objects.root<HashMap<int, int>>("numbers").put(1, 2);
  if (can_be_undone != 0) {
    auto guard = pointers.find_for_write(1);
    std::exchange(*guard, nullptr).free();
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  }
  pointers.take(1).value().free();
  auto texts = holder.root<HashMap<std::string, std::string>>("texts");
  texts.put("key", "aaaa");
  WritePin pin = texts.space().write("key");
  pin.bytes()[0] = 'b';  // With no `keep_old_value`.
  std::exit(0);          // NOLINT(concurrency-mt-unsafe)
});

TEST_F(PlainPointersTest, AnExitUnderAWriteGuardOnTheHolderSavesWritesAndDanglesNothing) {
  for (const bool can_be_undone : {true, false}) {
    Heap objects = take_over("objects");
    store_new_object(objects);
    objects.root<HashMap<int, int>>("numbers").clear();
    close_heap();
    objects.close();
    EXPECT_EQ(Victim(kFreeingAtExit, can_be_undone).wait(), can_be_undone ? 0 : EX_IOERR);
    EXPECT_FALSE(dangles_after_a_crash("objects"));
    objects = take_over("objects");
    EXPECT_EQ((objects.root<HashMap<int, int>>("numbers").get(1)), 2);
  }
}

class OneTakeoverTest : public PlainPointersTest,
                        public ::testing::WithParamInterface<const char*> {};

TEST_P(OneTakeoverTest, LeavesNoPointerOfBusyThreadsDangling) {
  constexpr int kThreads = 3;
  constexpr int kKeysEach = 64;
  std::optional<Heap> objects = open_small_heap("objects");
  std::optional<Heap> successor;
  const auto expect_no_other_error = [](auto work) {
    try {
      work();
    } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch)
    }
  };
  std::atomic<int> steps = 0;
  std::atomic<bool> is_over = false;
  Index pointers = index();
  on_threads(kThreads + 1, [&](unsigned thread) {
    if (thread == kThreads) {
      wait_until([&] { return steps >= 3000; });
      successor = take_over(GetParam());
      is_over = true;
      return;
    }
    expect_no_other_error([&] {
      for (int step = 0; !is_over; ++step, ++steps) {
        const int key = (static_cast<int>(thread) * kKeysEach) + (step % kKeysEach);
        const std::optional<Ptr<int>> old = pointers.get(key);
        pointers.put(key, objects->make<int>(key));
        if (old) old->free();
        if (step % 100 == 99) (thread == 0 ? heap() : *objects).flush();
      }
    });
  });
  expect_no_other_error([&] { objects->close(); });
  expect_no_other_error([&] { heap().close(); });
  close_heap();
  successor.reset();
  objects = open_small_heap("objects");
  int found = 0;
  for (int key = 0; key < kThreads * kKeysEach; ++key) {
    const std::optional<Ptr<int>> pointer = index().get(key);
    if (!pointer) continue;
    ++found;
    EXPECT_EQ(pointer->load(), key);
  }
  EXPECT_GE(found, kKeysEach);
}

INSTANTIATE_TEST_SUITE_P(EitherHeap, OneTakeoverTest, ::testing::Values("test", "objects"),
                         [](const auto& heap) { return std::string(heap.param); });

/// The holder has removed its pointer to an object of another heap, and has not saved that.
class UnsavedRemovalTest : public PlainPointersTest {
 protected:
  void SetUp() override {
    PlainPointersTest::SetUp();
    objects_ = open_small_heap("objects");
    pointer_ = store_new_object(*objects_);
    index().erase(1);
    holder_ = core(heap()).shared();
  }
  void TearDown() override {
    holder_.reset();
    successor_.reset();
    objects_.reset();
    PlainPointersTest::TearDown();
  }
  void lose_removal() {
    successor_ = take_over("test");
    wait_until([&] { return holder_->outbox().has_failed(); });
  }
  void expect_object_is_kept() {
    objects_->flush();
    ASSERT_TRUE(pointer_.exists());
    objects_->close();
    objects_ = open_small_heap("objects");
    EXPECT_EQ(successor_->root<Index>("index").get(1).value().load(), 7);
  }
  void expect_free_is_saved() {
    pointer_.free();
    objects_->flush();
    EXPECT_EQ(objects_->objects().count(), 0U);
  }

  std::optional<Heap> objects_;
  std::shared_ptr<runtime::CoreHeap> holder_;
  std::optional<Heap> successor_;
  Ptr<int> pointer_;
};

TEST_F(UnsavedRemovalTest, ATakeoverOfTheHolderDropsALaterFree) {
  lose_removal();
  pointer_.free();
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, ATakeoverOfTheHolderDropsAFreeThatWasWaiting) {
  pointer_.free();
  lose_removal();
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, AFreeIsDroppedIfTheHolderFailsWhileSavingForIt) {
  std::atomic<bool> is_stalled = false;
  holder_->outbox().send_between_groups([&](const client::Done&) { is_stalled = true; });
  wait_until([&] { return is_stalled.load(); });
  pointer_.free();
  std::jthread flusher([&] { objects_->flush(); });
  wait_until([&] { return holder_->barrier().is_running(); });
  lose_removal();
  flusher.join();
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, TheBackgroundDropsTheFreeToo) {
  pointer_.free();
  lose_removal();
  skip(core(*objects_), 1s);
  skip(core(*objects_), 61s, /*from=*/60s);
  EXPECT_TRUE(pointer_.exists());
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, AFreeIsDroppedThoughTheFencedHolderHasClosed) {
  lose_removal();
  EXPECT_THROW(heap().close(), Fenced);
  pointer_.free();
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, AFreeIsDroppedInAHeapThatOpensBeforeTheProgramIsTold) {
  objects_->close();
  holder_->engine().background().call(
      [&] { holder_->outbox().fail(std::make_exception_ptr(Fenced("a server has refused"))); });
  objects_ = open_small_heap("objects");
  pointer_.free();
  objects_->flush();
  lose_removal();
  expect_object_is_kept();
}

// The program has been told that the removal is lost, and acts on it all the same.
TEST_F(UnsavedRemovalTest, LimitAHeapThatOpensAfterTheErrorSavesTheFree) {
  objects_->close();
  lose_removal();
  EXPECT_THROW(heap().close(), Fenced);
  objects_ = open_small_heap("objects");
  expect_free_is_saved();
  EXPECT_FALSE(successor_->root<Index>("index").get(1).value().exists());
}

TEST_F(UnsavedRemovalTest, AGroupsFreeIsDropped) {
  lose_removal();
  objects_->atomically([&](Group& group) { group.free(pointer_); });
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, SoIsOneThatAGroupMadeUnderAWriteGuard) {
  {
    const auto guard = objects_->make<int>(0).write();
    objects_->atomically([&](Group& group) { group.free(pointer_); });
  }
  lose_removal();
  expect_object_is_kept();
}

TEST_F(UnsavedRemovalTest, ALaterFreeOfAnOwnerLeavesWhatItOwns) {
  const Ptr<Owner> owner = objects_->make<Owner>(Owner{make_unique<int>(*objects_, 8)});
  lose_removal();
  owner.free();
  objects_->flush();
  EXPECT_EQ(objects_->objects().count(), 3U);
}

TEST_F(UnsavedRemovalTest, AWaitingFreeOfAnOwnerFencesItsHeapOnceTheWritesAreSaved) {
  const Ptr<Owner> owner = objects_->make<Owner>(Owner{make_unique<int>(*objects_, 8)});
  owner.free();
  pointer_.store(9);
  lose_removal();
  EXPECT_THROW(objects_->close(), Fenced);
  objects_ = open_small_heap("objects");
  EXPECT_EQ(objects_->objects().count(), 3U);
  EXPECT_EQ(pointer_.load(), 9);
}

TEST_F(UnsavedRemovalTest, OwnersStillFreeTheirObjects) {
  UniquePtr<int> owner = make_unique<int>(*objects_, 8);
  pointer_.free();
  lose_removal();
  owner.reset();
  objects_->flush();
  EXPECT_EQ(objects_->objects().count(), 1U);
}

TEST_F(UnsavedRemovalTest, ObjectsThatAreMadeAfterTheLossAreFreed) {
  objects_->close();
  objects_ = open_small_heap("objects");
  lose_removal();
  objects_->make<int>(8).free();
  pointer_.free();
  objects_->flush();
  EXPECT_EQ(objects_->objects().count(), 1U);
}

TEST_F(UnsavedRemovalTest, ATakeoverOfAFlushedHolderDropsNoFree) {
  heap().flush();
  lose_removal();
  expect_free_is_saved();
}

TEST_F(UnsavedRemovalTest, NorDoesOneOfAHeapWithNoPointers) {
  Heap numbers = open_small_heap("numbers");
  numbers.root<HashMap<int, int>>("numbers").put(1, 1);
  successor_ = take_over("numbers");
  EXPECT_THROW(numbers.close(), Fenced);
  expect_free_is_saved();
}

TEST_F(UnsavedRemovalTest, NorDoesAHandover) {
  successor_ = Heap::open("test", {.ask_for_handover = true});
  expect_free_is_saved();
  EXPECT_FALSE(successor_->root<Index>("index").contains(1));
}

TEST_F(UnsavedRemovalTest, NorDoesAClose) {
  close_heap();
  expect_free_is_saved();
}

TEST_F(UnsavedRemovalTest, NorDoesADestruction) {
  heap().destroy();
  expect_free_is_saved();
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
  /// Returns once the holder's batch waits for the objects.
  void start_saving_holder() {
    std::atomic<bool> has_waited = false;
    const PauseAction waiting("outbox.awaits_other_heap", [&] { has_waited = true; });
    core(heap()).start_flush();
    wait_until([&] { return has_waited.load(); });
  }
  void expect_holder_is_fenced() {
    EXPECT_THROW(heap().close(), Fenced);
    close_heap();
    EXPECT_TRUE(index().contains(0));
    EXPECT_FALSE(index().contains(1));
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

TEST_F(NewObjectInAnotherHeapTest, ItsPointerIsNeverSavedIfOnlyItsHeapIsTakenOver) {
  stall_objects();
  index().put(1, objects_->make<int>(1));
  const Heap successor = take_over("objects");
  EXPECT_THROW(objects_->flush(), Fenced);
  expect_holder_is_fenced();
}

TEST_F(NewObjectInAnotherHeapTest, NorIsAPointerThatWasWaiting) {
  stall_objects();
  index().put(1, objects_->make<int>(1));
  start_saving_holder();
  const Heap successor = take_over("objects");
  expect_holder_is_fenced();
}

TEST_F(NewObjectInAnotherHeapTest, NorIsOneThatIsStoredOnceTheFencedHeapHasClosed) {
  stall_objects();
  Ptr<int> pointer;
  objects_->atomically([&](Group& group) { pointer = group.make<int>(1); });
  const Heap successor = take_over("objects");
  EXPECT_THROW(objects_->close(), Fenced);
  index().put(1, pointer);
  expect_holder_is_fenced();
}

TEST_F(NewObjectInAnotherHeapTest, NorIsOneThatACodecHides) {
  const auto root = heap().root<Hidden>("hidden");
  heap().flush();
  stall_objects();
  root.store({objects_->make<int>(1)});
  const Heap successor = take_over("objects");
  expect_holder_is_fenced();
  EXPECT_FALSE(heap().root<Hidden>("hidden").load().pointer);
}

TEST_F(NewObjectInAnotherHeapTest, ItsLossRefusesNoPointerToAnEarlierOrALaterObject) {
  const Ptr<int> earlier = objects_->make<int>(1);
  objects_->close();
  objects_ = open_small_heap("objects");
  objects_->make<int>(0);
  stall_objects();
  objects_->make<int>(2);
  index().put(1, earlier);
  start_saving_holder();
  Heap successor = take_over("objects");
  EXPECT_THROW(objects_->close(), Fenced);
  index().put(2, successor.make<int>(3));
  index().put(3, earlier);
  index().put(4, heap().make<int>(4));
  close_heap();
  EXPECT_EQ(index().get(1).value().load(), 1);
  EXPECT_EQ(index().get(2).value().load(), 3);
}

TEST_F(NewObjectInAnotherHeapTest, AHandoverOfItsHeapRefusesNoPointer) {
  index().put(1, objects_->make<int>(1));
  const Heap successor = Heap::open("objects", {.ask_for_handover = true});
  close_heap();
  EXPECT_EQ(index().get(1).value().load(), 1);
}

TEST_F(NewObjectInAnotherHeapTest, NorDoesADestruction) {
  stall_objects();
  index().put(1, objects_->make<int>(1));
  start_saving_holder();
  objects_->destroy();
  close_heap();
  EXPECT_TRUE(index().contains(1));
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
