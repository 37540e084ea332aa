// What a running program sees of atomic groups.
#include "farheap/group.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <numeric>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using GroupTest = SmallHeapTest;
using GroupedTexts = HashMap<int, std::string>;

std::vector<Ptr<std::int64_t>> make_balances(Heap& heap, std::size_t count, std::int64_t each) {
  std::vector<Ptr<std::int64_t>> balances(count);
  for (auto& balance : balances) balance = heap.make<std::int64_t>(each);
  return balances;
}

TEST_F(GroupTest, SeesItsOwnChangesWhichOthersSeeOnlyAtTheEnd) {
  auto texts = heap().root<GroupedTexts>("texts");
  texts.put(1, "one");
  texts.put(2, "two");
  const auto number = heap().make<int>(5);
  const auto doomed = heap().make<Person>(Person{"gone", 1});
  const auto made = heap().atomically([&](Group& group) {
    group.write(number) += 1;
    group.update(texts, 1, [](std::string& text) { text += " and more"; });
    group.put(texts, 3, "three");
    EXPECT_TRUE(group.erase(texts, 2));
    EXPECT_FALSE(group.erase(texts, 2));
    group.free(doomed);
    const auto person = group.make<Person>(Person{"new", 2});
    EXPECT_EQ(group.update(person, [](Person& own) { return ++own.number; }), 3);
    group.free(group.make<int>(9));

    EXPECT_EQ(group.load(number), 6);
    EXPECT_EQ(group.get(texts, 1), "one and more");
    EXPECT_EQ(group.get(texts, 2), std::nullopt);
    EXPECT_FALSE(group.exists(doomed));
    EXPECT_THROW(group.load(doomed), NotFound);
    EXPECT_EQ(number.load(), 6);
    EXPECT_EQ(texts.get(2), std::nullopt);
    return person;
  });
  for (int opening = 0; opening < 2; ++opening) {
    texts = heap().root<GroupedTexts>("texts");
    EXPECT_EQ(number.load(), 6);
    EXPECT_EQ(made.load(), (Person{"new", 3}));
    EXPECT_FALSE(doomed.exists());
    EXPECT_EQ(texts.get(1), "one and more");
    EXPECT_EQ(texts.get(3), "three");
    EXPECT_EQ(texts.size(), 2);
    EXPECT_EQ(heap().objects().count(), 2);
    close_heap();
  }
}

TEST_F(GroupTest, AnExceptionChangesNothing) {
  auto texts = heap().root<GroupedTexts>("texts");
  texts.put(1, "one");
  const auto number = heap().make<int>(5);
  const auto body = [&](Group& group) {
    group.write(number) = 6;
    group.make<int>(7);
    group.erase(texts, 1);
    group.put(texts, 2, "two");
    throw std::domain_error("no");
  };
  EXPECT_THROW(heap().atomically(body), std::domain_error);
  EXPECT_EQ(number.load(), 5);
  EXPECT_EQ(texts.get(1), "one");
  EXPECT_EQ(texts.size(), 1);
  EXPECT_EQ(heap().objects().count(), 1);
}

TEST_F(GroupTest, RefusesWhatItCouldNotMakeAtomic) {
  auto texts = heap().root<GroupedTexts>("texts");
  auto list = heap().root<List<int>>("list");
  const auto number = heap().make<int>(5);
  auto vector = heap().root<Vector<int>>("vector");
  vector.append({1});
  vector.push_back(2);
  auto cache = heap().root<Cache<int, int>>("cache", 1000'000);
  cache.put(1, 1);
  Heap other = open_small_heap("other");
  const auto foreign = other.make<int>(1);
  const auto expect_refused = [&](FunctionRef<void(Group&)> misuse) {
    const auto body = [&](Group& group) {
      group.put(texts, 1, "one");
      misuse(group);
    };
    EXPECT_THROW(heap().atomically(body), UsageError);
  };
  expect_refused([&](Group&) { *number.write() = 6; });
  expect_refused([&](Group&) { number.free(); });
  expect_refused([&](Group&) { texts.put(2, "two"); });
  expect_refused([&](Group&) { list.push_back(1); });
  expect_refused([&](Group&) { vector.push_back(3); });
  expect_refused([&](Group&) { vector.pop_back(); });
  expect_refused([&](Group&) { vector[1] = 3; });
  expect_refused([&](Group&) { vector.clear(); });
  expect_refused([&](Group&) { cache.put(1, 2); });
  expect_refused([&](Group&) { cache.put(2, 2); });
  expect_refused([&](Group&) { cache.erase(1); });
  expect_refused([&](Group&) { heap().make<int>(1); });
  expect_refused([&](Group&) { heap().flush(); });
  expect_refused([&](Group&) { heap().atomically([](Group&) {}); });
  expect_refused([&](Group& group) { group.write(foreign) = 2; });
  expect_refused([&](Group& group) { group.write(Ptr<int>()) = 2; });
  {
    const auto guard = number.write();
    expect_refused([&](Group& group) { group.write(number) = 6; });
  }
  {
    const auto guard = number.read();
    expect_refused([&](Group& group) { group.free(number); });
  }
  const auto too_large = [&](Group& group) {
    for (int key = 0; key < 200; ++key) group.put(texts, key, pattern(1, 10'000));
  };
  EXPECT_THROW(heap().atomically(too_large), InvalidArgument);
  EXPECT_EQ(number.load(), 5);
  EXPECT_TRUE(texts.empty());
  EXPECT_TRUE(list.empty());
  EXPECT_THAT(std::vector<int>(vector.begin(), vector.end()), ::testing::ElementsAre(1, 2));
  EXPECT_EQ(cache.get(1), 1);
  EXPECT_EQ(cache.size(), 1);
}

TEST_F(GroupTest, RunsAgainIfWhatItReadChangesWhileItWaits) {
  const auto local = heap().make<int>(1);
  const auto remote = heap().make<int>(10);
  heap().atomically([&](Group& group) { group.write(local) = 1; });
  remote.evict();
  PauseGate released("group.released");
  int runs = 0;
  std::jthread adder([&] {
    heap().atomically([&](Group& group) {
      ++runs;
      const int addend = group.load(local);
      try {
        group.write(remote) += addend;
      } catch (...) {  // NOLINT(bugprone-empty-catch): even this cannot commit a stale read.
      }
    });
  });
  released.wait_until_reached();
  local.store(2);  // It does not wait for the group's miss.
  released.release();
  adder.join();
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(remote.load(), 12);
}

TEST_F(GroupTest, NoReaderSeesAPartOfOne) {
  const auto pair = make_balances(heap(), 2, 0);
  PauseGate halfway("group.applied_one");
  const std::jthread writer([&] {
    heap().atomically([&](Group& group) { group.write(pair[0]) = group.write(pair[1]) = 1; });
  });
  halfway.wait_until_reached();
  const std::jthread reader([&] { EXPECT_EQ(pair[1].load(), 1); });
  halfway.release();
}

// Transfers take their accounts in either order, and audits are large enough to become senior.
TEST_F(GroupTest, ThreadsAndTasksNeitherDeadlockNorSeeAWrongTotal) {
  const auto balances = make_balances(heap(), 100, 50);
  const auto audit = [&](Group& group) {
    std::int64_t total = 0;
    for (const auto& balance : balances) total += group.load(balance);
    EXPECT_EQ(total, 5000);
  };
  on_threads(3, [&](unsigned thread) {
    TaskGroup tasks;
    for (unsigned task = 0; task < 3; ++task) {
      tasks.spawn([&, seed = (thread * 3) + task] {
        Dice dice(seed);
        for (int step = 0; step < 1500; ++step) {
          const auto from = balances[dice.scaled(7) % balances.size()];
          const auto to = balances[dice.scaled(7) % balances.size()];
          const bool reads_past_group = dice.one_in(4);
          heap().atomically([&](Group& group) {
            group.write(from) -= 3;
            if (reads_past_group) to.load();
            group.write(to) += 3;
          });
          if (dice.one_in(100)) heap().atomically(audit);
          if (dice.one_in(100)) from.evict();
        }
      });
    }
    tasks.wait();
  });
  close_heap();
  heap().atomically(audit);
}

TEST_F(GroupTest, AnotherThreadSeesNothingOfABodyThatHasNotEnded) {
  const auto number = heap().make<int>(5);
  std::jthread reader;
  const auto body = [&](Group& group) {
    group.write(number) = 6;
    reader = std::jthread([&] { EXPECT_EQ(number.load(), 5); });
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    throw NotFound("given up");
  };
  EXPECT_THROW(heap().atomically(body), NotFound);
}

TEST_F(GroupTest, BodiesThatReadEachOthersObjectsPastTheGroupBothEnd) {
  const auto pair = make_balances(heap(), 2, 0);
  std::atomic<int> holding{0};
  on_threads(2, [&](unsigned own) {
    heap().atomically([&](Group& group) {
      group.write(pair[own]) += 1;
      ++holding;
      wait_until([&] { return holding >= 2; });
      pair[1 - own].load();
    });
  });
  EXPECT_EQ(pair[0].load() + pair[1].load(), 2);
}

TEST_F(GroupTest, WritesManyTimesTheBudgetWithinIt) {
  auto texts = heap().root<GroupedTexts>("texts");
  constexpr int kKeys = 12'000;
  for (int key = 0; key < kKeys; key += 4) {
    heap().atomically([&](Group& group) {
      for (int i = key; i < key + 4; ++i) group.put(texts, i, pattern(i, 3000));
    });
    ASSERT_LE(heap().stats().committed_bytes, kSmallBudgetBytes + (kSmallBudgetBytes / 8));
  }
  close_heap();
  texts = heap().root<GroupedTexts>("texts");
  for (int key = 0; key < kKeys; key += 7) ASSERT_EQ(texts.get(key), pattern(key, 3000));
}

}  // namespace
}  // namespace farheap::testing
