// Races between writes and barriers, each forced at a pause point, and misses at a thread's exit.
#include <future>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "runtime/heap/open_heap.hpp"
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

TEST_F(OrderingTest, AFlushCoversAnErasureThatALaterWriteCancels) {
  const ObjectSpace space = space_of(heap());
  space.put("key", "old");
  heap().flush();
  {
    const PauseAction rewrite("flush.saved", [space] { space.put("key", "new"); });
    space.erase_last("key");
    heap().flush();
  }
  Heap successor = Heap::open("test", {.take_over = true});
  EXPECT_NE(space_of(successor).read("key").bytes(), "old");
}

TEST_F(OrderingTest, AnOrdinaryWriteThatIsSavedFirstStillFollowsWhatItRefersTo) {
  const ObjectSpace space = space_of(heap());
  space.put("holder", "......");
  space.put("target", "......");
  heap().flush();
  std::vector<runtime::Ticket> saved_at_send;
  const PauseAction note("outbox.send", [&] {
    saved_at_send.push_back(space.internal().heap().outbox().saved_ticket());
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

TEST_F(OrderingTest, AThreadLocalsDestructorCanMiss) {
  struct AtExit {
    ~AtExit() { action(); }
    std::function<void()> action;
  };
  const auto value = heap().make<int>(7);
  int sum = 0;
  const auto miss = [&] {
    value.evict();
    sum += value.load();
  };
  std::jthread([&] {
    thread_local const AtExit last{miss};
    miss();
  }).join();
  EXPECT_EQ(sum, 14);
}

}  // namespace
}  // namespace farheap::testing
