// Coroutines, pipelines, loops and threads that end while operations are in progress.
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "pipeline/loop_test.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

template <class T>
Coroutine await_in_vain(Operation<T> operation) {
  co_await operation;
  ADD_FAILURE() << "it was resumed";
}

TEST_F(LoopTest, ADroppedWriteIsMadeBeforeItsHeapsDestructorCloses) {
  Loop loop;
  {
    Heap other = open_small_heap("other");
    (void)loop.put(other.root<Tabs>("tabs"), 0, {.total = 5});
  }
  run_until(loop, [&] { return loop.in_progress() == 0; });
  Heap other = open_small_heap("other");
  EXPECT_EQ(total(other.root<Tabs>("tabs"), 0), 5U);
  other.flush();
}

TEST_F(LoopTest, ADroppedWriteComesBeforeTheEndOfItsRootOrHeap) {
  Loop loop;
  const std::vector<std::function<void(Heap&)>> endings{
      [](Heap& other) { other.remove_root("tabs"); },
      [](Heap& other) { other.abandon_root("tabs"); }, [](Heap& other) { other.destroy(); }};
  for (const auto& end : endings) {
    Heap other = open_small_heap("other");
    (void)loop.put(other.root<Tabs>("tabs"), 0, {.total = 5});
    end(other);
    run_until(loop, [&] { return loop.in_progress() == 0; });
    EXPECT_NO_THROW(heap().flush()) << &end - endings.data();
  }
}

TEST_F(LoopTest, ADestroyedCoroutinesVisitsAndCancelledWritesNeverRun) {
  const Tabs map = fill(0, 3);
  Loop loop;
  Additions pipeline(loop, map);
  pause_pool();
  {
    const Coroutine in_task = await_in_vain(pipeline.try_visit(additions(0, 1)));
    auto erasing = loop.erase(map, 1);
    poll_a_while(loop);
    const Coroutine sent = await_in_vain(pipeline.try_visit(additions(2, 1)));
    loop.poll();
    const Coroutine unsent = await_in_vain(pipeline.try_visit(additions(2, 1)));
    auto not_begun = loop.put(map, 2, {.total = 7});
    not_begun.cancel();
    erasing.cancel();
  }
  EXPECT_EQ(loop.in_progress(), 0U);
  resume_pool();
  const auto done = result_of(loop, pipeline.try_visit(additions(0, 3)));
  for (const auto& visit : done.visits) EXPECT_EQ(visit.note, 1U);
  EXPECT_THROW(heap().flush(), UnseenFailure);
}

TEST_F(LoopTest, ADestroyedCoroutinesWritesAreMade) {
  const Tabs map = fill(0, 2);
  Loop loop;
  pause_pool();
  {
    const Coroutine erasing = await_in_vain(loop.erase(map, 0));
    poll_a_while(loop);
    const Coroutine not_begun = await_in_vain(loop.put(map, 1, {.total = 7}));
  }
  resume_pool();
  result_of(loop, loop.flush(heap()));
  EXPECT_FALSE(map.contains(0));
  EXPECT_EQ(total(map, 1), 7U);
}

TEST_F(LoopTest, ADestroyedPipelinesWaitersGetTheirOutcomes) {
  const Tabs map = fill(1, 1);
  Loop loop;
  std::optional<Additions> pipeline(std::in_place, loop, map);
  pause_pool();
  auto visits = pipeline->try_visit(additions(0, 2));
  bool is_resumed = false;
  visits.when_done([&] { is_resumed = true; });
  poll_a_while(loop);
  pipeline.reset();
  EXPECT_FALSE(is_resumed);
  run_until(loop, [&] { return is_resumed; });
  const auto done = visits.take();
  EXPECT_EQ(done.visits.at(0).outcome, VisitOutcome::kVisited);
  EXPECT_EQ(done.visits.at(1).outcome, VisitOutcome::kExpired);
  resume_pool();
  EXPECT_EQ(total(map, 1), 0U);
}

TEST_F(LoopTest, ADestroyedLoopEndsItsOperationsAndFreesTheirWaiters) {
  const Tabs map = fill(0, 1);
  std::optional<Loop> loop(std::in_place);
  Additions pipeline(*loop, map);
  pause_pool();
  std::optional<Coroutine> visiting = await_in_vain(pipeline.try_visit(additions(0, 1)));
  // As in Asio, the waiter owns the operation.
  const auto erasure = std::make_shared<Operation<bool>>(loop->erase(map, 0));
  erasure->when_done([erasure] { ADD_FAILURE() << "it was resumed"; });
  poll_a_while(*loop);
  auto last = pipeline.try_visit({});
  last.when_done([&] { loop.reset(); });
  while (loop) loop->poll();
  EXPECT_EQ(erasure.use_count(), 1);
  EXPECT_THROW(erasure->take(), DeadlinePassed);
  EXPECT_THROW((void)pipeline.try_visit({}), UsageError);
  resume_pool();
  EXPECT_EQ(total(map, 0), 0U);
  visiting.reset();
  EXPECT_THROW(heap().flush(), UnseenFailure);
}

TEST_F(LoopTest, ACallThatHasBegunOutlivesItsOperation) {
  Tabs map = fill(0, 1);
  Loop loop;
  pause_pool();
  {
    const auto call =
        loop.call([map = map.share()]() mutable { map.update(0, [](Tab& tab) { ++tab.total; }); });
    loop.poll();
  }
  resume_pool();
  run_until(loop, [&] { return loop.in_progress() == 0; });
  EXPECT_EQ(total(map, 0), 1U);
}

TEST_F(LoopTest, AFlushWhoseErrorNobodyTakesLeavesALossForTheNextToReport) {
  const Tabs map = fill(1);
  Loop loop;
  unwrap(map.space()).heap().note_lost_write();
  {
    const auto unheard = loop.flush(heap());
    run_until(loop, [&] { return unheard.is_done(); });
  }
  EXPECT_THROW(result_of(loop, loop.flush(heap())), DataLost);
  EXPECT_NO_THROW(result_of(loop, loop.flush(heap())));
}

TEST_F(LoopTest, AFlushKeepsToItsHeapWhateverBecomesOfTheHandle) {
  Tabs map = fill(1);
  Loop loop;
  pause_pool();
  map.put(0, {.total = 1});
  auto begun = loop.flush(heap());
  loop.poll();
  Heap moved = std::move(heap());
  resume_pool();
  EXPECT_NO_THROW(result_of(loop, std::move(begun)));

  auto not_begun = loop.flush(moved);
  moved.destroy();
  moved = open_small_heap("other");
  EXPECT_THROW(result_of(loop, std::move(not_begun)), UsageError);
}

TEST_F(LoopTest, ItMayBeDestroyedOnceItsThreadHasEnded) {
  const Tabs map = fill(0, 2);
  pause_pool();
  Operation<Additions::Result> visits;
  {
    Loop loop;
    Additions pipeline(loop, map);
    Operation<bool> erasure;
    on_new_thread([&] {
      visits = pipeline.try_visit(additions(0, 1));
      erasure = loop.erase(map, 1);
      poll_a_while(loop);
    });
  }
  EXPECT_EQ(visits.take().visits.at(0).outcome, VisitOutcome::kExpired);
  resume_pool();
  EXPECT_EQ(total(map, 0) + total(map, 1), 0U);
  EXPECT_THROW(heap().flush(), UnseenFailure);
}

TEST_F(LoopTest, AChildCannotUseItsParentsLoop) {
  const Tabs map = fill(1);
  pid_t child = -1;
  bool was_refused = false;
  {
    Loop loop;
    Additions pipeline(loop, map);
    auto visit = pipeline.try_visit(additions(0, 1));
    child = fork();
    try {
      loop.poll();
      EXPECT_EQ(result_of(loop, std::move(visit)).visits.at(0).note, 1U);
    } catch (const Forked&) {
      was_refused = true;
    }
  }
  if (child == 0) _exit(was_refused ? 0 : 1);
  EXPECT_FALSE(was_refused);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

const VictimRole kExitsInLoop("exits-in-loop", [](Progress& /*progress*/, std::uint64_t) {
  static Heap heap = open_small_heap();
  static Tabs map = heap.root<Tabs>("tabs");
  map.put(0, {.total = 5});
  static Loop loop;
  static Additions pipeline(loop, map, {[] { std::exit(0); }});  // NOLINT(concurrency-mt-unsafe)
  static const auto visits = pipeline.try_visit(additions(0, 2));
  run_until(loop, [] { return false; });
});

TEST_F(LoopTest, AnExitInAVisitorSavesTheEarlierWrite) {
  EXPECT_EQ(Victim(kExitsInLoop, 0).wait(), 0);
  EXPECT_EQ(total(heap().root<Tabs>("tabs"), 0), 5U);
}

}  // namespace
}  // namespace farheap::testing
