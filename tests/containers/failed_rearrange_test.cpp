// A rearrangement that throws has changed nothing, now or after a restart, unless it says so.
#include <numeric>
#include <ranges>

#include "base/pause_point.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::failed_rearrange {
namespace {

using Ints = Vector<int>;

class FailedRearrangeTest : public SmallHeapTest {
 protected:
  void SetUp() override {
    SmallHeapTest::SetUp();
    std::iota(model_.begin(), model_.end(), 0);
    open().append(model_);
  }
  Ints open() { return heap().root<Ints>("ints"); }
  bool is_as_it_was(const Ints& ints) const { return std::ranges::equal(ints.scan(), model_); }
  void reverse_and_fail_in_last_step() {
    const PauseAction fail("undo.erasing", [] { throw Unavailable("planted"); });
    Ints ints = open();
    EXPECT_THROW(ints.rearrange([&](auto elements) { std::ranges::reverse(elements); }),
                 OutcomeUnknown);
  }
  bool a_successor_sees_it_as_it_was() const {
    Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
    return is_as_it_was(successor.root<Ints>("ints"));
  }
  bool a_successor_sees_it_reversed() const {
    Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
    return std::ranges::equal(successor.root<Ints>("ints").scan(), model_ | std::views::reverse);
  }

 private:
  std::vector<int> model_ = std::vector<int>(50'000);
};

TEST_F(FailedRearrangeTest, ItIsUndoneIfItsLastStepFails) {
  reverse_and_fail_in_last_step();
  EXPECT_TRUE(is_as_it_was(open()));
}

TEST_F(FailedRearrangeTest, ItShowsWholeAfterACrashIfOnlyItsLastAcknowledgementIsLost) {
  reverse_and_fail_in_last_step();
  open().space().count();  // The pool gets the last step.
  EXPECT_TRUE(a_successor_sees_it_reversed());
}

TEST_F(FailedRearrangeTest, AFlushMakesSureOfTheUndo) {
  reverse_and_fail_in_last_step();
  heap().flush();
  EXPECT_TRUE(a_successor_sees_it_as_it_was());
}

TEST_F(FailedRearrangeTest, ACopyThatCannotBeWrittenBackFailsNoFlush) {
  reverse_and_fail_in_last_step();
  heap().root<Ints>("other").push_back(7);
  {
    const PauseAction fail("undo.written", [] { throw BudgetExceeded("planted"); });
    heap().flush();
  }
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_EQ(successor.root<Ints>("other").size(), 1U);
  EXPECT_TRUE(is_as_it_was(successor.root<Ints>("ints")));
}

TEST_F(FailedRearrangeTest, ACrashInTheUndoOfItsLastStepLosesNothing) {
  reverse_and_fail_in_last_step();
  {
    const PauseAction fail("undo.written", [] { throw Unavailable("planted"); });
    EXPECT_THROW(open().at(0), Unavailable);
  }
  open().space().count();  // It saves the half-written elements.
  EXPECT_TRUE(a_successor_sees_it_as_it_was());
}

TEST_F(FailedRearrangeTest, AnOpeningThatIsRetriedFinishesTheUndo) {
  Ints ints = open();
  std::optional<Heap> successor;
  const auto reverse_and_be_replaced = [&](auto elements) {
    std::ranges::reverse(elements);
    heap().flush();
    successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  };
  EXPECT_THROW(ints.rearrange(reverse_and_be_replaced), Error);
  {
    const PauseAction fail("undo.erasing", [] { throw Unavailable("planted"); });
    EXPECT_THROW(successor->root<Ints>("ints"), Unavailable);
  }
  ints = successor->root<Ints>("ints");
  EXPECT_TRUE(is_as_it_was(ints));
  ints[5] = 7;
  EXPECT_EQ(ints.at(5), 7);
}

}  // namespace
}  // namespace farheap::testing::failed_rearrange
