// A vector's calls on many elements take effect whole or not at all, whatever runs beside them.
#include "base/pause_point.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::whole_calls {

struct Letter {
  UniqueField<int> stamp;
  std::string text;
};

namespace {

using Ints = Vector<int>;
using Field = UniqueField<int>;

constexpr std::size_t kChunk = Ints::kChunkElements;
constexpr std::size_t kOverBudget = 2 * kSmallBudgetBytes / sizeof(int);

std::function<void()> fail_at_visit(int visit) {
  return [left = std::make_shared<std::atomic<int>>(visit)] {
    if (--*left == 0) throw Unavailable("planted");
  };
}

class WholeCallsTest : public SmallHeapTest {
 protected:
  Ints ints() { return heap().root<Ints>("ints"); }
  std::size_t count_of(int value) { return std::ranges::count(ints().scan(), value); }
  std::size_t objects() {
    std::size_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
  std::vector<Field> new_fields(std::size_t count, int value) {
    std::vector<Field> fields;
    while (fields.size() < count) fields.emplace_back(make_unique<int>(heap(), value));
    return fields;
  }
  /// `add_twos` fails at its second chunk.
  void expect_no_trace_after_restart(const char* pause_point, FunctionRef<void()> add_twos) {
    ints().resize(2 * kChunk, 1);
    heap().flush();
    ints().resize(5);
    const PauseAction fail(pause_point, fail_at_visit(2));
    EXPECT_THROW(add_twos(), Unavailable);
    ints().evict(0);
    Heap next = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
    EXPECT_THROW(close_heap(), Fenced);
    EXPECT_EQ(std::ranges::count(next.root<Ints>("ints").scan(), 2), 0);
  }
};

TEST_F(WholeCallsTest, AFlushDuringGrowthSavesNoPartAndFreesNone) {
  ints().resize(5, 1);
  const PauseAction flush("sequence.growing", [&] {
    heap().flush();
    EXPECT_EQ(ints().size(), 5U);
  });
  ints().resize(4 * kChunk, 2);
  close_heap();
  EXPECT_EQ(count_of(1), 5U);
  EXPECT_EQ(count_of(2), (4 * kChunk) - 5);
}

TEST_F(WholeCallsTest, ARestartSeesNothingOfFailedGrowthOverAnUnflushedCut) {
  expect_no_trace_after_restart("sequence.growing", [&] { ints().resize(3 * kChunk, 2); });
}

TEST_F(WholeCallsTest, ARestartSeesNothingOfAFailedAppendOverAnUnflushedCut) {
  expect_no_trace_after_restart("sequence.appending",
                                [&] { ints().append(std::vector(3 * kChunk, 2)); });
}

TEST_F(WholeCallsTest, GrowthThatAnAppendOvertakesStillEndsAtItsSize) {
  Ints shared = ints();
  PauseGate gate("sequence.about_to_grow");
  std::jthread resizer([&] { shared.resize(3, 2); });
  gate.wait_until_reached();
  shared.append({1, 1, 1, 1, 1});
  gate.release();
  resizer.join();
  EXPECT_EQ(shared.size(), 3U);
  EXPECT_EQ(count_of(1), 3U);
}

TEST_F(WholeCallsTest, APushAndAPopWaitForGrowth) {
  Ints shared = ints();
  shared.append({1, 1});
  PauseGate gate("sequence.growing");
  std::jthread grower([&] { shared.resize(2 * kChunk, 2); });
  gate.wait_until_reached();
  std::jthread other([&] {
    EXPECT_EQ(shared.pop_back(), 2);
    shared.push_back(3);
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  gate.release();
  grower.join();
  other.join();
  EXPECT_EQ(shared.size(), 2 * kChunk);
  EXPECT_EQ(shared.back().load(), 3);
}

TEST_F(WholeCallsTest, GrowthThatFailsLeavesItsValueWithItsObjects) {
  auto letters = heap().root<Vector<Letter>>("letters");
  Letter letter{make_unique<int>(heap(), 1), "text"};
  EXPECT_THROW(letters.resize(2, letter), UsageError);
  EXPECT_EQ(letters.size(), 0U);
  letters.resize(1, letter);
  EXPECT_EQ(letters.at(0).load().stamp.load(), 1);
  letters.clear();
  letter = {};
  EXPECT_EQ(objects(), 0U);
}

TEST_F(WholeCallsTest, AFlushDuringAClearKeepsTheElementsThatAreYetToBeRead) {
  auto letters = heap().root<Vector<Letter>>("letters");
  for (const Field& stamp : new_fields(3, 1)) letters.push_back(Letter{stamp, "text"});
  heap().flush();
  PauseGate gate("remains.freeing");
  std::jthread clearer([&] { letters.clear(); });
  gate.wait_until_reached();
  heap().flush();
  gate.release();
  clearer.join();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(WholeCallsTest, AWriteOverMoreThanTheBudgetIsUndone) {
  ints().resize(kOverBudget + 10, 1);
  const std::vector twos(kOverBudget, 2);
  {
    const PauseAction fail("sequence.writing", fail_at_visit(400));
    EXPECT_THROW(ints().write(7, twos), Unavailable);
  }
  EXPECT_EQ(count_of(1), kOverBudget + 10);
  ints().write(7, twos);
  close_heap();
  EXPECT_EQ(count_of(2), kOverBudget);
  EXPECT_EQ(ints().at(6) + ints().at(kOverBudget + 7), 2);
}

TEST_F(WholeCallsTest, AWriteThatFailsInARearrangementFailsThatToo) {
  Ints all = ints();
  all.resize(kOverBudget, 1);
  const PauseAction fail("sequence.writing", fail_at_visit(3));
  const auto write = [&] { EXPECT_THROW(all.write(0, std::vector(kOverBudget, 2)), Unavailable); };
  EXPECT_THROW(all.rearrange(write), Unavailable);
  EXPECT_EQ(count_of(1), kOverBudget);
}

TEST_F(WholeCallsTest, ACopyInItsLastChunkUndoesAWriteOfOwners) {
  constexpr std::size_t kCount = Vector<Field>::kChunkElements + 1;
  auto fields = heap().root<Vector<Field>>("fields");
  fields.append(new_fields(kCount + 1, 1));
  std::vector<Field> fresh = new_fields(kCount - 1, 2);
  fresh.push_back(fields.at(kCount));
  EXPECT_THROW(fields.write(0, fresh), UsageError);
  EXPECT_EQ(fields.at(0).load(), 1);
  fresh.back() = fields.at(0);
  fields.write(0, fresh);
  EXPECT_EQ(fields.at(0).load(), 2);
  EXPECT_EQ(fields.at(kCount - 1).load(), 1);
  EXPECT_EQ(objects(), kCount + 1);
}

}  // namespace
}  // namespace farheap::testing::whole_calls
