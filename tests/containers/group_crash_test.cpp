// After SIGKILL, the groups that show are whole, and are the first so many.
#include <unistd.h>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/ordered_map.hpp"
#include "farheap/queue.hpp"
#include "farheap/vector.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::testing::group_crash {
namespace {

constexpr std::uint64_t kFlushPeriod = 4000;
constexpr std::uint64_t kAccounts = 6000;

// Together they are larger than the budget.
struct Account {
  std::int64_t balance = 0;
  /// Set with no group, and saved at once.
  std::uint64_t stamp = 0;
  Ptr<std::uint64_t> receipt;
  std::array<char, 2000> padding{};
};
using Accounts = HashMap<std::uint64_t, Account>;

struct Transfer {
  explicit Transfer(std::uint64_t number) {
    Dice dice(number);
    from = dice.scaled(13) % kAccounts;
    to = dice.below(kAccounts);
    amount = static_cast<std::int64_t>(dice.below(100));
  }
  std::uint64_t from;
  std::uint64_t to;
  std::int64_t amount;
};

// Each transfer also replaces a receipt, and counts itself.
void transfer(Heap& heap, Accounts& accounts, Ptr<std::uint64_t> count) {
  heap.atomically([&](Group& group) {
    const std::uint64_t number = ++group.write(count);
    const Transfer transfer(number);
    group.update(accounts, transfer.from, [&](Account& from) { from.balance -= transfer.amount; });
    group.update(accounts, transfer.to, [&](Account& to) {
      to.balance += transfer.amount;
      group.free(std::exchange(to.receipt, group.make<std::uint64_t>(number)));
    });
  });
}

// Returns how many objects the accounts lead to, with the count.
std::uint64_t check_balances(Heap& heap) {
  const std::uint64_t count = heap.root<std::uint64_t>("count").load();
  std::vector<std::int64_t> balances(kAccounts);
  std::vector<std::uint64_t> receipts(kAccounts);
  for (std::uint64_t number = 1; number <= count; ++number) {
    const Transfer transfer(number);
    balances[transfer.from] -= transfer.amount;
    balances[transfer.to] += transfer.amount;
    receipts[transfer.to] = number;
  }
  const auto accounts = heap.root<Accounts>("accounts");
  std::uint64_t objects = 1;
  for (std::uint64_t key = 0; key < kAccounts && !::testing::Test::HasFailure(); ++key) {
    const Account account = accounts.get(key).value_or(Account{});
    EXPECT_EQ(account.balance, balances[key]) << key;
    EXPECT_EQ(account.receipt ? account.receipt.load() : 0, receipts[key]) << key;
    objects += account.receipt ? 1 : 0;
  }
  return objects;
}

// Returns how many transfers show.
std::uint64_t check_accounts(Heap& heap) {
  // Noted frees end in the background, and spare an object that is fetched ahead meanwhile.
  unwrap(heap.objects()).heap().catalog().collector().await_pass();
  const std::uint64_t objects = check_balances(heap);
  EXPECT_EQ(heap.objects().count(), objects) << "a receipt has leaked";
  EXPECT_EQ(unwrap(heap.objects()).heap().open_space(runtime::GroupJournal::kContainer, "").count(),
            0);
  return heap.root<std::uint64_t>("count").load();
}

const VictimRole kTeller("teller", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto accounts = heap.root<Accounts>("accounts");
  const auto count = heap.root<std::uint64_t>("count");
  run_until_killed(heap, progress, kFlushPeriod,
                   [&](std::uint64_t) { transfer(heap, accounts, count); });
});

constexpr std::array kStages{"groups.journaled", "groups.copied", "groups.redone"};

PauseAction stop_at(const char* point, Progress& progress) {
  return {point, [&progress] {
            progress.started = 1;
            while (true) pause();
          }};
}

const VictimRole kStoppedTeller("stopped-teller", [](Progress& progress, std::uint64_t stage) {
  const PauseAction stop = stop_at(kStages.at(stage), progress);
  Heap heap = open_small_heap();
  auto accounts = heap.root<Accounts>("accounts");
  transfer(heap, accounts, heap.root<std::uint64_t>("count"));
  heap.flush();
});

const VictimRole kStamper("stamper", [](Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto accounts = heap.root<Accounts>("accounts");
  for (std::uint64_t stamp = (round * 1'000'000) + 1;; ++stamp) {
    heap.atomically([&](Group& group) {
      for (const std::uint64_t key : {0, 1})
        group.update(accounts, key, [](Account& each) { ++each.balance; });
    });
    if (auto account = accounts.find_for_write(0)) account->stamp = stamp;
    accounts.ref(0).evict();
    progress.flushed = stamp;
    ++progress.started;
  }
});

// Each holds a pointer, which is removed with no group.
struct Holders {
  explicit Holders(Heap& heap)
      : map(heap.root<HashMap<int, Ptr<int>>>("map")),
        queue(heap.root<Queue<Ptr<int>>>("queue")),
        cache(heap.root<Cache<int, Ptr<int>>>("cache", 1 << 20)),
        ordered(heap.root<OrderedMap<int, Ptr<int>>>("ordered")),
        list(heap.root<List<Ptr<int>>>("list")),
        vector(heap.root<Vector<Ptr<int>>>("vector")),
        single(heap.root<Ptr<int>>("single")),
        count(heap.root<int>("count")) {}

  HashMap<int, Ptr<int>> map;
  Queue<Ptr<int>> queue;
  Cache<int, Ptr<int>> cache;
  OrderedMap<int, Ptr<int>> ordered;
  List<Ptr<int>> list;
  Vector<Ptr<int>> vector;
  Ptr<Ptr<int>> single;
  Ptr<int> count;
};

enum class Unlinking : std::uint8_t {
  kErase,
  kPop,
  kCachePut,
  kOrderedErase,
  kListPop,
  kClear,
  kOpenGuard,
  kInTheGroup
};

const VictimRole kFreer("freer", [](Progress& progress, std::uint64_t argument) {
  using enum Unlinking;
  const auto unlinking = static_cast<Unlinking>(argument);
  Heap heap = open_small_heap();
  Holders holders(heap);
  const Ptr<int> object = heap.make<int>(7);
  if (unlinking == kErase) holders.map.put(0, object);
  if (unlinking == kPop) holders.queue.append({nullptr, object});
  if (unlinking == kCachePut) holders.cache.put(0, object);
  if (unlinking == kOrderedErase) holders.ordered.put(0, object);
  if (unlinking == kListPop) holders.list.push_back(object);
  if (unlinking == kClear) holders.vector.push_back(object);
  if (unlinking >= kOpenGuard) holders.single.store(object);
  heap.close();
  heap = open_small_heap();
  holders = Holders(heap);
  holders.cache.put(1, nullptr);  // Only with credit in hand does a put wait outside its object.
  heap.flush();

  const PauseAction no_barrier("flush.started", [] { wait_until([] { return false; }); });
  std::optional<WriteGuard<Ptr<int>>> guard;
  if (unlinking == kErase) holders.map.erase(0);
  if (unlinking == kPop) holders.queue.pop_back();
  if (unlinking == kCachePut) holders.cache.put(0, nullptr);
  if (unlinking == kOrderedErase) holders.ordered.erase(0);
  if (unlinking == kListPop) holders.list.pop_back();
  if (unlinking == kClear) holders.vector.clear();
  if (unlinking == kOpenGuard) *guard.emplace(holders.single.write()) = nullptr;
  if (unlinking == kInTheGroup) holders.map.put(1, nullptr);
  heap.atomically([&](Group& group) {
    ++group.write(holders.count);
    if (unlinking == kInTheGroup) group.write(holders.single) = nullptr;
    group.free(object);
  });
  if (object.exists()) throw std::logic_error("the object outlasted its free");
  holders.count.evict();
  progress.flushed = 1;
  while (true) pause();
});

class GroupCrashTest : public CrashTest {
 protected:
  void free_and_crash(Unlinking unlinking) {
    close_heap();
    Victim(kFreer, static_cast<std::uint64_t>(unlinking)).kill_when([](const Progress& now) {
      return now.flushed != 0;
    });
  }
  int objects() {
    int count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
};

TEST_F(GroupCrashTest, AFreeLeavesNoPointerDanglingThatALostPlainWriteHadRemoved) {
  using enum Unlinking;
  int groups = 0;
  for (const Unlinking unlinking :
       {kErase, kPop, kCachePut, kOrderedErase, kListPop, kClear, kOpenGuard}) {
    SCOPED_TRACE(static_cast<int>(unlinking));
    free_and_crash(unlinking);
    ++groups;
    EXPECT_EQ(objects(), 2 + groups);
    Holders holders(heap());
    EXPECT_EQ(holders.count.load(), groups);
    Ptr<int> pointer = holders.single.load();
    if (unlinking == kErase) pointer = holders.map.get(0).value();
    if (unlinking == kPop) pointer = holders.queue[1];
    if (unlinking == kCachePut) pointer = holders.cache.get(0).value();
    if (unlinking == kOrderedErase) pointer = holders.ordered.get(0).value();
    if (unlinking == kListPop) pointer = holders.list.front();
    if (unlinking == kClear) pointer = holders.vector.at(0);
    EXPECT_TRUE(pointer && pointer.exists());
  }
}

TEST_F(GroupCrashTest, AFreeThatWaitedForPlainWritesIsFinishedAfterACrash) {
  free_and_crash(Unlinking::kInTheGroup);
  EXPECT_EQ(objects(), 2);
  EXPECT_EQ(Holders(heap()).single.load(), nullptr);
  const auto notes = [&] {
    return unwrap(heap().objects()).heap().open_space(runtime::kNotesContainer, "").count();
  };
  EXPECT_EQ(notes(), 0U);

  // With no crash, the next barrier takes both the object and its note.
  const Ptr<int> object = heap().make<int>();
  object.store(1);
  heap().atomically([&](Group& group) { group.free(object); });
  close_heap();
  EXPECT_EQ(objects(), 2);
  EXPECT_EQ(notes(), 0U);
}

TEST_F(GroupCrashTest, ShowsWholeGroupsWhileNotedFreesAreBeingFinished) {
  for (std::uint64_t round = 0; round < kRounds && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    crash(kTeller, round, kFlushPeriod);
    check_balances(heap());
  }
}

TEST_F(GroupCrashTest, KeepsAPrefixOfWholeGroupsWithTheirMakesAndFrees) {
  std::uint64_t before = 0;
  for (std::uint64_t round = 0; round < kRounds && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const Crash end = crash(kTeller, round, kFlushPeriod);
    const std::uint64_t count = check_accounts(heap());
    EXPECT_GE(count, before + end.flushed);
    EXPECT_LE(count, before + end.started);
    before = count;
  }
}

TEST_F(GroupCrashTest, AWholeJournalIsFinishedThoughRecoveryCrashesToo) {
  const auto stop = [](std::uint64_t stage) {
    Victim(kStoppedTeller, stage).kill_when([](const Progress& now) { return now.started != 0; });
  };
  for (const std::uint64_t stage : {0, 1}) {
    stop(stage);
    stop(2);
    EXPECT_EQ(check_accounts(heap()), stage + 1);
    close_heap();
  }
}

TEST_F(GroupCrashTest, RecoveryUndoesNoLaterWriteThatWasEvicted) {
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    close_heap();
    Victim victim(kStamper, round);
    const std::uint64_t evicted =
        victim.kill_when([&](const Progress& now) { return now.started > 3 + round; }).flushed;
    const auto accounts = heap().root<Accounts>("accounts");
    EXPECT_GE(accounts.find(0).load(&Account::stamp), evicted);
    EXPECT_EQ(accounts.find(0).load(&Account::balance), accounts.find(1).load(&Account::balance));
  }
}

TEST_F(GroupCrashTest, OnlyAHeapThatHasUsedAGroupKeepsOlderLibrariesOut) {
  const auto format = [&] {
    return std::string(unwrap(heap().objects()).heap().open_space(0, "").read("format").bytes());
  };
  const auto number = heap().root<int>("number");
  heap().atomically([&](Group& group) { group.load(number); });
  close_heap();
  EXPECT_EQ(format(), "2");
  heap().atomically([&](Group& group) { group.write(number) = 1; });
  close_heap();
  EXPECT_EQ(format(), "3");
  EXPECT_EQ(number.load(), 1);
}

}  // namespace
}  // namespace farheap::testing::group_crash
