// One thread's visits and writes of a key take effect in the order in which it started them.
#include <cstdint>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "farheap/task.hpp"
#include "pipeline/loop_test.hpp"

namespace farheap::testing::key_order {
namespace {

using KeyOrderTest = LoopTest;
using Plain = Pipeline<std::uint64_t, Tab, AddOne>;

// It holds up updates, but not reads.
auto anothers_read_guard(const Tabs& map, std::uint64_t key) {
  std::optional<decltype(map.find(key))> guard;
  TaskGroup task;
  task.spawn([&] { guard.emplace(map.find(key)); });
  task.wait();
  return guard;
}

TEST_F(KeyOrderTest, AReadDoesNotOvertakeAnUpdate) {
  const Tabs map = fill(2);
  auto guard = anothers_read_guard(map, 0);
  Plain pipeline(map);
  std::vector<std::uint64_t> notes;
  const auto keep = [&](auto visits, const auto& /*error*/) {
    for (const Plain::Visit& visit : visits) notes.push_back(visit.note);
  };
  const std::vector<Plain::Visit> visits{
      {.key = 0}, {.key = 0, .writes = true}, {.key = 0}, {.key = 0, .writes = true}, {.key = 0}};
  pipeline.start(visits, keep);
  pipeline.start(additions(1, 1), keep);
  pipeline.wait(1);
  guard.reset();
  pipeline.wait();
  EXPECT_EQ(notes, (std::vector<std::uint64_t>{1, 0, 1, 1, 2, 2}));
}

TEST_F(KeyOrderTest, ALoopsPipelinesAndPutsShareOneOrder) {
  const Tabs map = fill(0, 1);
  Loop loop;
  Additions first(loop, map);
  Additions second(loop, map);
  auto before = first.visit(additions(0, 1));
  const auto put = loop.put(map, 0, Tab{.total = 10});
  auto after = second.visit(additions(0, 1));
  EXPECT_EQ(result_of(loop, std::move(after)).visits[0].note, 11);
  EXPECT_EQ(result_of(loop, std::move(before)).visits[0].note, 1);
  EXPECT_EQ(total(map, 0), 11);
}

TEST_F(KeyOrderTest, ThoseInLineKeepTheirDeadlines) {
  const Tabs map = fill(0, 1);
  Loop loop;
  Additions pipeline(loop, map);
  pause_pool();
  const auto stalled = pipeline.visit(additions(0, 1));
  auto put = loop.put(map, 0, Tab{.total = 10}, std::chrono::milliseconds(1));
  auto visit = pipeline.visit(additions(0, 1), std::chrono::milliseconds(1));
  auto last = pipeline.visit(additions(0, 1));
  EXPECT_THROW(result_of(loop, std::move(put)), DeadlinePassed);
  EXPECT_THROW(result_of(loop, std::move(visit)), DeadlinePassed);
  resume_pool();
  EXPECT_EQ(result_of(loop, std::move(last)).visits[0].note, 2);
}

using SelfWaitTest = LoopTest;

TEST_F(SelfWaitTest, APipelineDoesNotWaitForItsCallersGuard) {
  const Tabs map = fill(1);
  Plain pipeline(map);
  {
    const auto guard = map.find(0);
    pipeline.start(additions(0, 1), [](auto, const auto&) {});
    EXPECT_THROW(pipeline.wait(), UsageError);
  }
  pipeline.wait();
  EXPECT_EQ(total(map, 0), 1);
}

TEST_F(SelfWaitTest, NorDoesItsDestructor) {
  const Tabs map = fill(1);
  const auto guard = map.find(0);
  {
    Plain pipeline(map);
    for (int i = 0; i < 2; ++i) pipeline.start(additions(0, 1), [](auto, const auto&) {});
  }
  EXPECT_THROW(heap().flush(), UnseenFailure);
  EXPECT_EQ(total(map, 0), 0);
}

TEST_F(SelfWaitTest, ACallMayDestroyItsLoopAndItsPipelines) {
  const Tabs map = fill(1);
  const auto guard = anothers_read_guard(map, 0);
  for (const bool waits_first : {false, true}) {
    auto loop = std::make_unique<Loop>();
    auto pipeline = std::make_unique<Additions>(*loop, map);
    auto held_up = pipeline->visit(additions(0, 1));
    poll_a_while(*loop);
    auto shutdown = loop->call([&] {
      if (waits_first) heap().flush();
      pipeline.reset();
      loop.reset();
      return 7;
    });
    while (!shutdown.is_done()) loop ? void(loop->poll()) : yield();
    EXPECT_EQ(shutdown.take(), 7);
    EXPECT_THROW(held_up.take(), DeadlinePassed);
  }
}

}  // namespace
}  // namespace farheap::testing::key_order
