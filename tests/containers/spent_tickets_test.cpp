// A field that has been stored leaves copies behind, whose tickets must not pass for later ones.
#include <random>
#include <set>

#include "containers/bytes_of.hpp"
#include "containers/fresh_serials.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/interface/open_heap.hpp"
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
  Queue<Field> queue_with_repeating_tickets() {
    Queue<Field> queue = queue_after_openings(1);
    queue.push_back(pop_again(queue, kSerialNumbers / 4));
    return queue;
  }
};

TEST_F(SpentTicketsTest, APoppedValueThatIsStoredAndPoppedAgainKeepsItsObject) {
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

TEST_F(SpentTicketsTest, APoppedValueThatIsStoredFreesNothingWhenTheSerialNumbersWrap) {
  Queue<Field> queue = queue_with_repeating_tickets();
  Owned<Field> spent = queue.pop_front();
  queue.push_back(*spent.get());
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

TEST_F(SpentTicketsTest, ResettingACopyFreesNothingWhenTheSerialNumbersWrap) {
  Queue<Field> queue = queue_with_repeating_tickets();
  Field spent = *queue.pop_front();
  queue.push_back(spent);
  Field live = pop_again(queue, kSerialNumbers);
  ASSERT_EQ(containers::bytes_of(spent), containers::bytes_of(live));
  EXPECT_THROW(spent.reset(), UsageError);
  EXPECT_TRUE(live.exists());

  Owned<Field> owner(live);
  UniquePtr<int> refused = make_unique<int>(heap(), 2);
  EXPECT_THROW(spent.reset(std::move(refused)), UsageError);
  EXPECT_TRUE(refused.exists());  // NOLINT(bugprone-use-after-move)
  EXPECT_TRUE(live.exists());
  queue.push_back(*owner.get());
  queue.pop_front()->reset();
  EXPECT_FALSE(live.exists());
}

TEST_F(SpentTicketsTest, AValueThatIsGivenToAnOwnedAndStoredFreesNothingWhenTheyWrap) {
  Queue<Field> queue = queue_with_repeating_tickets();
  Owned<Field> spent(*queue.pop_front());
  queue.push_back(*spent.get());
  const Field live = pop_again(queue, kSerialNumbers);
  spent.reset();
  EXPECT_TRUE(live.exists());
}

TEST_F(SpentTicketsTest, AFieldThatAnOwnedGainedAndStoredFreesNothingWhenTheyWrap) {
  Queue<Field> queue = queue_with_repeating_tickets();
  Owned<Field> spent{Field()};
  *spent.get() = *queue.pop_front();
  queue.push_back(*spent.get());
  const Field live = pop_again(queue, kSerialNumbers);
  spent.reset();
  EXPECT_TRUE(live.exists());
}

TEST_F(SpentTicketsTest, NoOwnedOfASpentCopyTakesTheClaimOfAnyLaterTicket) {
  for (const int bits : {0, 16, 20, 24}) {
    Queue<Field> queue = queue_after_openings(std::uint64_t{1} << bits);
    std::vector<Field> spent;
    for (int round = 0; round <= kSerialNumbers; ++round) {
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

TEST_F(SpentTicketsTest, NoOwnedOfASpentCopyTakesALaterShare) {
  using Share = SharedField<int>;
  const Ptr<Share> holder = heap().root<Share>("holder");
  const SharedPtr<int> shared = make_shared<int>(heap(), 7);
  std::vector<Share> spent;
  for (int round = 0; round <= kSerialNumbers; ++round) {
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

TEST_F(SpentTicketsTest, AResizeTakesNoShareOfAnotherFieldWithItsTicket) {
  using Share = SharedField<int>;
  auto shares = heap().root<Vector<Share>>("shares");
  const SharedPtr<int> shared = make_shared<int>(heap(), 7);
  std::vector<Share> held;
  while (held.size() < kSerialNumbers) held.emplace_back(shared);
  shares.resize(10, Share(shared));
  EXPECT_EQ(shared.owners(), 1 + held.size() + shares.size());
}

TEST_F(SpentTicketsTest, ResettingACopyFreesNothingInAWriteThatMovesItsObject) {
  const Ptr<Field> holder = heap().root<Field>("holder");
  std::vector spent{Field(make_unique<int>(heap(), 1))};
  holder.store(spent[0]);
  for (int round = 1; round <= kSerialNumbers; ++round) {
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

TEST_F(SpentTicketsTest, AnOwnedFreesTheUnstoredFieldsThatItGainsBesideABusyObject) {
  Queue<Field> queue = queue_with_repeating_tickets();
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

// Both should be freed at once, but nothing tells these fields from spent copies.
TEST_F(SpentTicketsTest, KnownBugAFieldWithARepeatingTicketThatAnOwnedIsGivenIsLeftToCollect) {
  const Field unique = *queue_with_repeating_tickets().pop_front();
  Owned<Field>(unique).reset();
  SharedPtr<int> shared = make_shared<int>(heap(), 7);
  for (int i = 0; i < kSerialNumbers; ++i) Owned<SharedField<int>>(shared).reset();
  const std::vector left{unique.get(), shared.get()};
  shared.reset();
  for (const Ptr<int> object : left) EXPECT_TRUE(object.exists());
  heap().remove_root("queue");  // A popped element's bytes would count as a pointer.
  close_heap();
  Heap::collect("test");
  heap();
  for (const Ptr<int> object : left) EXPECT_FALSE(object.exists());
}

TEST(FreshSerialsTest, NoneComesTwiceEvenIfOnlyTheHistoryIsKept) {
  static containers::FreshSerials::History history;
  static std::uint64_t heap = 0;
  ++heap;
  std::set<std::pair<std::uint64_t, std::uint64_t>> dealt;
  std::mt19937 random(1);
  std::optional<containers::FreshSerials> serials;
  for (std::uint64_t step = 0; step < 100'000; ++step) {
    if (step % 10'000 == 0) serials.emplace(history, heap);
    const std::uint64_t object = 1 + (step / 20) + (random() % 200);
    if (const auto serial = serials->next(object, 8)) {
      ASSERT_LT(*serial, 8U);
      ASSERT_TRUE(dealt.emplace(object, *serial).second) << step;
    }
  }
  EXPECT_GT(dealt.size(), 10'000U);
}

TEST_F(SpentTicketsTest, AFieldThatHasBeenStoredCanBeResetAndUsedAgain) {
  auto queue = heap().root<Queue<Field>>("queue");
  Field reused;
  for (int i = 0; i < 3; ++i) {
    reused.reset(make_unique<int>(heap(), i));
    queue.push_back(reused);
  }
  for (int i = 0; i < 3; ++i) EXPECT_EQ(queue.at(i).load(), i);
}

TEST_F(SpentTicketsTest, AFieldThatAnOpenWriteMadeCanBeResetThere) {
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

// The parameter is how many pops are held: a few, or more than there are serial numbers.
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
  push(kSerialNumbers + 100);
  expect_no_owner_left();
}

TEST_P(HeldPopsTest, GiveUpTheirSharesIfOthersAreStoredResetOrHandedOver) {
  std::vector<Share> handed_over;
  for (std::size_t i = 0; i + 3 < held_.size(); i += 4) {
    queue_->push_back(*held_[i].get());
    held_[i + 1]->reset();
    handed_over.push_back(*std::move(held_[i + 2]));
  }
  for (int i = 0; i < kSerialNumbers; ++i) queue_->push_back(*queue_->pop_front());
  for (const Share& share : handed_over) queue_->push_back(share);
  expect_no_owner_left();
}

INSTANTIATE_TEST_SUITE_P(FewAndMany, HeldPopsTest, ::testing::Values(64, kSerialNumbers + 1001));

}  // namespace
}  // namespace farheap::testing::spent_tickets
