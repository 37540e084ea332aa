// A guard may end on any thread or task, and what a read guard shows never changes.
#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "farheap/farheap.hpp"
#include "support/as_named.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::travelling_guard {
namespace {

using namespace std::chrono_literals;
using Texts = HashMap<int, std::string>;

struct Box {
  UniqueField<int> content;
};

template <class Body>
auto on_another_thread(Body body) {
  std::packaged_task<decltype(body())()> task(std::move(body));
  std::thread(std::ref(task)).join();
  return task.get_future().get();
}

/// Runs jobs on one other thread, in order.
class Worker {
 public:
  ~Worker() { post(nullptr); }

  void post(std::function<void()> job) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return jobs_.size() < kMostJobs; });
    jobs_.push_back(std::move(job));
    changed_.notify_all();
  }

 private:
  static constexpr std::size_t kMostJobs = 8;

  std::function<void()> take() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return !jobs_.empty(); });
    const auto job = std::move(jobs_.front());
    jobs_.pop_front();
    changed_.notify_all();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;
  std::jthread thread_{[this] {
    while (const auto job = take()) job();
  }};
};

/// The parameter is how often the value is read first. Many reads change the kind of its pins.
class ReadGuardTest : public SmallHeapTest, public ::testing::WithParamInterface<int> {
 protected:
  Texts texts_with(const std::string& value) {
    Texts texts = heap().root<Texts>("texts");
    texts.put(0, value);
    for (int i = 0; i < GetParam(); ++i) texts.find(0);
    return texts;
  }
  static void push_all_else_out(Texts& texts) {
    const std::string filler(1000, '-');
    for (int key = 1; key < 20'000; ++key) texts.put(key, filler);
  }
  static void expect_writer_waits_for(ReadGuard<std::string>& guard, Texts& texts,
                                      std::chrono::milliseconds time = 50ms) {
    auto writer = std::async(std::launch::async, [&] { texts.put(0, "theirs"); });
    EXPECT_EQ(writer.wait_for(time), std::future_status::timeout);
    guard.reset();
    writer.get();
    EXPECT_EQ(texts.get(0), "theirs");
  }
};

INSTANTIATE_TEST_SUITE_P(Reads, ReadGuardTest, ::testing::Values(0, 2000));

TEST_P(ReadGuardTest, KeepsItsValueThroughItsOwnThreadsWrites) {
  const std::vector<std::pair<std::string, std::function<void(Texts&)>>> writes = {
      {"new", [](Texts& texts) { texts.put(0, "new"); }},
      {"longer", [](Texts& texts) { texts.put(0, "longer"); }},
      {"old!", [](Texts& texts) { texts.append(0, "!"); }},
      {"odd", [](Texts& texts) { (*as_named(texts.find_for_write(0)))[1] = 'd'; }},
      {"ol", [](Texts& texts) { texts.update(0, [](std::string& text) { text.pop_back(); }); }},
      {"all",
       [this](Texts& texts) { heap().atomically([&](Group& all) { all.put(texts, 0, "all"); }); }},
  };
  for (const auto& [expected, write] : writes) {
    Texts texts = texts_with("old");
    const auto guard = texts.find(0);
    write(texts);
    EXPECT_EQ(*guard, "old");
    EXPECT_EQ(texts.get(0), expected);
  }
}

TEST_P(ReadGuardTest, KeepsItsValueAndKeepsOtherWritersOutThroughEviction) {
  for (const std::size_t bytes : {100, 100'000}) {
    Texts texts = texts_with(pattern(1, bytes));
    auto guard = texts.find(0);
    texts.put(0, pattern(2, bytes));
    texts.put(0, pattern(3, 2 * bytes));
    push_all_else_out(texts);
    EXPECT_TRUE(*guard == pattern(1, bytes));
    EXPECT_TRUE(texts.get(0) == pattern(3, 2 * bytes));
    EXPECT_THROW(texts.erase(0), UsageError);
    expect_writer_waits_for(guard, texts);
  }
}

TEST_P(ReadGuardTest, UnderItsOwnWriteGuardKeepsTheValueFromBeforeTheChange) {
  Texts texts = texts_with("old");
  auto writing = texts.find_for_write(0);
  auto reading = texts.find(0);
  (*writing)[1] = 'd';
  EXPECT_THROW(texts.find(0), UsageError);
  (*writing)[0] = 'a';
  writing.append("ed");
  writing.reset();
  push_all_else_out(texts);
  EXPECT_EQ(*reading, "old");
  EXPECT_EQ(texts.get(0), "added");
  expect_writer_waits_for(reading, texts);
}

TEST_P(ReadGuardTest, GivesBackTheMemoryOfEachOldValue) {
  Texts texts = texts_with(pattern(0, 10'000));
  for (int round = 1; round < 4000; ++round) {
    const auto guard = texts.find(0);
    texts.put(0, pattern(round, 10'000));
    ASSERT_TRUE(*guard == pattern(round - 1, 10'000));
  }
}

// Guards that `exit` abandons are given up after a second.
TEST_P(ReadGuardTest, OutlastsItsThread) {
  Texts texts = texts_with("old");
  auto guard = on_another_thread([&] { return texts.find(0); });
  expect_writer_waits_for(guard, texts, 1200ms);
}

using TravellingGuardTest = SmallHeapTest;

TEST_F(TravellingGuardTest, AWriteGuardOutlastsItsThread) {
  Texts texts = heap().root<Texts>("texts");
  texts.put(0, "old");
  auto guard = on_another_thread([&] {
    auto taken = texts.find_for_write(0);
    taken.assign("new");
    return taken;
  });
  auto reader = std::async(std::launch::async, [&] { return texts.get(0); });
  EXPECT_EQ(reader.wait_for(1200ms), std::future_status::timeout);
  guard.append(std::string(1000, '!'));
  guard.reset();
  EXPECT_EQ(reader.get(), "new" + std::string(1000, '!'));
}

TEST_F(TravellingGuardTest, AGuardThatATaskHandsOnIsNotTheNextTasks) {
  Texts texts = heap().root<Texts>("texts");
  WriteGuard<std::string> guard;
  TaskGroup tasks;
  tasks.spawn([&] { guard = texts.find_for_write(0); });
  guard.assign("half");
  tasks.spawn([&] { EXPECT_EQ(texts.get(0), "whole"); });
  guard.assign("whole");
  guard.reset();
  tasks.wait();
}

TEST_F(TravellingGuardTest, WhatWaitedForAWriteGuardHappensWhereItEnds) {
  const auto holder = heap().make<int>(1);
  const auto freed = heap().make<int>(2);
  heap().flush();
  auto guard = on_another_thread([&] {
    auto taken = holder.write();
    freed.free();
    return taken;
  });
  guard.reset();
  close_heap();
  heap();
  EXPECT_FALSE(freed.exists());
}

TEST_F(TravellingGuardTest, GuardsEndOnOneThreadWhileAnotherTakesMore) {
  constexpr int kRounds = 30'000;
  constexpr int kReadKeys = 5;
  Texts texts = heap().root<Texts>("texts");
  for (int key = 0; key < kReadKeys; ++key) texts.put(key, pattern(key, 200));
  std::atomic<int> changed = 0;
  {
    Worker worker;
    for (int round = kReadKeys; round < kRounds; ++round) {
      auto reading = std::make_shared<ReadGuard<std::string>>(texts.find(round % kReadKeys));
      auto writing = std::make_shared<WriteGuard<std::string>>(texts.find_for_write(round));
      writing->assign("first");
      const std::string seen(**reading);
      worker.post([&, seen, reading = std::move(reading), writing = std::move(writing)] {
        writing->append(std::string(100, '!'));
        changed += static_cast<int>(**reading != seen);
      });
      if (round % 3 == 0) texts.put(round % kReadKeys, pattern(round, 200));
    }
  }
  EXPECT_EQ(changed, 0);
  close_heap();
  texts = heap().root<Texts>("texts");
  int whole = 0;
  for (const auto& [key, text] : texts) whole += static_cast<int>(text.size() == 105);
  EXPECT_EQ(whole, kRounds - kReadKeys);
}

TEST_F(TravellingGuardTest, OnlyItsHolderTakesAnObjectOutOfAField) {
  const auto box = heap().make<Box>(Box{make_unique<int>(heap(), 1)});
  auto guard = box.write();
  on_another_thread([&] { EXPECT_THROW((void)guard->content.exchange(nullptr), UsageError); });
  EXPECT_EQ(guard->content.exchange(nullptr).load(), 1);
}

TEST_F(TravellingGuardTest, OwningFieldsAreSettledWhereTheGuardEnds) {
  constexpr int kBoxes = 2000;
  auto boxes = heap().root<HashMap<int, Box>>("boxes");
  std::vector<Ptr<int>> replaced;
  {
    Worker worker;
    for (int key = 0; key < kBoxes; ++key) {
      boxes.put(key, Box{make_unique<int>(heap(), -1)});
      auto guard = std::make_shared<WriteGuard<Box>>(boxes.find_for_write(key));
      replaced.push_back((*guard)->content.get());
      (*guard)->content = make_unique<int>(heap(), key);
      worker.post([guard = std::move(guard)] {});
    }
  }
  close_heap();
  boxes = heap().root<HashMap<int, Box>>("boxes");
  for (int key = 0; key < kBoxes; ++key) {
    ASSERT_FALSE(replaced[key].exists()) << key;
    ASSERT_EQ(as_named(boxes.find(key))->content.get().load(), key);
  }
}

}  // namespace
}  // namespace farheap::testing::travelling_guard
