// A rearrangement that throws has changed nothing, now or after a restart.
#include <gtest/gtest-spi.h>

#include <numeric>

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
  /// Throws `Unavailable` at that point.
  void reverse_and_fail_at(const char* point) {
    const PauseAction fail(point, [] { throw Unavailable("planted"); });
    Ints ints = open();
    EXPECT_THROW(ints.rearrange([&] { std::ranges::reverse(ints); }), Unavailable);
  }
  bool a_successor_sees_it_as_it_was() const {
    Heap successor = Heap::open("test", {.take_over = true});
    return is_as_it_was(successor.root<Ints>("ints"));
  }

 private:
  std::vector<int> model_ = std::vector<int>(50'000);
};

TEST_F(FailedRearrangeTest, ItIsUndoneIfItsLastStepFails) {
  reverse_and_fail_at("undo.erasing");
  EXPECT_TRUE(is_as_it_was(open()));
}

// Expected to fail: journal/bugs/failed-rearrange-shows-after-crash.md.
TEST_F(FailedRearrangeTest, KnownBugItIsUndoneIfOnlyItsLastAcknowledgementIsLost) {
  reverse_and_fail_at("undo.erasing");
  open().space().count();  // The pool gets the last step.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(a_successor_sees_it_as_it_was()), "as_it_was");
}

TEST_F(FailedRearrangeTest, AFlushMakesSureOfTheUndo) {
  reverse_and_fail_at("undo.erasing");
  heap().flush();
  EXPECT_TRUE(a_successor_sees_it_as_it_was());
}

TEST_F(FailedRearrangeTest, ACopyThatCannotBeWrittenBackFailsNoFlush) {
  reverse_and_fail_at("undo.erasing");
  heap().root<Ints>("other").push_back(7);
  {
    const PauseAction fail("undo.written", [] { throw BudgetExceeded("planted"); });
    heap().flush();
  }
  Heap successor = Heap::open("test", {.take_over = true});
  EXPECT_EQ(successor.root<Ints>("other").size(), 1U);
  EXPECT_TRUE(is_as_it_was(successor.root<Ints>("ints")));
}

TEST_F(FailedRearrangeTest, ACrashInTheUndoOfItsLastStepLosesNothing) {
  reverse_and_fail_at("undo.erasing");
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
  const auto reverse_and_be_replaced = [&] {
    std::ranges::reverse(ints);
    heap().flush();
    successor = Heap::open("test", {.take_over = true});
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
