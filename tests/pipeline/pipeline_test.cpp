#include "farheap/pipeline.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "base/cpus.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;

struct Account {
  std::uint64_t balance = 0;
  std::array<char, 1000> history{};
};
using Accounts = HashMap<std::uint64_t, Account>;

// It adds the note to the balance, and brings the new balance back.
struct Deposit {
  using Note = std::uint64_t;

  static void read(std::uint64_t /*key*/, const Account& account, Note& note) {
    note = account.balance;
  }
  void update(std::uint64_t key, Account& account, Note& note) const {
    note = account.balance += note;
    if (afterwards) afterwards(key);
  }

  std::function<void(std::uint64_t key)> afterwards;
};
using Deposits = Pipeline<std::uint64_t, Account, Deposit>;

template <class Line>
struct Ended {
  std::vector<typename Line::Visit> visits;
  std::exception_ptr error;
  bool has_come = false;
};

template <class Line>
void start(Line& pipeline, const std::vector<typename Line::Visit>& visits, Ended<Line>& ended) {
  pipeline.start(visits, [&ended](auto given, const std::exception_ptr& error) {
    ended = {{given.begin(), given.end()}, error, true};
  });
}

template <class Line>
Ended<Line> run(Line& pipeline, const std::vector<typename Line::Visit>& visits) {
  Ended<Line> ended;
  start(pipeline, visits, ended);
  while (!ended.has_come) pipeline.wait(pipeline.in_progress() - 1);
  return ended;
}

std::vector<Deposits::Visit> deposits_of_one(std::uint64_t first, std::uint64_t count) {
  std::vector<Deposits::Visit> visits(count);
  for (Deposits::Visit& visit : visits) visit = {.key = first++, .note = 1, .writes = true};
  return visits;
}

class PipelineTest : public PoolTest {
 protected:
  static constexpr std::uint64_t kFewKeys = 64;

  // The budget is the least that gives two partitions.
  void open(std::chrono::milliseconds timeout = 30s) {
    heap_ = std::make_unique<Heap>(
        Heap::open("test", {.timeout = timeout, .runtime = Runtime({.budget_bytes = 32 << 20})}));
  }
  Accounts accounts() { return heap_->root<Accounts>("accounts"); }
  Accounts fill(std::uint64_t keys) {
    if (!heap_) open();
    Accounts map = accounts();
    for (std::uint64_t key = 0; key < keys; ++key) map.put(key, {});
    return map;
  }
  static std::uint64_t balance(const Accounts& map, std::uint64_t key) {
    return map.find(key).load(&Account::balance);
  }
  /// A thread that only runs the visits of others.
  static std::jthread keeper(const Accounts& map) {
    return std::jthread([map = map.share()](const std::stop_token& stop) {
      Deposits pipeline(map);
      while (!stop.stop_requested()) pipeline.poll();
    });
  }
  void TearDown() override {
    heap_.reset();
    PoolTest::TearDown();
  }

  std::unique_ptr<Heap> heap_;
};

TEST_F(PipelineTest, ReadsUpdatesAndReportsAbsentKeys) {
  Accounts map = fill(3);
  map.put(1, {.balance = 10});
  map.ref(1).evict();
  map.erase(2);
  Deposits pipeline(map);
  const auto ended = run(pipeline, {{0, 5, true}, {1}, {2, 7, true}, {99}});
  ASSERT_FALSE(ended.error);
  EXPECT_EQ(ended.visits[0].outcome, VisitOutcome::kVisited);
  EXPECT_EQ(ended.visits[1].note, 10U);
  EXPECT_EQ(ended.visits[2].outcome, VisitOutcome::kAbsent);
  EXPECT_EQ(ended.visits[2].note, 7U);
  EXPECT_EQ(ended.visits[3].outcome, VisitOutcome::kAbsent);
  EXPECT_EQ(balance(map, 0), 5U);
  EXPECT_EQ(map.size(), 2U);
  EXPECT_TRUE(run(pipeline, {}).visits.empty());
}

TEST_F(PipelineTest, EachVisitRunsOnceAndIsSavedWhileThreadsComeAndGo) {
  constexpr std::uint64_t kKeys = 50'000;
  constexpr unsigned kThreads = 3;
  Accounts map = fill(kKeys);
  std::vector<std::atomic<std::uint64_t>> expected(kKeys);
  on_threads(kThreads, [&](unsigned thread) {
    Dice dice(thread);
    for (int life = 0; life < 4; ++life) {
      Deposits pipeline(map);
      for (int batch = 0; batch < 300; ++batch) {
        std::vector<Deposits::Visit> visits = deposits_of_one(0, 16);
        for (Deposits::Visit& visit : visits) {
          ++expected[visit.key = dice.below(dice.one_in(2) ? 8 : kKeys)];
        }
        pipeline.start(visits, [](auto, const std::exception_ptr& error) { EXPECT_FALSE(error); });
        pipeline.wait(8);
        map.update(visits[0].key, [](Account& account) { ++account.balance; });
        ++expected[visits[0].key];
        if (dice.one_in(100)) std::this_thread::sleep_for(1ms);
        if (dice.one_in(200)) heap_->flush();
      }
    }
  });
  heap_->close();
  open();
  for (const auto& [key, account] : accounts()) ASSERT_EQ(account.balance, expected[key]) << key;
}

TEST_F(PipelineTest, TakesLongKeysLargeNotesAndABatchOfAnyLength) {
  struct Copy {
    using Note = std::string;
    static void read(std::string_view key, std::string_view value, Note& note) {
      note.append(key).append(value);
    }
  };
  using Copies = Pipeline<std::string, std::string, Copy>;
  open();
  auto map = heap_->root<HashMap<std::string, std::string>>("texts");
  const auto value_of = [](std::size_t i) { return pattern(i, i % 1000 == 0 ? 100'000 : i % 50); };
  std::vector<Copies::Visit> visits(5000);
  for (std::size_t i = 0; i < visits.size(); ++i) {
    visits[i] = {.key = std::to_string(i) + std::string(i % 40, '.'), .note = ">"};
    map.put(visits[i].key, value_of(i));
  }
  heap_->close();
  open();
  map = heap_->root<HashMap<std::string, std::string>>("texts");
  on_threads(2, [&](unsigned) {
    Copies pipeline(map);
    const auto ended = run(pipeline, visits);
    for (std::size_t i = 0; i < visits.size(); ++i) {
      ASSERT_EQ(ended.visits[i].note, ">" + visits[i].key + value_of(i));
    }
    EXPECT_THROW(run(pipeline, {{.key = "0", .writes = true}}), InvalidArgument);
    EXPECT_THROW(run(pipeline, {{.key = std::string(kMaxKeyBytes + 1, 'k')}}), InvalidArgument);
    EXPECT_EQ(pipeline.in_progress(), 0U);
  });
}

TEST_F(PipelineTest, AnUpdateThatThrowsChangesNothingAndTheRestRun) {
  const Accounts map = fill(3);
  Deposits pipeline(map, {[](std::uint64_t key) {
                      if (key == 1) throw std::range_error("too much");
                    }});
  const auto ended = run(pipeline, deposits_of_one(0, 3));
  ASSERT_TRUE(ended.error);
  EXPECT_THROW(std::rethrow_exception(ended.error), std::range_error);
  EXPECT_EQ(ended.visits[1].outcome, VisitOutcome::kFailed);
  EXPECT_EQ(balance(map, 0) + balance(map, 2), 2U);
  EXPECT_EQ(balance(map, 1), 0U);
}

TEST_F(PipelineTest, AnUpdateThatThrowsIsUndoneAtEverySize) {
  struct Spoil {
    using Note = int;
    static void update(std::uint64_t /*key*/, std::span<char> value, Note& /*note*/) {
      std::ranges::fill(value, '?');
      throw std::range_error("spoilt");
    }
  };
  open();
  auto map = heap_->root<HashMap<std::uint64_t, std::string>>("strings");
  Pipeline<std::uint64_t, std::string, Spoil> pipeline(map);
  for (const std::size_t bytes : {0, 3, 900, 20, 32 << 10, 100'000, 5000}) {
    map.put(bytes, pattern(bytes, bytes));
    EXPECT_TRUE(run(pipeline, {{.key = bytes, .writes = true}}).error);
    EXPECT_EQ(map.get(bytes), pattern(bytes, bytes));
  }
}

TEST_F(PipelineTest, CountsEachVisitAsAnAccess) {
  Deposits pipeline(fill(200));
  const std::uint64_t before = heap_->stats().total.accesses;
  run(pipeline, deposits_of_one(0, 200));
  run(pipeline, {{.key = 1}, {.key = 2}});
  EXPECT_EQ(heap_->stats().total.accesses - before, 202U);
}

TEST_F(PipelineTest, AVisitorThatCallsTheHeapIsRefused) {
  Accounts map = fill(1);
  const std::vector<std::function<void()>> calls = {[&] { map.get(0); }, [&] { map.put(5, {}); },
                                                    [&] { map.clear(); }, [&] { heap_->flush(); },
                                                    [&] { Deposits(map).poll(); }};
  for (const auto& call : calls) {
    Deposits pipeline(map, {[&](std::uint64_t) { call(); }});
    const auto ended = run(pipeline, deposits_of_one(0, 1));
    ASSERT_TRUE(ended.error);
    EXPECT_THROW(std::rethrow_exception(ended.error), UsageError);
  }
  EXPECT_EQ(map.size(), 1U);
  EXPECT_EQ(balance(map, 0), 0U);
}

TEST_F(PipelineTest, AGuardDelaysOnlyTheVisitToItsKey) {
  Accounts map = fill(kFewKeys);
  Deposits pipeline(map);
  auto guard = map.find(0);
  Ended<Deposits> held_up;
  start(pipeline, deposits_of_one(0, 2), held_up);
  for (const auto end = std::chrono::steady_clock::now() + 20ms;
       std::chrono::steady_clock::now() < end;) {
    ASSERT_FALSE(run(pipeline, deposits_of_one(2, kFewKeys - 2)).error);
  }
  EXPECT_FALSE(held_up.has_come);
  EXPECT_EQ(guard->balance, 0U);
  guard.reset();
  pipeline.wait();
  EXPECT_EQ(balance(map, 0) + balance(map, 1), 2U);
}

TEST_F(PipelineTest, MoreOutcomesThanTheirQueueHoldsComeWithTheNextPolls) {
  const Accounts map = fill(1);
  Deposits pipeline(map);
  auto guard = map.find(0);
  Ended<Deposits> ended;
  const auto began = std::chrono::steady_clock::now();
  start(pipeline, std::vector<Deposits::Visit>(360, {.key = 0, .note = 1, .writes = true}), ended);
  for (int polls = 0; polls < 8; ++polls) pipeline.poll();
  guard.reset();
  for (int polls = 0; polls < 3; ++polls) pipeline.poll();
  // After that long they have become tasks, which take their own time.
  EXPECT_TRUE(ended.has_come || std::chrono::steady_clock::now() - began >= 5ms);
  pipeline.wait();
  EXPECT_EQ(balance(map, 0), 360U);
}

TEST_F(PipelineTest, AVisitorThatBlocksOnAnotherThreadDelaysOnlyItsOwnBatch) {
  if (usable_cpu_count() < 2) GTEST_SKIP() << "one core has one partition";
  const Accounts map = fill(kFewKeys);
  std::promise<void> let_go;
  const std::shared_future<void> is_let_go = let_go.get_future();
  std::atomic<std::uint64_t> blocked_key = kFewKeys;
  Deposits pipeline(map, {[&, home = std::this_thread::get_id()](std::uint64_t key) {
                      if (std::this_thread::get_id() == home) return;
                      blocked_key = key;
                      is_let_go.wait();
                    }});
  const std::jthread other = keeper(map);
  // The keeper takes many of these at once, and blocks in the first.
  std::uint64_t rounds = 0;
  for (; blocked_key == kFewKeys; ++rounds) {
    for (std::uint64_t key = 0; key < kFewKeys; ++key) {
      pipeline.start(deposits_of_one(key, 1), [](auto, const auto&) {});
    }
    while (pipeline.in_progress() > (blocked_key == kFewKeys ? 0U : 1U)) pipeline.poll();
  }
  for (std::uint64_t key = 0; key < kFewKeys; ++key) {
    if (key == blocked_key) continue;
    EXPECT_EQ(balance(map, key), rounds);
  }
  EXPECT_EQ(pipeline.in_progress(), 1U);
  let_go.set_value();
  pipeline.wait();
  EXPECT_EQ(balance(map, blocked_key), rounds);
}

TEST_F(PipelineTest, ADoneCallMayUseTheHeapStartABatchOrThrow) {
  Accounts map = fill(1);
  Deposits pipeline(map);
  Ended<Deposits> second;
  pipeline.start(deposits_of_one(7, 1), [&](auto visits, const auto&) {
    map.insert(visits[0].key, {.balance = 100});
    start(pipeline, deposits_of_one(7, 1), second);
    throw std::range_error("afterwards");
  });
  EXPECT_THROW(pipeline.wait(), std::range_error);
  TaskGroup tasks;
  tasks.spawn([&] { pipeline.wait(); });
  tasks.wait();
  EXPECT_EQ(second.visits.at(0).note, 101U);
}

TEST_F(PipelineTest, SeesNothingOfAClearedMap) {
  Accounts map = fill(5000);
  Deposits pipeline(map);
  map.clear();
  const auto ended = run(pipeline, deposits_of_one(0, 5000));
  for (const Deposits::Visit& visit : ended.visits) ASSERT_EQ(visit.outcome, VisitOutcome::kAbsent);
}

TEST_F(PipelineTest, AnOutageFailsOnlyTheVisitsThatNeedThePool) {
  open(3s);
  const Accounts map = fill(kFewKeys);
  for (std::uint64_t key = 1; key < kFewKeys; ++key) map.ref(key).evict();
  const std::size_t servers = pool_options().servers;
  for (std::size_t i = 0; i < servers; ++i) pool().pause(cluster::NodeKind::kServer, i);
  Deposits pipeline(map);
  const auto ended = run(pipeline, deposits_of_one(0, kFewKeys));
  for (std::size_t i = 0; i < servers; ++i) pool().resume(cluster::NodeKind::kServer, i);
  ASSERT_TRUE(ended.error);
  EXPECT_THROW(std::rethrow_exception(ended.error), Unavailable);
  for (const Deposits::Visit& visit : ended.visits) {
    EXPECT_EQ(visit.outcome, visit.key == 0 ? VisitOutcome::kVisited : VisitOutcome::kFailed);
  }
}

TEST_F(PipelineTest, RefusesAnotherThreadWhileBusyAndFailsWhenItsHeapCloses) {
  Deposits pipeline(fill(1));
  std::jthread([&] { EXPECT_FALSE(run(pipeline, deposits_of_one(0, 1)).error); }).join();
  Ended<Deposits> ended;
  start(pipeline, deposits_of_one(0, 1), ended);
  std::jthread([&] { EXPECT_THROW(pipeline.poll(), UsageError); }).join();
  heap_->close();
  pipeline.wait();
  ASSERT_TRUE(ended.error);
  EXPECT_THROW(std::rethrow_exception(ended.error), UsageError);
  EXPECT_THROW(run(pipeline, deposits_of_one(0, 1)), UsageError);
}

}  // namespace
}  // namespace farheap::testing
