#include "pipeline/loop_test.hpp"
#include "base/pause_point.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <stdexcept>
#include <string>
#include <thread>

#include "base/cpus.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/tasks/stack_room.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;

Coroutine make_every_call(Loop* loop, Heap* heap, Tabs map) {
  Additions pipeline(*loop, map);
  const std::vector visits = additions(0, 3);
  Additions::Result done = co_await pipeline.try_visit(visits, 1h);
  EXPECT_FALSE(done.error);
  EXPECT_EQ(done.visits.at(1).note, 1U);
  EXPECT_EQ(done.visits.at(2).outcome, VisitOutcome::kAbsent);

  const bool is_new = co_await loop->insert(map, 2, {.total = 10});
  const bool is_new_again = co_await loop->insert(map, 2, {.total = 20});
  EXPECT_TRUE(is_new && !is_new_again);
  co_await loop->put(map, 1, {.total = 30}, std::chrono::hours::max());
  const bool was_there = co_await loop->erase(map, 0, Deadline::Clock::time_point::max());
  EXPECT_TRUE(was_there);
  done = co_await pipeline.try_visit(visits);
  EXPECT_EQ(done.visits.at(0).outcome, VisitOutcome::kAbsent);
  EXPECT_EQ(done.visits.at(1).note, 31U);
  EXPECT_EQ(done.visits.at(2).note, 11U);

  const std::uint64_t write_backs = heap->stats().total.write_backs;
  co_await loop->flush(*heap, 1h);
  EXPECT_GE(heap->stats().total.write_backs, write_backs + 2);
  Operation<std::uint64_t> counting = loop->call([map = map.share()] { return map.size(); });
  const std::uint64_t size = co_await counting;
  EXPECT_EQ(size, 2U);
}

TEST_F(LoopTest, ACoroutineAwaitsEveryKindOfCall) {
  const Tabs map = fill(1, 1);
  Loop loop;
  const Coroutine calls = make_every_call(&loop, &heap(), map.share());
  run_until(loop, [&] { return calls.is_done(); });
  EXPECT_EQ(loop.in_progress(), 0U);
}

TEST_F(LoopTest, TheDescriptorIsReadableOnlyWhileThereIsWork) {
  Loop loop;
  Additions pipeline(loop, fill(1));
  EXPECT_FALSE(is_readable(loop));
  EXPECT_FALSE(result_of(loop, pipeline.try_visit(additions(0, 1), 1h)).error);
  while (loop.poll()) EXPECT_TRUE(is_readable(loop, -1));
  EXPECT_FALSE(is_readable(loop, 50));
}

TEST_F(LoopTest, ItSleepsWhileAMissIsInFlightAndWakesForTheAnswer) {
  Loop loop;
  Additions pipeline(loop, fill(0, 1));
  pause_pool();
  auto visit = pipeline.try_visit(additions(0, 1));
  while (loop.poll() || is_readable(loop)) {
  }
  EXPECT_FALSE(visit.is_done());
  resume_pool();
  EXPECT_EQ(result_of(loop, std::move(visit)).visits.at(0).note, 1U);
}

TEST_F(LoopTest, OthersPassASleepingLoopByAtOnce) {
  if (usable_cpu_count() < 2) GTEST_SKIP() << "one core has one partition";
  const Tabs map = fill(1);
  Loop loop;
  const Additions pipeline(loop, map);
  const Instant before = Clock::now();
  EXPECT_FALSE(loop.poll());
  const std::uint32_t sleeper = runtime::Caller::current().thread_number();
  // At that time, its silence alone would not make it late.
  on_new_thread([&] {
    const auto& view = runtime::core_of(map.space())
                           .heap()
                           .engine()
                           .roster()
                           .attend(runtime::Caller::current().thread_number(), before);
    ASSERT_EQ(view.shares, 2U);
    EXPECT_EQ(std::ranges::count(std::span(view.prompt_keepers).first(2), sleeper), 0);
  });
}

TEST_F(LoopTest, NothingRunsAfterADeadlineThatHasAlreadyPassed) {
  const Tabs map = fill(1);
  Loop loop;
  Additions pipeline(loop, map);
  EXPECT_EQ(result_of(loop, pipeline.try_visit(additions(0, 1), -1s)).visits.at(0).outcome,
            VisitOutcome::kExpired);
  EXPECT_THROW(result_of(loop, loop.put(map, 0, {.total = 5}, 0s)), DeadlinePassed);
  EXPECT_THROW(result_of(loop, loop.erase(map, 0, std::chrono::hours::min())), DeadlinePassed);
  EXPECT_EQ(total(map, 0), 0U);
}

TEST_F(LoopTest, InAnOutageEachCallEndsAtItsDeadlineAndNeverRunsLater) {
  // More than a pipeline sends at once, so that some expire in each of its queues.
  constexpr std::uint64_t kKeys = 3000;
  const Tabs map = fill(1, kKeys - 1);
  Loop loop;
  Additions pipeline(loop, map);
  pause_pool();
  auto patient = pipeline.try_visit(additions(1, 1));
  std::uint64_t local_visits = 0;
  for (const auto time : {1ms, 20ms, 200ms}) {
    const auto done = result_of(loop, pipeline.try_visit(additions(0, kKeys), time));
    ASSERT_TRUE(done.error);
    EXPECT_THROW(std::rethrow_exception(done.error), DeadlinePassed);
    local_visits += done.visits.at(0).outcome == VisitOutcome::kVisited ? 1U : 0U;
    for (const auto& visit : std::span(done.visits).subspan(1))
      ASSERT_EQ(visit.outcome, VisitOutcome::kExpired);
  }
  EXPECT_EQ(result_of(loop, pipeline.try_visit(additions(0, 1))).visits.at(0).note,
            local_visits + 1);
  EXPECT_THROW(result_of(loop, loop.erase(map, 2, 50ms)), DeadlinePassed);
  EXPECT_THROW(result_of(loop, loop.insert(map, 2, {}, 50ms)), DeadlinePassed);
  EXPECT_THROW(result_of(loop, loop.flush(heap(), 50ms)), DeadlinePassed);

  resume_pool();
  EXPECT_FALSE(result_of(loop, std::move(patient)).error);
  result_of(loop, loop.flush(heap()));
  const auto done = result_of(loop, pipeline.try_visit(additions(1, kKeys - 1)));
  for (const auto& visit : done.visits) ASSERT_EQ(visit.note, visit.key == 1 ? 2U : 1U);
}

// With a stack for each, a backlog of 32,000 would leave the process no mapping, even for `new`.
TEST_F(LoopTest, ABacklogStaysInLineOnceStacksHaveHalfOfTheMappings) {
  constexpr std::size_t kStacksElsewhere = 16'384;
  constexpr std::uint64_t kKeys = 200;
  const Tabs map = fill(0, kKeys);
  runtime::StackRoom& room = runtime::StackRoom::of_this_process();
  for (std::size_t i = 0; i < kStacksElsewhere; ++i) room.add_stack(0);
  const absl::Cleanup give_back = [&] {
    for (std::size_t i = 0; i < kStacksElsewhere; ++i) room.remove_stack();
  };
  const std::size_t stacks_before = room.stacks();
  Loop loop;
  Additions pipeline(loop, map);
  pause_pool();
  auto first_in_line = pipeline.try_visit(additions(0, 1), 100ms);
  std::vector<Operation<Additions::Result>> visits(kKeys);
  std::vector<Operation<bool>> inserts(kKeys);
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    visits[key] = pipeline.try_visit(additions(key, 1));
    inserts[key] = loop.insert(map, key, {});
  }
  for (int hasty = 0; hasty < 5; ++hasty) {
    EXPECT_EQ(result_of(loop, pipeline.try_visit(additions(0, 1), 20ms)).visits.at(0).outcome,
              VisitOutcome::kExpired);
    EXPECT_THROW(result_of(loop, loop.erase(map, 0, 20ms)), DeadlinePassed);
  }
  EXPECT_TRUE(result_of(loop, std::move(first_in_line)).error);
  EXPECT_LT(room.stacks(), stacks_before + (kKeys / 2));
  resume_pool();
  for (auto& visit : visits) EXPECT_EQ(result_of(loop, std::move(visit)).visits.at(0).note, 1U);
  for (auto& insert : inserts) EXPECT_FALSE(result_of(loop, std::move(insert)));
}

TEST_F(LoopTest, WaitingVisitsStayInLineWhileMemoryHasNoRoomForStacks) {
  constexpr std::uint64_t kKeys = 200;
  const Tabs map = fill(kKeys);
  Loop loop;
  Additions pipeline(loop, map);
  std::vector<Operation<Additions::Result>> visits(kKeys);
  runtime::StackRoom& room = runtime::StackRoom::of_this_process();
  const std::size_t stacks_before = room.stacks();
  {
    std::optional<PauseGate> before_revising;
    runtime::core_of(map.space()).heap().engine().background().call([&] {
      before_revising.emplace("limit.looking");
      room.revise(0, 0);
    });
    const absl::Cleanup lift = [&] { room.lift(); };
    std::vector<ReadGuard<Tab>> in_their_way;
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      in_their_way.push_back(map.find(key));
      visits[key] = pipeline.try_visit(additions(key, 1));
    }
    poll_a_while(loop);
    EXPECT_LT(room.stacks(), stacks_before + (kKeys / 2));
  }
  for (auto& visit : visits) EXPECT_EQ(result_of(loop, std::move(visit)).visits.at(0).note, 1U);
}

TEST_F(LoopTest, APutThatNeedsCreditOrRoomEndsAtItsDeadline) {
  auto map = heap().root<HashMap<std::uint64_t, std::string>>("texts");
  const std::string text = pattern(1, 100'000);
  Loop loop;
  pause_pool();
  std::uint64_t stored = 0;
  for (int refusals = 0; refusals < 3;) {
    try {
      result_of(loop, loop.put(map, stored, text, 100ms));
      ++stored;
    } catch (const DeadlinePassed&) {
      ++refusals;
    }
  }
  resume_pool();
  EXPECT_EQ(result_of(loop, loop.call([map = map.share()] { return map.size(); })), stored);
  EXPECT_TRUE(result_of(loop, loop.insert(map, stored, text)));
}

TEST_F(LoopTest, PutsWithShortDeadlinesLearnThatThePoolIsFull) {
  start_pool({.servers = 2, .server = {.capacity_bytes = 16 << 20}});
  const Tabs tabs = fill(0, 1);
  auto map = heap().root<HashMap<std::uint64_t, std::string>>("texts");
  const std::string text = pattern(1, 100'000);
  Loop loop;
  std::uint64_t stored = 0;
  for (bool is_full = false; !is_full;) {
    try {
      result_of(loop, loop.put(map, stored, text, 20ms));
      ++stored;
    } catch (const DeadlinePassed&) {  // NOLINT(bugprone-empty-catch): it tries again.
    } catch (const PoolFull&) {
      is_full = true;
    }
  }
  EXPECT_EQ(map.size(), stored);
  Additions pipeline(loop, tabs);
  EXPECT_FALSE(result_of(loop, pipeline.try_visit(additions(0, 1))).error);
}

TEST_F(LoopTest, AWaitForAGuardEndsAtItsDeadline) {
  const Tabs map = fill(1);
  Loop loop;
  Additions pipeline(loop, map);
  {
    const auto guard = map.find(0);
    EXPECT_EQ(result_of(loop, pipeline.try_visit(additions(0, 1), 100ms)).visits.at(0).outcome,
              VisitOutcome::kExpired);
    EXPECT_THROW(result_of(loop, loop.put(map, 0, {.total = 9}, 20ms)), DeadlinePassed);
  }
  EXPECT_EQ(result_of(loop, pipeline.try_visit(additions(0, 1))).visits.at(0).note, 1U);
}

TEST_F(LoopTest, AVisitThatIsRunningAtItsDeadlineCountsAsVisited) {
  if (usable_cpu_count() < 2) GTEST_SKIP() << "one core has one partition";
  const Tabs map = fill(64);
  std::promise<void> let_go;
  std::atomic<bool> is_blocked = false;
  Loop loop;
  Additions pipeline(loop, map, {[&, home = std::this_thread::get_id()] {
                       if (std::this_thread::get_id() == home) return;
                       const auto is_let_go = let_go.get_future();
                       is_blocked = true;
                       is_let_go.wait();
                     }});
  const std::jthread keeper([&](const std::stop_token& stop) {
    Pipeline<std::uint64_t, Tab, AddOne> polled(map);
    while (!stop.stop_requested()) polled.poll();
  });
  Operation<Additions::Result> visit;
  for (std::uint64_t key = 0; !is_blocked; ++key) {
    visit.cancel();  // It may have expired.
    visit = pipeline.try_visit(additions(key % 64, 1), 50ms);
    while (!visit.is_done() && !is_blocked) loop.poll();
  }
  run_until(loop, [overdue = Clock::now() + 100ms] { return Clock::now() > overdue; });
  loop.poll();
  EXPECT_FALSE(visit.is_done());
  let_go.set_value();
  const auto done = result_of(loop, std::move(visit));
  EXPECT_FALSE(done.error);
  EXPECT_EQ(done.visits.at(0).outcome, VisitOutcome::kVisited);
}

TEST_F(LoopTest, OutcomesAreExactOnSeveralThreadsWhileAServerDies) {
  constexpr std::uint64_t kKeys = 2000;
  const Tabs map = fill(0, kKeys);
  std::vector<std::atomic<std::uint64_t>> visited(kKeys);
  on_threads(3, [&](unsigned thread) {
    Dice dice(thread);
    Loop loop;
    Additions pipeline(loop, map);
    for (int round = 0; round < 100; ++round) {
      if (thread == 0 && round == 5) pool().kill(cluster::NodeKind::kServer, 0);
      std::array<Operation<Additions::Result>, 4> batches;
      for (auto& batch : batches) {
        batch = pipeline.try_visit(additions(dice.below(kKeys - 8), 8),
                                   std::chrono::microseconds(dice.scaled(15)));
      }
      for (auto& batch : batches) {
        const auto done = result_of(loop, std::move(batch));
        for (const auto& visit : done.visits) {
          EXPECT_NE(visit.outcome, VisitOutcome::kFailed);
          if (visit.outcome == VisitOutcome::kVisited) ++visited[visit.key];
        }
      }
    }
  });
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_EQ(total(map, key), visited[key]) << key;
}

TEST_F(LoopTest, RefusesBadCallsAndChangesNothing) {
  struct Length {
    using Note = std::size_t;
    static void read(std::string_view /*key*/, std::string_view value, Note& note) {
      note = value.size();
    }
  };
  using Lengths = LoopPipeline<std::string, std::string, Length>;
  const auto map = heap().root<HashMap<std::string, std::string>>("texts");
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  Loop loop;
  EXPECT_THROW(Lengths(loop, {}), UsageError);
  Lengths pipeline(loop, map);
  const std::vector<Lengths::Visit> too_long = {{.key = "fine"}, {.key = long_key}};
  EXPECT_THROW((void)pipeline.try_visit(too_long), InvalidArgument);
  const Lengths::Visit writes{.key = "fine", .writes = true};
  EXPECT_THROW((void)pipeline.try_visit({&writes, 1}), InvalidArgument);
  EXPECT_EQ(loop.in_progress(), 0U);
  EXPECT_THROW(result_of(loop, loop.insert(map, long_key, "")), InvalidArgument);
  EXPECT_THROW(result_of(loop, loop.put(Tabs(), 0, {})), UsageError);
  EXPECT_TRUE(map.empty());

  auto operation = pipeline.try_visit({});
  EXPECT_THROW(operation.take(), UsageError);
  on_new_thread([&] { EXPECT_THROW(loop.poll(), UsageError); });
  EXPECT_THROW(operation.when_done(std::function<void()>()), InvalidArgument);
  operation.when_done([&, only_moves = std::make_unique<int>()] {
    EXPECT_THROW(loop.poll(), UsageError);
    throw std::range_error("the program's own");
  });
  EXPECT_THROW(operation.when_done([] {}), UsageError);
  EXPECT_THROW(run_until(loop, [] { return false; }), std::range_error);
  EXPECT_TRUE(operation.take().visits.empty());
  EXPECT_THROW(operation.take(), UsageError);
}

}  // namespace
}  // namespace farheap::testing
