// One thread's visits and writes of a key take effect in the order in which it started them.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <future>
#include <initializer_list>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/cpus.hpp"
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

// Visits that know what they must find, since only their own pipeline changes their keys.
template <class Line>
class Counted {
 public:
  explicit Counted(Line& pipeline) : pipeline_(pipeline) {}

  void start(const decltype(Line::Visit::key)& key, std::initializer_list<bool> writes) {
    std::vector<typename Line::Visit> visits;
    std::vector<std::uint64_t> expected;
    for (const bool each : writes) {
      visits.push_back({.key = key, .writes = each});
      expected.push_back(totals_[key] += each ? 1 : 0);
    }
    pipeline_.start(visits, [expected](auto done, const std::exception_ptr& error) {
      EXPECT_FALSE(error);
      for (std::size_t i = 0; i < done.size(); ++i) ASSERT_EQ(done[i].note, expected[i]);
    });
  }

 private:
  Line& pipeline_;
  std::map<decltype(Line::Visit::key), std::uint64_t> totals_;
};

constexpr std::uint64_t kKeys = 32;

// A thread that only runs the visits of others.
std::jthread keeper(const Tabs& map) {
  return std::jthread([map = map.share()](const std::stop_token& stop) {
    Plain pipeline(map);
    while (!stop.stop_requested()) pipeline.poll();
  });
}

// The updates are taken back, while the reads behind them could run. Other visits meanwhile take
// every place on the rings many times.
TEST_F(KeyOrderTest, AVisitThatIsTakenBackTakesItsFollowers) {
  const Tabs map = fill(2 * kKeys);
  const std::jthread other = keeper(map);
  Plain pipeline(map);
  Counted counted(pipeline);
  const auto pass_others = [&](std::size_t held_up) {
    for (int round = 0; round < 500; ++round) {
      for (std::uint64_t key = kKeys; key < 2 * kKeys; ++key) counted.start(key, {true, false});
      while (pipeline.in_progress() > held_up) pipeline.poll();
    }
  };
  pass_others(0);
  std::vector<decltype(anothers_read_guard(map, 0))> guards;
  for (std::uint64_t key = 0; key < kKeys; ++key) guards.push_back(anothers_read_guard(map, key));
  for (std::uint64_t key = 0; key < kKeys; ++key) counted.start(key, {true, false, false});
  pass_others(kKeys);
  for (std::uint64_t key = 0; key < kKeys; ++key) counted.start(key, {false, true, false});
  pass_others(2 * kKeys);
  guards.clear();
  pipeline.wait();
}

// The keeper stops inside a read, which lets other reads by.
TEST_F(KeyOrderTest, VisitsWaitBehindOneThatAStalledKeeperIsRunning) {
  if (usable_cpu_count() < 2) GTEST_SKIP() << "one core has one partition";
  struct Stalls : AddOne {
    void read(std::uint64_t key, const Tab& tab, Note& note) const {
      before(key);
      note = tab.total;
    }
    std::function<void(std::uint64_t)> before;
  };
  using Stalling = Pipeline<std::uint64_t, Tab, Stalls>;
  const Tabs map = fill(kKeys);
  std::promise<void> let_go;
  const std::shared_future<void> is_let_go = let_go.get_future();
  std::atomic<std::uint64_t> stalled_key = kKeys;
  Stalling pipeline(map, {{}, [&, home = std::this_thread::get_id()](std::uint64_t key) {
                            if (std::this_thread::get_id() == home) return;
                            stalled_key = key;
                            is_let_go.wait();
                          }});
  std::jthread other([map = map.share()](const std::stop_token& stop) {
    Stalling idle(map);
    while (!stop.stop_requested()) idle.poll();
  });
  Counted counted(pipeline);
  while (stalled_key == kKeys) {
    for (std::uint64_t key = 0; key < kKeys; ++key) counted.start(key, {false, true, false});
    while (pipeline.in_progress() > (stalled_key == kKeys ? 0U : 1U)) pipeline.poll();
  }
  // More than a ring holds.
  for (int i = 0; i < 400; ++i) counted.start(stalled_key, {false, true});
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    if (key != stalled_key) counted.start(key, {true, false});
  }
  while (pipeline.in_progress() > 401) pipeline.poll();
  other.request_stop();
  let_go.set_value();
  pipeline.wait();
}

TEST_F(KeyOrderTest, ALocalKeyPassesRemoteOnesWhichKeepTheirOrder) {
  const Tabs map = fill(1, 1000);
  const std::jthread other = keeper(map);
  Plain pipeline(map);
  Counted counted(pipeline);
  pause_pool();
  for (std::uint64_t key = 1; key <= 1000; ++key) counted.start(key, {false, true, false, true});
  for (int i = 0; i < 100; ++i) {
    counted.start(0, {true, false});
    while (pipeline.in_progress() > 1000) pipeline.poll();
  }
  resume_pool();
  pipeline.wait();
}

TEST_F(KeyOrderTest, AVisitThatExpiresLetsNoneBehindItPass) {
  const Tabs map = fill(2);
  auto guard = anothers_read_guard(map, 0);
  Loop loop;
  Additions pipeline(loop, map);
  const std::vector<Additions::Visit> read{{.key = 0}};
  auto first = pipeline.visit(additions(0, 1));
  auto second = pipeline.visit(additions(0, 1));
  auto third = pipeline.visit(read);
  loop.poll();
  second.cancel();
  // One of these takes its place on the ring.
  result_of(loop, pipeline.visit(std::vector<Additions::Visit>(600, {.key = 1})));
  poll_a_while(loop);
  EXPECT_FALSE(third.is_done());
  guard.reset();
  EXPECT_EQ(result_of(loop, std::move(third)).visits[0].note, 1);
  EXPECT_EQ(result_of(loop, std::move(first)).visits[0].note, 1);
}

// Its keys are too long to travel with their visits, so a keeper claims those to read them.
TEST_F(KeyOrderTest, ItSurvivesKeepersThatStallComeAndGo) {
  struct Naps {
    using Note = std::uint64_t;
    static void read(std::string_view /*key*/, const Tab& tab, Note& note) { note = tab.total; }
    static void update(std::string_view /*key*/, Tab& tab, Note& note) {
      if ((note = ++tab.total) % 97 == 0)
        std::this_thread::sleep_for(std::chrono::microseconds(500));
    }
  };
  using Napping = Pipeline<std::string, Tab, Naps>;
  auto map = heap().root<HashMap<std::string, Tab>>("named");
  const auto send = [](HashMap<std::string, Tab> own, unsigned thread) {
    const auto key_of = [=](unsigned i) {
      return std::string(i % 2 * 20, '-') + std::to_string((thread * 8) + i);
    };
    for (unsigned i = 0; i < 8; ++i) own.put(key_of(i), {});
    std::minstd_rand random(thread + 1);
    Napping pipeline(own);
    Counted counted(pipeline);
    for (int batch = 0; batch < 2000; ++batch) {
      const std::string key = key_of(random() % 8);
      counted.start(key, {random() % 2 == 0, true, false});
      if (random() % 200 == 0) own.ref(key).evict();
      do {
        pipeline.poll();
      } while (pipeline.in_progress() > 20);
    }
    pipeline.wait();
  };
  const std::jthread fickle([map = map.share()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      Napping pipeline(map);
      for (int polls = 0; polls < 1000; ++polls) pipeline.poll();
    }
  });
  const std::jthread second(send, map.share(), 1);
  send(map.share(), 0);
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
