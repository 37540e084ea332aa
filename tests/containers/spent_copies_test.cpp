// A field that has been stored leaves copies behind, which must never pass for later owners.
#include <utility>
#include <vector>

#include "containers/common/bytes_of.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::spent_copies {
namespace {

using Field = UniqueField<int>;

constexpr int kManyMoves = 1 << 14;

class SpentCopiesTest : public SmallHeapTest {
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
  /// Pops and pushes, and returns the field that it pops then. That makes so many pops.
  static Field pop_again(Queue<Field>& queue, int pops) {
    for (; pops > 1; --pops) queue.push_back(*queue.pop_front());
    return *queue.pop_front();
  }
  Queue<Field> queue_after_many_moves() {
    Queue<Field> queue = queue_after_openings(1);
    queue.push_back(pop_again(queue, kManyMoves / 4));
    return queue;
  }
};

TEST_F(SpentCopiesTest, APoppedValueThatIsStoredAndPoppedAgainKeepsItsObject) {
  for (const int bits : {16, 20, 24}) {
    Queue<Field> queue = queue_after_openings(std::uint64_t{1} << bits);
    Owned<Field> popped = queue.pop_front();
    for (int round = 0; round < 3; ++round) {
      queue.push_back(*popped.get());
      popped = queue.pop_front();
      ASSERT_TRUE(popped->exists()) << bits;
    }
    const Ptr<int> object = popped->get();
    popped.reset();
    EXPECT_FALSE(object.exists()) << bits;
  }
}

TEST_F(SpentCopiesTest, APoppedValueThatIsStoredFreesNothingAfterManyMoves) {
  Queue<Field> queue = queue_after_many_moves();
  Owned<Field> spent = queue.pop_front();
  queue.push_back(*spent.get());
  Field live = pop_again(queue, kManyMoves);
  spent.reset();
  EXPECT_TRUE(live.exists());
}

TEST_F(SpentCopiesTest, ResettingACopyFreesNothingInAHeapWithLargeIds) {
  for (const int bits : {16, 20}) {
    Queue<Field> queue = queue_after_openings(std::uint64_t{1} << bits);
    Field spent = *queue.pop_front();
    queue.push_back(spent);
    const Field live = pop_again(queue, 1);
    spent.reset();
    EXPECT_TRUE(live.exists()) << bits;
  }
}

TEST_F(SpentCopiesTest, ResettingACopyFreesNothingAfterManyMoves) {
  Queue<Field> queue = queue_after_many_moves();
  Field spent = *queue.pop_front();
  queue.push_back(spent);
  Field live = pop_again(queue, kManyMoves);
  EXPECT_THROW(queue.push_back(spent), UsageError);
  EXPECT_THROW((void)spent.exchange(nullptr), UsageError);
  Field(spent).reset();
  EXPECT_TRUE(live.exists());

  Owned<Field> owner(live);
  spent.reset(make_unique<int>(heap(), 2));
  EXPECT_TRUE(live.exists());
  queue.push_back(*owner.get());
  const Ptr<int> object = std::exchange(live, {}).get();
  owner.reset();
  queue.pop_front()->reset();
  EXPECT_FALSE(object.exists());
}

TEST_F(SpentCopiesTest, AValueThatIsGivenToAnOwnedAndStoredFreesNothingAfterManyMoves) {
  Queue<Field> queue = queue_after_many_moves();
  Owned<Field> spent(*queue.pop_front());
  queue.push_back(*spent.get());
  const Field live = pop_again(queue, kManyMoves);
  spent.reset();
  EXPECT_TRUE(live.exists());
}

TEST_F(SpentCopiesTest, AFieldThatAnOwnedGainedAndStoredFreesNothingAfterManyMoves) {
  Queue<Field> queue = queue_after_many_moves();
  Owned<Field> spent{Field()};
  *spent.get() = *queue.pop_front();
  queue.push_back(*spent.get());
  const Field live = pop_again(queue, kManyMoves);
  spent.reset();
  EXPECT_TRUE(live.exists());
}

TEST_F(SpentCopiesTest, NoOwnedOfASpentCopyTakesTheClaimOfAnyLaterField) {
  for (const int bits : {0, 16, 20, 24}) {
    Queue<Field> queue = queue_after_openings(std::uint64_t{1} << bits);
    std::vector<Field> spent;
    for (int round = 0; round <= kManyMoves; ++round) {
      const Field live = *queue.pop_front();
      for (const Field& copy : spent) {
        Owned<Field>(copy).reset();
        Owned<Field> gains{Field()};
        *gains.get() = copy;
      }
      ASSERT_TRUE(live.exists()) << bits << ' ' << round;
      queue.push_back(live);
      if (round % 5000 == 0) spent.push_back(live);
    }
  }
}

TEST_F(SpentCopiesTest, NoOwnedOfASpentCopyTakesALaterShare) {
  using Share = SharedField<int>;
  const Ptr<Share> holder = heap().root<Share>("holder");
  const SharedPtr<int> shared = make_shared<int>(heap(), 7);
  std::vector<Share> spent;
  for (int round = 0; round <= kManyMoves; ++round) {
    const Share live(shared);
    for (const Share& copy : spent) {
      Owned<Share>(copy).reset();
      Owned<Share> gains{Share()};
      *gains.get() = copy;
    }
    ASSERT_EQ(shared.owners(), round == 0 ? 2U : 3U) << round;
    holder.store(live);
    if (round % 5000 == 0) spent.push_back(live);
  }
}

TEST_F(SpentCopiesTest, AResizeTakesNoShareOfAnotherField) {
  using Share = SharedField<int>;
  auto shares = heap().root<Vector<Share>>("shares");
  const SharedPtr<int> shared = make_shared<int>(heap(), 7);
  std::vector<Share> held;
  while (held.size() < kManyMoves) held.emplace_back(shared);
  shares.resize(10, Share(shared));
  EXPECT_EQ(shared.owners(), 1 + held.size() + shares.size());
}

TEST_F(SpentCopiesTest, ResettingACopyFreesNothingInAWriteThatMovesItsObject) {
  const Ptr<Field> holder = heap().root<Field>("holder");
  std::vector spent{Field(make_unique<int>(heap(), 1))};
  holder.store(spent[0]);
  for (int round = 1; round <= kManyMoves; ++round) {
    Field live;
    holder.update([&](Field& field) {
      live = field.exchange(nullptr);
      for (Field copy : spent) copy.reset();
    });
    ASSERT_TRUE(live.exists()) << round;
    holder.store(live);
    if (round % 5000 == 0) spent.push_back(live);
  }
}

TEST_F(SpentCopiesTest, AnOwnedFreesTheUnstoredFieldsThatItGainsBesideABusyObject) {
  Queue<Field> queue = queue_after_many_moves();
  const Ptr<int> busy = queue.at(0).get();
  queue.pop_front().reset();
  EXPECT_FALSE(busy.exists());
  for (int i = 0; i < 5000; ++i) {
    queue.push_back(Field(make_unique<int>(heap(), i)));
    Owned<Field> gains{Field()};
    *gains.get() = pop_again(queue, 2);
    const Ptr<int> object = gains->get();
    gains.reset();
    ASSERT_FALSE(object.exists()) << i;
  }
}

TEST_F(SpentCopiesTest, AnOwnedFreesAFieldThatItIsGivenAfterManyMoves) {
  Field unique = *queue_after_many_moves().pop_front();
  SharedPtr<int> shared = make_shared<int>(heap(), 7);
  const std::vector objects{unique.get(), shared.get()};
  Owned<Field>(std::move(unique)).reset();
  for (int i = 0; i < kManyMoves; ++i) Owned<SharedField<int>>(shared).reset();
  shared.reset();
  for (const Ptr<int> object : objects) EXPECT_FALSE(object.exists());
}

TEST_F(SpentCopiesTest, AFieldThatHasBeenStoredCanBeResetAndUsedAgain) {
  auto queue = heap().root<Queue<Field>>("queue");
  Field reused;
  for (int i = 0; i < 3; ++i) {
    reused.reset(make_unique<int>(heap(), i));
    queue.push_back(reused);
  }
  for (int i = 0; i < 3; ++i) EXPECT_EQ(queue.at(i).load(), i);
}

TEST_F(SpentCopiesTest, AFieldThatAnOpenWriteMadeCanBeResetThere) {
  const Ptr<Field> holder = heap().root<Field>("holder");
  Ptr<int> first;
  holder.update([&](Field& field) {
    field.reset(make_unique<int>(heap(), 1));
    first = field.get();
    field.reset(make_unique<int>(heap(), 2));
  });
  EXPECT_FALSE(first.exists());
  EXPECT_EQ(holder.load().load(), 2);
}

// The parameter is how many pops are held: a few, or very many.
class HeldPopsTest : public SmallHeapTest, public ::testing::WithParamInterface<int> {
 protected:
  using Share = SharedField<int>;

  void SetUp() override {
    SmallHeapTest::SetUp();
    queue_ = heap().root<Queue<Share>>("queue");
    shared_ = make_shared<int>(heap(), 7);
    push(GetParam());
    while (auto popped = queue_->pop_front()) held_.push_back(std::move(popped));
  }
  void TearDown() override {
    held_.clear();
    shared_.reset();
    queue_.reset();
    SmallHeapTest::TearDown();
  }
  void push(int count) {
    for (int i = 0; i < count; ++i) queue_->push_back(Share(shared_));
  }
  void expect_no_owner_left() {
    held_.clear();
    queue_->clear();
    EXPECT_EQ(shared_.owners(), 1);
  }

  std::optional<Queue<Share>> queue_;
  SharedPtr<int> shared_;
  std::vector<Owned<Share>> held_;
};

TEST_P(HeldPopsTest, GiveUpTheirSharesWhateverIsStoredMeanwhile) {
  push(kManyMoves + 100);
  expect_no_owner_left();
}

TEST_P(HeldPopsTest, GiveUpTheirSharesIfOthersAreStoredResetOrHandedOver) {
  std::vector<Share> handed_over;
  for (std::size_t i = 0; i + 3 < held_.size(); i += 4) {
    queue_->push_back(*held_[i].get());
    held_[i + 1]->reset();
    handed_over.push_back(*std::move(held_[i + 2]));
  }
  for (int i = 0; i < kManyMoves; ++i) queue_->push_back(*queue_->pop_front());
  for (const Share& share : handed_over) queue_->push_back(share);
  expect_no_owner_left();
}

INSTANTIATE_TEST_SUITE_P(FewAndMany, HeldPopsTest, ::testing::Values(64, kManyMoves + 1001));

}  // namespace
}  // namespace farheap::testing::spent_copies
