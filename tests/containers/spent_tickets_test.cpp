// A field that has been stored leaves copies behind, whose tickets must not pass for later ones.
#include <gtest/gtest-spi.h>

#include "containers/bytes_of.hpp"
#include "farheap/queue.hpp"
#include "farheap/unique_ptr.hpp"
#include "runtime/heap/id_blocks.hpp"
#include "runtime/heap/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::spent_tickets {
namespace {

using Field = UniqueField<int>;

constexpr int kSerialNumbers = 1 << 14;

class SpentTicketsTest : public SmallHeapTest {
 protected:
  /// Leaves the heap as release 0.3 would, and puts one new object in its queue.
  Queue<Field> queue_after_openings(std::uint64_t openings) {
    heap().make<int>(0);
    unwrap(heap().objects())
        .heap()
        .space(0, "")
        .unowned_handle()
        .put("id-block", containers::bytes_of(openings));
    close_heap();
    auto queue = heap().root<Queue<Field>>("queue");
    queue.clear();
    queue.push_back(Field(make_unique<int>(heap(), 1)));
    EXPECT_GE(queue.at(0).id().number >> runtime::IdBlocks::kBlockBits, openings);
    return queue;
  }
  /// Pops and pushes, and returns the field that it pops then. It has had that many tickets.
  static Field pop_again(Queue<Field>& queue, int tickets) {
    for (; tickets > 1; --tickets) queue.push_back(*queue.pop_front());
    return *queue.pop_front();
  }
};

TEST_F(SpentTicketsTest, APoppedValueThatIsStoredAndPoppedAgainKeepsItsObject) {
  for (const int bits : {16, 20, 24}) {
    Queue<Field> queue = queue_after_openings(std::uint64_t{1} << bits);
    Owned<Field> popped = queue.pop_front();
    for (int round = 0; round < 3; ++round) {
      queue.push_back(*popped);
      popped = queue.pop_front();
      ASSERT_TRUE(popped->exists()) << bits;
    }
    const Ptr<int> object = popped->get();
    popped.reset();
    EXPECT_FALSE(object.exists()) << bits;
  }
}

TEST_F(SpentTicketsTest, APoppedValueThatIsStoredFreesNothingWhenTheSerialNumbersWrap) {
  Queue<Field> queue = queue_after_openings(1);
  Owned<Field> spent = queue.pop_front();
  queue.push_back(*spent);
  Field live = pop_again(queue, kSerialNumbers);
  spent.reset();
  EXPECT_TRUE(live.exists());
}

TEST_F(SpentTicketsTest, ResettingACopyFreesNothingInAHeapWithLargeIds) {
  for (const int bits : {16, 20}) {
    Queue<Field> queue = queue_after_openings(std::uint64_t{1} << bits);
    Field spent = *queue.pop_front();
    queue.push_back(spent);
    const Field live = pop_again(queue, 1);
    spent.reset();
    EXPECT_TRUE(live.exists()) << bits;
  }
}

// Expected to fail: journal/bugs/spent-ticket-comes-round-again.md.
TEST_F(SpentTicketsTest, KnownBugResettingACopyFreesNothingWhenTheSerialNumbersWrap) {
  Queue<Field> queue = queue_after_openings(1);
  Field spent = *queue.pop_front();
  queue.push_back(spent);
  const Field live = pop_again(queue, kSerialNumbers);
  ASSERT_EQ(containers::bytes_of(spent), containers::bytes_of(live));
  spent.reset();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(live.exists()), "live.exists()");
}

}  // namespace
}  // namespace farheap::testing::spent_tickets
