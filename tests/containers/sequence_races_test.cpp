// Calls on a vector, a queue or a list that meet another thread's.
#include <future>
#include <numeric>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::sequence_races {

struct Slot {
  UniqueField<std::uint64_t> value;
};

namespace {

using namespace std::chrono_literals;
using Numbers = Vector<std::uint64_t>;

template <class Far>
auto elements_of(const Far& far) {
  return std::vector<typename Far::value_type>(far.begin(), far.end());
}

/// Starts the call on a thread of its own, and gives it time to end unless something holds it up.
template <class Call>
auto start(Call call) {
  auto result = std::async(std::launch::async, call);
  result.wait_for(30ms);
  return result;
}

/// Calls `look` over and over while another thread repeats `turn`.
void look_beside(FunctionRef<void()> turn, FunctionRef<void()> look) {
  std::atomic<std::uint64_t> turns = 0;
  const std::jthread other([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++turns) turn();
  });
  const auto deadline = std::chrono::steady_clock::now() + 300ms;
  while (!::testing::Test::HasFailure() &&
         (turns < 1000 || std::chrono::steady_clock::now() < deadline)) {
    look();
  }
}

class SequenceRaceTest : public SmallHeapTest {
 protected:
  Slot slot(std::uint64_t value) { return {make_unique<std::uint64_t>(heap(), value)}; }
  Vector<Slot> slots(std::uint64_t count) {
    auto all = heap().temporary<Vector<Slot>>();
    for (std::uint64_t i = 0; i < count; ++i) all.push_back(slot(i));
    return all;
  }
};

TEST_F(SequenceRaceTest, PushesWaitForARearrangement) {
  auto queue = heap().root<Queue<int>>("queue");
  for (const int value : {1, 2, 3}) queue.push_back(value);
  std::future<void> back;
  std::future<void> front;
  queue.rearrange([&](auto elements) {
    back = start([&] { queue.push_back(4); });
    front = start([&] { queue.push_front(0); });
    std::reverse(elements.begin(), elements.end());
  });
  back.get();
  front.get();
  EXPECT_EQ(elements_of(queue), (std::vector{0, 3, 2, 1, 4}));
}

TEST_F(SequenceRaceTest, ARearrangementOfOwnersDoesNotSeeAPush) {
  Vector<Slot> all = slots(3);
  std::future<void> push;
  all.rearrange([&](auto elements) {
    push = start([&] { all.push_back(slot(3)); });
    std::reverse(elements.begin(), elements.end());
  });
  push.get();
  std::vector<std::uint64_t> values;
  for (const Slot& each : all.scan()) values.push_back(each.value.load());
  EXPECT_EQ(values, (std::vector<std::uint64_t>{2, 1, 0, 3}));
}

TEST_F(SequenceRaceTest, ARearrangementMayNotMoveTheEnds) {
  auto queue = heap().root<Queue<int>>("queue");
  for (const int value : {1, 2, 3}) queue.push_back(value);
  EXPECT_THROW(queue.rearrange([&] { queue.push_back(4); }), UsageError);
  EXPECT_THROW(queue.rearrange([&] { queue.push_front(0); }), UsageError);
  EXPECT_THROW(queue.rearrange([&] { queue.pop_back(); }), UsageError);
  EXPECT_THROW(queue.rearrange([&] { queue.clear(); }), UsageError);
  EXPECT_EQ(elements_of(queue), (std::vector{1, 2, 3}));
}

TEST_F(SequenceRaceTest, ASortWaitsForASpan) {
  auto numbers = heap().temporary<Vector<int>>();
  numbers.append({3, 1, 2});
  std::future<void> sort;
  const auto began = std::chrono::steady_clock::now();
  try {
    numbers.update_chunks([&](std::span<int> span) {
      sort = start([&] { numbers.sort(); });
      span[0] = 0;
    });
  } catch (const UsageError&) {
    EXPECT_GE(std::chrono::steady_clock::now() - began, 250ms);  // Only then does a sort go ahead.
    return;
  }
  sort.get();
  EXPECT_EQ(elements_of(numbers), (std::vector{0, 1, 2}));
}

TEST_F(SequenceRaceTest, APopHasAnUpdateThatBeganBeforeIt) {
  auto queue = heap().temporary<Queue<int>>();
  queue.append(std::vector(100, 1));
  queue.pop_front();
  // The popper has a copy of the element's line, and so would need no pin.
  std::promise<void> has_copy;
  std::promise<void> go;
  auto popped = std::async(std::launch::async, [&] {
    for (int i = 0; i < 3; ++i) std::as_const(queue)[0];
    has_copy.set_value();
    go.get_future().wait();
    return queue.pop_front();
  });
  has_copy.get_future().wait();
  queue[0].update([&](int& value) {
    go.set_value();
    popped.wait_for(30ms);
    value = 2;
  });
  EXPECT_EQ(popped.get(), 2);
}

TEST_F(SequenceRaceTest, AWriteThatAPopOvertakesThrows) {
  const auto check = [&](auto far, auto pop, auto element) {
    far.push_back(slot(1));
    far.push_back(slot(2));
    far.evict(0);
    auto reference = element(far);
    const std::uint64_t expected = element(far).load().value.load();
    std::future<void> write;
    const PauseAction overtake(
        "sequence.popping", [&] { write = start([&] { std::move(reference).store(slot(3)); }); });
    const Owned<Slot> popped = pop(far);
    EXPECT_THROW(write.get(), std::out_of_range);
    EXPECT_EQ(popped->value.load(), expected);
  };
  check(
      heap().temporary<Queue<Slot>>(), [](auto& far) { return far.pop_front(); },
      [](auto& far) { return far[0]; });
  check(
      heap().temporary<Vector<Slot>>(), [](auto& far) { return far.pop_back(); },
      [](auto& far) { return far[1]; });
}

TEST_F(SequenceRaceTest, EveryUpdateBesidePopsIsInSomeElement) {
  auto counts = heap().temporary<Queue<std::uint64_t>>();
  counts.append(std::vector<std::uint64_t>(10'000));
  std::uint64_t added = 0;
  std::uint64_t found = 0;
  look_beside([&] { counts.push_back(0), found += *counts.pop_front(); },
              [&] {
                try {
                  counts[0] += 1;
                  ++added;
                } catch (const std::out_of_range&) {  // NOLINT(bugprone-empty-catch): popped first.
                }
              });
  EXPECT_EQ(std::accumulate(counts.cbegin(), counts.cend(), found), added);
}

TEST_F(SequenceRaceTest, ASpanThatLosesAChangedElementWritesNothing) {
  for (const bool by_another_thread : {false, true}) {
    Vector<Slot> all = slots(100);
    all.evict(0);
    const auto renew = [&](std::span<Slot> span) {
      for (Slot& each : span) each.value.reset(make_unique<std::uint64_t>(heap(), 1000));
      by_another_thread ? std::jthread([&] { (void)all.pop_back(); }).join() : void(all.pop_back());
    };
    EXPECT_THROW(all.update_chunks(renew), UsageError);
    ASSERT_EQ(all.size(), 99U);
    for (std::uint64_t i = 0; i < 99; ++i) ASSERT_EQ(all.at(i).value.load(), i);
  }
}

TEST_F(SequenceRaceTest, ASpanIsWrittenThoughAnUnchangedElementHasGone) {
  auto numbers = heap().temporary<Numbers>();
  numbers.resize(Numbers::kChunkElements + 1, 1);
  numbers.update_chunks([&](std::span<std::uint64_t> span) {
    span[0] = 2;
    numbers.resize(2);
  });
  EXPECT_EQ(elements_of(numbers), (std::vector<std::uint64_t>{2, 1}));
}

TEST_F(SequenceRaceTest, APopIsNotStarvedByALoopOfSpans) {
  auto numbers = heap().temporary<Numbers>();
  numbers.resize(1000, 0);
  const std::jthread looper([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      numbers.update_chunks([](std::span<std::uint64_t>) { std::this_thread::sleep_for(5ms); });
    }
  });
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(numbers.pop_back(), 0U);
    std::this_thread::sleep_for(1ms);
  }
}

// The pop never takes its turn here, so the next span waits for as long as a turn can last.
TEST_F(SequenceRaceTest, ANewSpanLetsAWaitingPopGoFirst) {
  auto numbers = heap().temporary<Numbers>();
  numbers.resize(1000, 0);
  PauseGate waiting("sequence.removal_waits");
  std::jthread popper;
  numbers.update_chunks([&](std::span<std::uint64_t>) {
    popper = std::jthread([&] { numbers.pop_back(); });
    waiting.wait_until_reached();
  });
  const auto began = std::chrono::steady_clock::now();
  numbers.update_chunks([](std::span<std::uint64_t>) {});
  EXPECT_GE(std::chrono::steady_clock::now() - began, 200ms);
  waiting.release();
}

TEST_F(SequenceRaceTest, AWriteOfARunBesidePopsIsWholeOrNothing) {
  auto numbers = heap().temporary<Numbers>();
  const std::uint64_t size = 2 * Numbers::kChunkElements + 10;
  numbers.resize(size, 0);
  std::uint64_t round = 0;
  look_beside([&] { numbers.pop_back(), numbers.push_back(0); },
              [&] {
                try {
                  numbers.write(0, std::vector(size, ++round));
                } catch (const std::out_of_range&) {
                  EXPECT_NE(numbers.at(0), round);
                }
              });
  EXPECT_THROW(numbers.update_chunks({0, size + 1}, [](auto span) { span[0] = UINT64_MAX; }),
               std::out_of_range);
  EXPECT_NE(numbers.at(0), UINT64_MAX);
}

TEST_F(SequenceRaceTest, TheBackStaysPutWhileTheFrontMoves) {
  auto queue = heap().temporary<Queue<int>>();
  for (int value = 1; value <= 1000; ++value) queue.push_back(value);
  look_beside([&] { queue.push_front(0), queue.pop_front(); },
              [&] {
                EXPECT_EQ(std::as_const(queue).back(), 1000);
                EXPECT_EQ(queue.back().load(), 1000);
              });
}

TEST_F(SequenceRaceTest, AQueueThatIsNeverEmptyNeverSeemsSo) {
  const auto check = [&](auto queue, auto value) {
    queue.append({value, value});
    const auto look = [&] {
      const std::uint64_t size = queue.size();
      EXPECT_TRUE(size == 2 || size == 3) << size;
      EXPECT_EQ(std::as_const(queue).front(), value);
      EXPECT_EQ(std::as_const(queue).back(), value);
      EXPECT_EQ(queue.at(1), value);
      using T = decltype(value);
      const std::array<T, 3> read{queue.front(), queue.back().load(), queue[1]};
      EXPECT_EQ(read, (std::array{value, value, value}));
    };
    look_beside([&] { queue.push_back(value), queue.pop_front(); }, look);
    look_beside([&] { queue.push_front(value), queue.pop_back(); }, look);
  };
  check(heap().temporary<Queue<int>>(), 7);
  check(heap().temporary<Queue<std::string>>(), std::string("seven"));
}

TEST_F(SequenceRaceTest, AListThatIsNeverEmptyAlwaysHasEnds) {
  auto list = heap().temporary<List<int>>();
  list.push_back(7);
  look_beside([&] { list.push_back(7), list.pop_front(); },
              [&] { EXPECT_EQ(std::as_const(list).front() + list.front(), 14); });
  look_beside([&] { list.push_front(7), list.pop_back(); },
              [&] { EXPECT_EQ(std::as_const(list).back() + list.back(), 14); });
}

TEST_F(SequenceRaceTest, AStandInThatIsKeptNeverGivesAnotherElement) {
  auto queue = heap().temporary<Queue<std::string>>();
  queue.append({"first", "second"});
  auto first = queue.front();
  std::thread([&] { queue.pop_front(); }).join();
  EXPECT_EQ(std::move(first).load(), "first");
}

// The parameter is the temporary of an expression that a pop overtakes.
template <class Far>
void expect_reads_give_the_popped_element(Far far) {
  for (const char* word : {"a", "b", "c"}) far.push_back(word);
  [&](typename Far::reference&& front) {
    const auto temporary = [&]() -> auto&& { return std::move(front); };
    std::thread([&] { far.pop_front(); }).join();
    EXPECT_TRUE(temporary() == "a" && "b" != temporary());
    EXPECT_TRUE(temporary() > "" && "b" > temporary());
    EXPECT_TRUE(temporary() != far.back() && far.back() != temporary() &&
                temporary() == temporary());
    EXPECT_TRUE(temporary() < far.back() && far.back() > temporary() && temporary() <= temporary());
    far.back() = temporary();
  }(far.front());
  EXPECT_EQ(elements_of(far), (std::vector<std::string>{"b", "a"}));
}

TEST_F(SequenceRaceTest, AFrontThatIsComparedOrAssignedSurvivesItsPop) {
  expect_reads_give_the_popped_element(heap().temporary<Queue<std::string>>());
  expect_reads_give_the_popped_element(heap().temporary<List<std::string>>());
}

TEST_F(SequenceRaceTest, RemoveIfGoesOnWhenItsElementIsPopped) {
  auto list = heap().temporary<List<int>>();
  for (int value = 0; value < 8; ++value) list.push_back(value);
  std::vector<int> seen;
  const auto is_odd = [&](int value) {
    seen.push_back(value);
    if (value == 0 || value == 3) std::jthread([&] { list.pop_front(), list.pop_front(); }).join();
    return value % 2 != 0;
  };
  EXPECT_EQ(list.remove_if(is_odd), 2U);
  EXPECT_EQ(seen, (std::vector{0, 2, 3, 4, 5, 6, 7}));
  EXPECT_EQ(elements_of(list), (std::vector{4, 6}));
}

TEST_F(SequenceRaceTest, ASwapUndoesNoWrite) {
  const auto check = [&](auto far, auto other) {
    for (int i = 0; i < 2; ++i) far.push_back(0), other.push_back(0);
    std::uint64_t added = 0;
    std::uint64_t local = 0;
    look_beside(
        [&] {
          swap(far.front(), far.back());
          swap(far.back(), other.front());
          swap(local, far.front());
        },
        [&] { far.front() += 1, ++added; });
    const std::uint64_t rest = std::accumulate(other.cbegin(), other.cend(), local);
    EXPECT_EQ(std::accumulate(far.cbegin(), far.cend(), rest), added);
  };
  check(heap().temporary<Numbers>(), heap().temporary<Numbers>());
  check(heap().temporary<List<std::uint64_t>>(), heap().temporary<List<std::uint64_t>>());
}

}  // namespace
}  // namespace farheap::testing::sequence_races
