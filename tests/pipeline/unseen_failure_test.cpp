// An asynchronous write is made, or the program is told, however its handle ends.
#include <array>
#include <cstdlib>
#include <optional>
#include <stdexcept>
#include <string>

#include "farheap/group.hpp"
#include "farheap/task.hpp"
#include "pipeline/loop_test.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::unseen_failure {
namespace {

using namespace std::chrono_literals;
using UnseenFailureTest = LoopTest;
using LoopWritesTest = LoopTest;
using PlainAdditions = Pipeline<std::uint64_t, Tab, AddOne>;

void fail() { throw std::range_error("no good"); }

TEST_F(UnseenFailureTest, AnEndedTaskGroupsErrorFailsOneFlush) {
  TaskGroup().spawn(fail);
  try {
    heap().flush();
    ADD_FAILURE() << "it has not thrown";
  } catch (const UnseenFailure& failure) {
    EXPECT_THROW(std::rethrow_exception(failure.cause()), std::range_error);
  }
  heap().flush();
  TaskGroup().spawn(fail);
  EXPECT_THROW(heap().close(), UnseenFailure);
}

TEST_F(UnseenFailureTest, ATaskGroupThatAnExceptionEndsHasToldEnough) {
  const auto load = [] {
    TaskGroup tasks;
    tasks.spawn(fail);
    throw PoolFull("full");
  };
  EXPECT_THROW(load(), PoolFull);
  heap().flush();
}

const VictimRole kDropsAnError("drops-an-error", [](Progress& /*progress*/, std::uint64_t) {
  {
    const Heap heap = open_small_heap();
    TaskGroup().spawn(fail);
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(UnseenFailureTest, OneThatNoCallThrowsFailsTheExit) {
  EXPECT_EQ(Victim(kDropsAnError, 0).wait(), 74);
}

const VictimRole kKeepsAnError("keeps-an-error", [](Progress& /*progress*/, std::uint64_t) {
  const Heap heap = open_small_heap();
  TaskGroup tasks;
  tasks.spawn(fail);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(UnseenFailureTest, OneThatATaskGroupStillHoldsFailsTheExit) {
  EXPECT_EQ(Victim(kKeepsAnError, 0).wait(), 74);
}

TEST_F(UnseenFailureTest, EveryFlushInProgressThrowsIt) {
  Loop loop;
  auto first = loop.flush(heap());
  auto second = loop.flush(heap());
  TaskGroup().spawn(fail);
  EXPECT_THROW(result_of(loop, std::move(first)), UnseenFailure);
  EXPECT_THROW(result_of(loop, std::move(second)), UnseenFailure);
  heap().flush();
}

const VictimRole kDropsAPut("drops-a-put", [](Progress& /*progress*/, std::uint64_t) {
  Heap heap = open_small_heap();
  Loop loop;
  (void)loop.put(heap.root<Tabs>("tabs"), 0, {});
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(UnseenFailureTest, ADroppedWriteThatIsNotYetMadeFailsTheExit) {
  EXPECT_EQ(Victim(kDropsAPut, 0).wait(), 74);
}

const VictimRole kDropsACall("drops-a-call", [](Progress& /*progress*/, std::uint64_t) {
  Heap heap = open_small_heap();
  Loop loop;
  (void)loop.call([&] { heap.root<Tabs>("tabs").put(0, {}); });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(UnseenFailureTest, ADroppedCallThatHasNotBegunFailsTheExit) {
  EXPECT_EQ(Victim(kDropsACall, 0).wait(), 74);
}

TEST_F(UnseenFailureTest, ADroppedFlushLeavesItForTheNext) {
  Loop loop;
  TaskGroup().spawn(fail);
  {
    const auto flush = loop.flush(heap());
    run_until(loop, [&] { return flush.is_done(); });
  }
  EXPECT_THROW(result_of(loop, loop.flush(heap())), UnseenFailure);
}

TEST_F(UnseenFailureTest, AnEndedPipelineReportsAFailedUpdate) {
  const Tabs map = fill(1);
  PlainAdditions(map).start(additions(0, 1), [](auto, const auto&) {});
  heap().flush();
  PlainAdditions(map, {fail}).start(additions(0, 1), [](auto, const auto&) {});
  EXPECT_THROW(heap().flush(), UnseenFailure);
  EXPECT_EQ(total(map, 0), 1U);
}

TEST_F(UnseenFailureTest, ACallThatEndsWithItsThreadIsReported) {
  heap();
  {
    Loop loop;
    on_new_thread([&] {
      (void)loop.call([] { sleep_for(1h); });
      loop.poll();
    });
  }
  EXPECT_THROW(heap().flush(), UnseenFailure);
}

TEST_F(UnseenFailureTest, ADroppedReadDoesNotHideATakeover) {
  const Tabs map = fill(1);
  Loop loop;
  Additions pipeline(loop, map);
  const Additions::Visit read{.key = 0};
  std::optional batch = pipeline.try_visit({&read, 1});
  pool().call("heap.remove", R"({"heap":"test","force":true})");
  const auto is_fenced = [&] {
    try {
      return map.contains(0), false;
    } catch (const Fenced&) {
      return true;
    }
  };
  wait_until(is_fenced);
  run_until(loop, [&] { return batch->is_done(); });
  batch.reset();
  EXPECT_THROW(open_small_heap("other").flush(), UnseenFailure);
}

TEST_F(LoopWritesTest, AnAwaitedVisitThrows) {
  const Tabs map = fill(1, 1);
  Loop loop;
  std::optional<Additions> pipeline(std::in_place, loop, map);
  EXPECT_EQ(result_of(loop, pipeline->visit(additions(0, 1))).visits.at(0).note, 1U);
  pause_pool();
  EXPECT_THROW(result_of(loop, pipeline->visit(additions(1, 1), 1ms)), DeadlinePassed);

  auto half = pipeline->visit(additions(0, 2));
  run_until(loop, [&] { return total(map, 0) == 2; });
  pipeline.reset();
  EXPECT_THROW(half.take(), OutcomeUnknown);
}

TEST_F(LoopWritesTest, ADroppedOneIsMadeBeforeTheNextFlushEnds) {
  const Tabs map = fill(0, 1);
  Loop loop;
  pause_pool();
  (void)loop.erase(map, 0);
  EXPECT_THROW(result_of(loop, loop.flush(heap(), 20ms)), DeadlinePassed);
  resume_pool();
  result_of(loop, loop.flush(heap()));
  EXPECT_EQ(loop.in_progress(), 0U);
  EXPECT_FALSE(map.contains(0));
}

TEST_F(LoopWritesTest, ADroppedOneComesBeforeItsThreadsLaterCalls) {
  Tabs map = fill(0);
  Loop loop;
  Loop other_loop;
  const auto add_one = [](Tab& tab) { ++tab.total; };
  const std::vector<std::function<void(std::uint64_t)>> later_calls{
      [&](auto key) { map.put(key, {.total = 6}); },
      [&](auto key) { map.update(key, add_one); },
      [&](auto key) { map.put(key, {.total = map.get(key).value_or(Tab{}).total + 1}); },
      [&](auto key) { map.discard(key), map.insert(key, {.total = 6}); },
      [&](auto key) { map.put(key, {.total = map.size() + 5}); },
      [&](auto key) { map.clear(), map.insert(key, {.total = 6}); },
      [&](auto key) { heap().atomically([&](Group& group) { group.update(map, key, add_one); }); },
      [&](auto key) { result_of(other_loop, other_loop.put(map, key, {.total = 6})); },
      [&](auto key) { PlainAdditions(map).start(additions(key, 1), [](auto, const auto&) {}); }};
  for (std::uint64_t key = 0; key < later_calls.size(); ++key) {
    (void)loop.put(map, key, {.total = 5});
    later_calls[key](key);
    run_until(loop, [&] { return loop.in_progress() == 0; });
    EXPECT_EQ(total(map, key), 6U) << key;
    map.erase(key);
  }
}

TEST_F(LoopWritesTest, ADroppedOneBehindAVisitHoldsUpOnlyCallsOnItsKey) {
  const Tabs map = fill(1, 1);
  Loop loop;
  Additions pipeline(loop, map);
  pause_pool();
  const auto visit = pipeline.visit(additions(1, 1));
  (void)loop.put(map, 1, {.total = 5});
  auto read = loop.call([&] { return total(map, 1); });
  poll_a_while(loop);
  EXPECT_EQ(total(map, 0), 0U);
  resume_pool();
  EXPECT_EQ(total(map, 1), 5U);
  EXPECT_EQ(result_of(loop, std::move(read)), 5U);
}

TEST_F(LoopWritesTest, AVisitOnAnotherLoopFollowsADroppedOneWithoutBlocking) {
  const Tabs map = fill(0, 1);
  Loop writes;
  Loop visits;
  Additions pipeline(visits, map);
  pause_pool();
  (void)writes.erase(map, 0);
  (void)writes.put(map, 0, {.total = 5});
  EXPECT_THROW(result_of(visits, pipeline.visit(additions(0, 1), 5ms)), DeadlinePassed);
  auto patient = pipeline.visit(additions(0, 1));
  poll_a_while(visits);
  EXPECT_EQ(writes.in_progress(), 2U);
  resume_pool();
  result_of(visits, std::move(patient));  // Nobody polls the other loop.
  EXPECT_EQ(total(map, 0), 6U);
}

TEST_F(LoopWritesTest, VisitsAndDroppedOnesOfTwoLoopsDoNotWaitInACircle) {
  const Tabs map = fill(0, 1);
  std::array<Loop, 2> loops;
  Additions first(loops[0], map);
  Additions second(loops[1], map);
  pause_pool();
  (void)loops[1].erase(map, 0);
  auto earlier = first.visit(additions(0, 1));
  (void)loops[0].put(map, 0, {.total = 5});
  auto later = second.visit(additions(0, 1));
  (void)loops[1].put(map, 0, {.total = 9});
  resume_pool();
  EXPECT_EQ(result_of(loops[1], std::move(later)).visits.at(0).note, 6U);
  EXPECT_EQ(result_of(loops[0], std::move(earlier)).visits.at(0).outcome, VisitOutcome::kAbsent);
  EXPECT_EQ(total(map, 0), 9U);
}

TEST_F(LoopWritesTest, ADroppedOneIsMadeBeforeAPlainFlushOrClose) {
  const Tabs map = fill(1);
  Loop loop;
  {
    const auto guard = map.find(0);
    (void)loop.put(map, 0, {.total = 5});
    EXPECT_THROW(heap().flush(), UsageError);
  }
  heap().flush();
  EXPECT_EQ(loop.in_progress(), 0U);
  (void)loop.put(map, 0, {.total = 7});
  heap().close();
  EXPECT_EQ(total(Heap::open("test").root<Tabs>("tabs"), 0), 7U);
}

TEST_F(LoopWritesTest, ADroppedOneThatExpiresIsReportedButACancelledOneIsNot) {
  const Tabs map = fill(1);
  Loop loop;
  loop.erase(map, 0).cancel();
  result_of(loop, loop.flush(heap()));
  (void)loop.erase(map, 0, -1s);
  EXPECT_THROW(result_of(loop, loop.flush(heap())), UnseenFailure);
  EXPECT_TRUE(map.contains(0));
}

TEST_F(LoopWritesTest, ThoseOnOneKeyAreMadeInOrder) {
  const Tabs map = fill(0, 1);
  Loop loop;
  pause_pool();
  auto erasure = loop.erase(map, 0);
  auto expiring = loop.put(map, 0, {.total = 5}, 1ms);
  auto last = loop.put(map, 0, {.total = 7});
  EXPECT_THROW(result_of(loop, std::move(expiring)), DeadlinePassed);
  resume_pool();
  result_of(loop, std::move(last));
  EXPECT_TRUE(result_of(loop, std::move(erasure)));
  EXPECT_EQ(total(map, 0), 7U);
}

TEST_F(LoopWritesTest, TheKeyIsReadBeforeTheValueIsMoved) {
  const auto map = heap().root<HashMap<std::string, std::string>>("names");
  Loop loop;
  std::string ann = "ann";
  std::string bob = "bob";
  result_of(loop, loop.put(map, ann, std::move(ann)));     // NOLINT(bugprone-use-after-move)
  result_of(loop, loop.insert(map, bob, std::move(bob)));  // NOLINT(bugprone-use-after-move)
  EXPECT_EQ(map.get("ann"), "ann");
  EXPECT_EQ(map.get("bob"), "bob");
}

}  // namespace
}  // namespace farheap::testing::unseen_failure
