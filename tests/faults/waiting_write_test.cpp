// A write that needs credit or room while the pool is down, and the others who want its key.
#include <gtest/gtest-spi.h>

#include <future>

#include "faults/fault_test.hpp"
#include "support/as_named.hpp"

namespace farheap::faults {
namespace {

using Map = HashMap<std::uint32_t, std::string>;

constexpr std::uint32_t kAbsentKey = kKeys.end;
/// More than the credit that a heap keeps at hand.
const std::string kLarge(2 * kMiB, 'x');

template <class Call>
auto in_background(Call call) {
  return std::async(std::launch::async, std::move(call));
}

bool is_waiting(const auto& future) {
  return future.wait_for(200ms) == std::future_status::timeout;
}

bool ends(const auto& future) { return future.wait_for(10s) == std::future_status::ready; }

class WaitingWrite : public FaultTest {
 protected:
  void start_paused(const HeapOptions& options = {}) {
    start(2);
    open_with(kKeys);
    open(options);  // A new owner has the least credit.
    ASSERT_EQ(table().read(0), 1);
    ASSERT_EQ(table().read(kAbsentKey), kAbsent);
    pause_the_pool();
  }
  void pause_the_pool() {
    stage().pause(kCoordinator);
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
  /// Servers still save, but give no credit. Key 0 is at version 3, and dirty.
  Keys start_full_and_leaderless() {
    start(2, 32 * kMiB);
    open_with(kKeys);
    const Keys filled = table().fill_pool(1, kKeys.end);
    table().write({0, 1}, 2);
    // Only a coordinator may say that the pool is full, and it has said nothing to this owner.
    open();
    EXPECT_EQ(table().read(0), 2);
    table().write({0, 1}, 3);
    stage().pause(kCoordinator);
    return filled;
  }
  Map& map() { return table().map(); }
  auto read_in_background(std::uint32_t key) {
    return in_background([this, key] { return table().read(key); });
  }
};

struct Growth {
  const char* name;
  std::uint32_t key;
  void (*call)(Map&, std::uint32_t key);
};

void PrintTo(const Growth& growth, std::ostream* out) { *out << growth.name; }

class WaitingForCredit : public WaitingWrite, public ::testing::WithParamInterface<Growth> {};

TEST_P(WaitingForCredit, LetsReadersSeeTheOldValue) {
  start_paused();
  const std::uint32_t key = GetParam().key;
  auto write = in_background([&] { GetParam().call(map(), key); });
  ASSERT_TRUE(is_waiting(write));

  auto read = read_in_background(key);
  EXPECT_TRUE(ends(read));
  EXPECT_TRUE(is_waiting(write));
  stage().heal();
  EXPECT_EQ(read.get(), key == kAbsentKey ? kAbsent : 1);
  write.get();
  table().push_out({key, key + 1});
  EXPECT_TRUE(map().get(key) == kLarge);
}

INSTANTIATE_TEST_SUITE_P(
    , WaitingForCredit,
    ::testing::Values(
        Growth{"Put", 0, [](Map& map, std::uint32_t key) { map.put(key, kLarge); }},
        Growth{"Insert", kAbsentKey, [](Map& map, std::uint32_t key) { map.insert(key, kLarge); }},
        Growth{"Store", 0, [](Map& map, std::uint32_t key) { map.ref(key).store(kLarge); }}),
    ::testing::PrintToStringParamName());

TEST_F(WaitingWrite, ForLocalRoomLetsReadersSeeTheOldValue) {
  start(2);
  open_with(kKeys);
  const ReadGuard<std::string> resident = map().find(1);
  // With the pool down, nothing gives this room back.
  std::shared_ptr<void> room = map().space().reserve_local(5 * kMiB);
  ASSERT_EQ(table().read(0), 1);
  auto write = in_background([&] { map().put(0, kLarge); });
  ASSERT_TRUE(is_waiting(write));

  auto read = read_in_background(0);
  EXPECT_TRUE(ends(read));
  EXPECT_TRUE(is_waiting(write));
  room.reset();
  EXPECT_EQ(read.get(), 1);
  write.get();
  EXPECT_TRUE(map().get(0) == kLarge);
}

TEST_F(WaitingWrite, UnderTheProgramsOwnGuardEndsBeforeAReaderGetsIn) {
  start_paused();
  ASSERT_EQ(table().count_local({0, 1}), 1);
  // The program keeps this in step with the object, and counts on the guard to hide the change.
  std::atomic<std::size_t> bytes_on_record = table().value(0, 1).size();
  const auto expect_exclusive = [&](auto grow) {
    auto write = in_background(grow);
    ASSERT_TRUE(is_waiting(write));
    auto read = in_background([&] {
      const ReadGuard<std::string> guard = map().find(0);
      EXPECT_EQ(guard->size(), bytes_on_record);
    });
    EXPECT_TRUE(ends(read));
    EXPECT_TRUE(is_waiting(write));
    stage().heal();
    write.get();
    table().push_out({0, 1});
    EXPECT_EQ(map().get(0)->size(), kLarge.size());
  };
  expect_exclusive([&] {
    WriteGuard<std::string> guard = map().find_for_write(0);
    bytes_on_record = kLarge.size();
    guard.resize(kLarge.size());
  });

  map().put(0, "small");
  bytes_on_record = 5;
  open();
  ASSERT_EQ(map().get(0), "small");
  pause_the_pool();
  expect_exclusive([&] {
    map().update(0, [&](std::string& value) {
      bytes_on_record = kLarge.size();
      value = kLarge;
    });
  });
}

TEST_F(WaitingWrite, KeepsOtherWritersOutAndTheySeeItsResult) {
  start_paused();
  auto first = in_background([&] { map().update(0, [](std::string& value) { value = kLarge; }); });
  ASSERT_TRUE(is_waiting(first));
  auto second = in_background([&] { map().update(0, [](std::string& value) { value[0] = 'y'; }); });
  EXPECT_TRUE(ends(second));
  stage().heal();
  first.get();
  second.get();
  EXPECT_TRUE(map().get(0) == 'y' + kLarge.substr(1));
}

TEST_F(WaitingWrite, ShowsNoReaderWhatItHasHalfWritten) {
  start_paused();
  auto write = in_background([&] {
    WriteGuard<std::string> guard = map().find_for_write(0);
    (*guard)[0] = 'x';
    guard.assign(kLarge);
  });
  ASSERT_TRUE(is_waiting(write));
  auto read = in_background([&] { return map().get(0); });
  EXPECT_TRUE(ends(read));
  stage().heal();
  EXPECT_TRUE(read.get() == kLarge);
}

TEST_F(WaitingWrite, ForLocalRoomUnderItsGuardKeepsNoReaderWaiting) {
  start(2);
  open_with(kKeys);
  const ReadGuard<std::string> resident = map().find(1);
  std::shared_ptr<void> room = map().space().reserve_local(5 * kMiB);
  ASSERT_EQ(table().read(0), 1);
  auto write = in_background([&] { map().update(0, [](std::string& value) { value = kLarge; }); });
  ASSERT_TRUE(is_waiting(write));

  auto read = in_background([&] { return testing::as_named(map().find(0))->size(); });
  EXPECT_TRUE(ends(read));
  EXPECT_EQ(table().read(2), 1);
  room.reset();
  EXPECT_EQ(read.get(), kLarge.size());
  write.get();
  table().push_out({0, 1});
  EXPECT_TRUE(map().get(0) == kLarge);
}

TEST_F(WaitingWrite, ThatMakesObjectsUnderAGuardKeepsNoReaderWaiting) {
  start(2);
  open_with(kKeys);
  open();
  heap().make<int>(0);
  ASSERT_EQ(table().read(0), 1);
  pause_the_pool();
  std::vector<Ptr<std::string>> made;
  auto write = in_background([&] {
    map().update(0, [&](std::string& value) {
      for (int i = 0; i < 4; ++i) made.push_back(heap().make<std::string>(256 * kKiB, 'm'));
      value = table().value(0, 2);
    });
  });
  ASSERT_TRUE(is_waiting(write));

  auto read = read_in_background(0);
  EXPECT_TRUE(ends(read));
  stage().heal();
  EXPECT_EQ(read.get(), 2);
  write.get();
  for (const Ptr<std::string>& object : made) {
    object.evict();
    EXPECT_TRUE(object.load() == std::string(256 * kKiB, 'm'));
  }
}

TEST_F(WaitingWrite, InAFullPoolIsRefusedHoweverManyWaitForIt) {
  start(2, 32 * kMiB);
  open_with(kKeys);
  table().fill_pool(1, kKeys.end);
  ASSERT_EQ(table().read(0), 1);
  const std::jthread reader = repeat_in_background([&] { EXPECT_EQ(table().read(0), 1); });
  for (int i = 0; i < 5; ++i) {
    EXPECT_THROW(map().update(0, [](std::string& value) { value = kLarge; }), PoolFull);
  }
  heap().flush();
}

TEST_F(WaitingWrite, IsNotRefusedForAPoolThatWasFullAWhileAgo) {
  start(2, 32 * kMiB);
  open_with(kKeys);
  Heap ballast = Heap::open("ballast");
  Map filler = ballast.root<Map>("filler");
  const auto fill = [](Map& target, std::uint32_t key) {
    for (;; ++key) target.put(key, std::string(20'000, 'f'));
  };
  EXPECT_THROW(fill(filler, 0), PoolFull);
  EXPECT_THROW(fill(map(), kKeys.end), PoolFull);
  heap().flush();
  ballast.destroy();
  ASSERT_EQ(table().read(0), 1);
  std::this_thread::sleep_for(300ms);  // A refusal may be repeated for 200 ms.

  pause_the_pool();
  auto write = in_background([&] { map().find_for_write(0).resize(kLarge.size()); });
  ASSERT_TRUE(is_waiting(write));
  auto read = in_background([&] { return map().get(0).value().size(); });
  EXPECT_TRUE(ends(read));
  stage().heal();
  // A full pool left the heap no reserve, and the reader cannot wait for more.
  EXPECT_THROW(write.get(), Unavailable);
  EXPECT_EQ(read.get(), table().value(0, 1).size());
  insist([&] { map().find_for_write(0).resize(kLarge.size()); });
  table().push_out({0, 1});
  EXPECT_EQ(map().get(0).value().size(), kLarge.size());
}

TEST_F(WaitingWrite, ThatLetGoLooksAgainWhetherTheObjectExists) {
  start_paused();
  const std::string other = kLarge.substr(kMiB / 2);
  auto first = in_background([&] { return map().insert(kAbsentKey, kLarge); });
  auto second = in_background([&] { return map().insert(kAbsentKey, other); });
  ASSERT_TRUE(is_waiting(first));
  ASSERT_TRUE(is_waiting(second));
  stage().heal();
  const bool first_won = first.get();
  EXPECT_NE(second.get(), first_won);
  EXPECT_TRUE(map().get(kAbsentKey) == (first_won ? kLarge : other));

  open();
  ASSERT_EQ(table().read(0), 1);
  pause_the_pool();
  auto store = in_background([&] { map().ref(0).store(kLarge); });
  ASSERT_TRUE(is_waiting(store));
  map().discard(0);
  stage().heal();
  EXPECT_THROW(store.get(), NotFound);
  EXPECT_EQ(table().read(0), kAbsent);
}

TEST_F(WaitingWrite, ThatFailsStillHoldsItsGuard) {
  start_paused({.timeout = kShortDeadline});
  WriteGuard<std::string> guard = map().find_for_write(0);
  EXPECT_THROW(guard.assign(kLarge), Unavailable);
  auto read = read_in_background(0);
  EXPECT_TRUE(is_waiting(read));
  std::ranges::copy(table().value(0, 2), (*guard).begin());
  guard.reset();
  EXPECT_EQ(read.get(), 2);
}

TEST_F(WaitingWrite, ToACacheIsNotUndoneByAValueComputedMeanwhile) {
  start(2);
  open();
  auto cache = heap().root<Cache<std::uint32_t, std::string>>("cache", 64 * kMiB);
  cache.put(1, "first");
  heap().flush();
  ASSERT_FALSE(cache.contains(0));
  pause_the_pool();
  auto put = in_background([&] { cache.put(0, kLarge); });
  ASSERT_TRUE(is_waiting(put));

  std::promise<void> computing;
  auto computed = in_background([&] {
    return cache.get_or_compute(0, [&] {
      computing.set_value();
      put.wait();
      return std::string("computed");
    });
  });
  EXPECT_TRUE(ends(computing.get_future()));
  stage().heal();
  computed.get();
  EXPECT_TRUE(cache.get(0) == kLarge);
}

TEST_F(WaitingWrite, ToAContainerHoldsUpNeitherItsReadersNorAFlush) {
  start(2, 32 * kMiB);
  open();
  const auto numbers = [&] { return heap().root<Vector<int>>("numbers"); };
  const auto queue = [&] { return heap().root<Queue<std::string>>("queue"); };
  const auto list = [&] { return heap().root<List<std::string>>("list"); };
  numbers().push_back(1);
  queue().push_back("old");
  list().push_back("old");
  const Keys filled = table().fill_pool(1);
  table().write({0, filled.end / 50}, kAbsent);
  // Only a coordinator may say that the pool is full, and it has said nothing to the next owner.
  open();
  numbers().push_back(2);
  queue().push_back("second");
  list().push_back("second");
  stage().pause(kCoordinator);
  std::array writes{in_background([&] { numbers().append(std::vector<int>(kMiB)); }),
                    in_background([&] { queue().push_back(kLarge); }),
                    in_background([&] { queue().push_front(kLarge); }),
                    in_background([&] { list().push_back(kLarge); })};
  for (const auto& write : writes) ASSERT_TRUE(is_waiting(write));

  auto others = in_background([&] {
    EXPECT_EQ(numbers().pop_back(), 2);
    EXPECT_EQ(queue().pop_front(), "old");
    EXPECT_EQ(list().back().load(), "second");
    heap().flush();
  });
  EXPECT_TRUE(ends(others));
  stage().heal();
  others.get();
  for (auto& write : writes) EXPECT_THROW(write.get(), PoolFull);
}

TEST_F(WaitingWrite, HoldsUpNoFlush) {
  const Keys filled = start_full_and_leaderless();
  auto write = in_background([&] { map().find_for_write(0).resize(4 * kMiB); });
  ASSERT_TRUE(is_waiting(write));

  auto flush = in_background([&] { heap().flush(); });
  EXPECT_TRUE(ends(flush));
  EXPECT_TRUE(is_waiting(write));
  stage().heal();
  EXPECT_THROW(write.get(), PoolFull);
  table().push_out({0, 1});
  EXPECT_EQ(table().read(0), 3);
  EXPECT_EQ(map().size(), filled.end);
}

TEST_F(WaitingWrite, LetsNoFlushSaveWhatItHasHalfWritten) {
  start_full_and_leaderless();
  const std::uint64_t write_backs = heap().stats().total.write_backs;
  auto write = in_background([&] {
    WriteGuard<std::string> guard = map().find_for_write(0);
    (*guard)[0] ^= 1;
    EXPECT_THROW(guard.resize(4 * kMiB), PoolFull);
    (*guard)[0] ^= 1;
  });
  ASSERT_TRUE(is_waiting(write));

  auto flush = in_background([&] { heap().flush(); });
  EXPECT_TRUE(is_waiting(flush));
  EXPECT_EQ(heap().stats().total.write_backs, write_backs);
  stage().heal();
  write.get();
  flush.get();
  table().push_out({0, 1});
  EXPECT_EQ(table().read(0), 3);
}

TEST_F(WaitingWrite, OfAnyKindLeavesEveryLocalObjectReadable) {
  start(2);
  open_with(kKeys);
  auto tree = heap().root<OrderedMap<int, int>>("tree");
  auto sorted = heap().root<Vector<int>>("sorted");
  auto queue = heap().root<Queue<std::string>>("queue");
  auto list = heap().root<List<int>>("list");
  auto cache = heap().root<Cache<int, int>>("cache", kMiB);
  const auto number = heap().root<int>("number");
  tree.put(0, 1), cache.put(0, 1), number.store(1);
  for (int i = 0; i < 2; ++i) sorted.push_back(1), queue.push_back("1"), list.push_back(1);
  heap().flush();
  for (const std::uint32_t key : {0, 1, 2}) ASSERT_EQ(table().read(key), 1);
  pause_the_pool();
  table().write({3, 4}, 1);
  auto missing_reader = in_background([&] {
    const auto guard = map().find(1);
    table().read(100);
  });
  ASSERT_TRUE(is_waiting(missing_reader));
  const auto miss = [&](Group& group) { group.store(number, 1), group.get(map(), 101); };
  std::array calls{in_background([&] { map().put(0, kLarge); }),
                   in_background([&] { table().write({1, 2}, 1); }),
                   in_background([&] { heap().atomically(miss); }),
                   in_background([&] { map().ref(3).evict(); }),
                   in_background([&] { heap().flush(); }),
                   in_background([&] { sorted.sort(); }),
                   in_background([&] { queue.push_back(std::string(kMiB, 'q')); }),
                   in_background([&] { swap(list.front(), list.back()); })};
  ASSERT_TRUE(is_waiting(calls[1]));

  auto reads = in_background([&] {
    for (const std::uint32_t key : {0, 1, 2, 3}) EXPECT_EQ(table().read(key), 1);
    EXPECT_TRUE(tree.get(0) == 1 && cache.get(0) == 1 && number.load() == 1);
    EXPECT_TRUE(sorted.at(1) == 1 && queue.at(0) == "1" && list.back().load() == 1);
  });
  EXPECT_TRUE(ends(reads));
  stage().heal();
  for (auto& call : calls) call.get();
}

TEST_F(WaitingWrite, ThatCopiesALargeValueTakesFreeRoomUntilAnotherNeedsIt) {
  start(2);
  Heap large = Heap::open("large", {.runtime = Runtime({.budget_bytes = 32 * kMiB})});
  const auto remote = large.make<std::string>(14 * kMiB, 'r');
  remote.evict();
  const auto text = large.make<std::string>(9 * kMiB, 'a');
  large.flush();
  WriteGuard<std::string> guard = text.write();  // Until it is pinned, it may be evicted.
  pause_the_pool();
  EXPECT_NO_THROW((*guard)[0] = 'b');
  for (int turn = 1; turn < 4; ++turn) {
    guard.reset();
    guard = text.write();
    EXPECT_NO_THROW((*guard)[turn] = 'b');
  }
  stage().heal();
  EXPECT_EQ(in_background([&] { return remote.load().size(); }).get(), 14 * kMiB);
  guard.reset();
  text.evict();
  EXPECT_EQ(text.load().substr(0, 5), "bbbba");
}

// Expected to fail: journal/whole-swaps.md.
TEST_F(WaitingWrite, KnownBugSwapsOfLocalElementsWaitOnceTheRoomForGroupsIsFull) {
  start(2);
  open();
  auto numbers = heap().root<Vector<int>>("numbers");
  numbers.resize(kMiB / sizeof(int));
  swap(numbers.front(), numbers.back());
  heap().flush();
  pause_the_pool();
  auto swaps = in_background([&] {
    for (std::uint64_t i = 0; i < numbers.size(); i += 8192) swap(numbers[i], numbers.back());
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_waiting(swaps)), "is_waiting");
  stage().heal();
  swaps.get();
}

/// A second heap, with the budget for large values. It has not heard that the pool is full.
class LargeOverdraft : public WaitingWrite {
 protected:
  static Heap open_roomy(HeapOptions options = {}) {
    options.runtime = Runtime({.budget_bytes = 256 * kMiB});
    return Heap::open("roomy", options);
  }
  static Heap make_roomy() {
    Heap roomy = open_roomy();
    roomy.root<Map>("map").put(0, "small");
    roomy.make<int>(0);
    roomy.flush();
    return roomy;
  }
  /// Runs `change` on key 0. A reader comes once it is waiting, and must get in before the pool
  /// is back.
  void update_until_a_reader_comes(Map& values, const std::function<void(std::string&)>& change) {
    std::promise<void> began;
    auto write = in_background([&] {
      values.update(0, [&](std::string& value) {
        began.set_value();
        change(value);
      });
    });
    EXPECT_TRUE(ends(began.get_future()));
    EXPECT_TRUE(is_waiting(write));
    auto read = in_background([&] { return values.contains(0); });
    EXPECT_TRUE(ends(read));
    stage().heal();
    EXPECT_TRUE(ends(write));
    write.get();
  }
  /// It tries again if the pool was too slow for the reader.
  static void grow_beside_a_reader(Map& values, std::size_t bytes) {
    const std::jthread reader = repeat_in_background([&] { (void)values.contains(0); });
    insist([&] {
      values.update(0, [&](std::string& value) {
        std::this_thread::sleep_for(50ms);  // For the reader to arrive.
        value.resize(bytes);
      });
    });
  }
};

TEST_F(LargeOverdraft, IsNotGivenForWhatTheServersCannotHold) {
  start(2, 32 * kMiB);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  open();
  table().fill_pool(1);
  pause_the_pool();
  const auto grow = [](std::string& value) { value.resize(16 * kMiB); };
  ASSERT_THROW(update_until_a_reader_comes(values, grow), Unavailable);
  EXPECT_THROW(grow_beside_a_reader(values, 16 * kMiB), PoolFull);
  roomy.flush();
  EXPECT_TRUE(values.get(0) == "small");
}

TEST_F(LargeOverdraft, ThatCannotFitGetsPoolFullAfterAFreeToo) {
  start(2, 32 * kMiB);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  std::uint32_t end = 1;
  const auto fill = [&] {
    for (;; ++end) values.put(end, std::string(50'000, 'f'));
  };
  ASSERT_THROW(fill(), PoolFull);
  for (std::uint32_t key = end - (end / 10); key < end; ++key) values.erase(key);
  roomy.flush();
  EXPECT_THROW(grow_beside_a_reader(values, 16 * kMiB), PoolFull);
}

TEST_F(LargeOverdraft, IsNotGivenByASmallServer) {
  start(2, 12 * kMiB);
  make_roomy().close();
  Heap roomy = open_roomy({.timeout = kShortDeadline});
  Map values = roomy.root<Map>("map");
  ASSERT_TRUE(values.get(0) == "small");
  open();
  table().fill_pool(1);
  pause_the_pool();
  const auto grow = [](std::string& value) { value.resize(7 * kMiB / 2); };
  EXPECT_THROW(update_until_a_reader_comes(values, grow), Unavailable);
  EXPECT_NO_THROW(roomy.flush());
  EXPECT_TRUE(values.get(0) == "small");
  roomy.destroy();
}

TEST_F(LargeOverdraft, IsNotGivenToANewOwnerOfAFullPool) {
  start(2, 32 * kMiB);
  make_roomy().close();
  open();
  table().fill_pool(1);
  heap().flush();
  Heap roomy = open_roomy();
  Map values = roomy.root<Map>("map");
  ASSERT_TRUE(values.get(0) == "small");
  pause_the_pool();
  const auto grow = [](std::string& value) { value.resize(kMiB); };
  EXPECT_THROW(update_until_a_reader_comes(values, grow), Unavailable);
  EXPECT_THROW(grow_beside_a_reader(values, kMiB), PoolFull);
  roomy.flush();
  EXPECT_TRUE(values.get(0) == "small");
}

// Expected to fail: journal/bugs/guarded-write-has-no-reserve.md.
TEST_F(LargeOverdraft, KnownBugIsNotGivenByASmallPoolThatHasRoom) {
  start(2, 32 * kMiB);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  pause_the_pool();
  const auto grow = [](std::string& value) { value.resize(3 * kMiB); };
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(update_until_a_reader_comes(values, grow)),
                          "Unavailable");
}

// It passes while the bug shows: journal/bugs/reader-waits-anew-for-each-purchase.md.
TEST_F(LargeOverdraft, KnownBugKeepsAReaderAsLongAgainForEachPurchase) {
  start(2);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  pause_the_pool();
  update_until_a_reader_comes(values, [&](std::string& /*value*/) {
    EXPECT_THROW(roomy.make<std::string>(8 * kMiB, 'm'), Unavailable);
    const auto overdue_since = std::chrono::steady_clock::now();
    EXPECT_THROW(roomy.make<std::string>(8 * kMiB, 'm'), Unavailable);
    EXPECT_GE(std::chrono::steady_clock::now() - overdue_since, 400ms);
  });
}

// Without a reader, the write waits four seconds for a leader that keeps answering.
TEST_F(LargeOverdraft, IsNotAwaitedLongWhileAReaderWaits) {
  start(3, 64 * kMiB);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  network().delay("coordinator-*", "server-*", 5s);  // A larger allowance is on its way.
  auto write = in_background([&] { values.find_for_write(0).resize(24 * kMiB); });
  ASSERT_TRUE(is_waiting(write));
  auto read = in_background([&] { return values.get(0) == "small"; });
  EXPECT_EQ(read.wait_for(3s), std::future_status::ready);
  EXPECT_THROW(write.get(), Unavailable);
  network().heal();
  EXPECT_TRUE(read.get());
}

TEST_F(LargeOverdraft, IsNotGivenInParts) {
  start(2);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  pause_the_pool();
  const auto make_many = [&](std::string& /*value*/) {
    for (int i = 0; i < 16; ++i) roomy.make<std::string>(kMiB, 'm');
  };
  EXPECT_THROW(update_until_a_reader_comes(values, make_many), Unavailable);
}

TEST_F(LargeOverdraft, IsNotRefusedAsIfAnEmptyPoolWereFull) {
  start(3, 64 * kMiB);
  make_roomy().close();
  Heap roomy = open_roomy();  // An owner that has written would ask again after a refusal.
  Map values = roomy.root<Map>("map");
  ASSERT_TRUE(values.get(0) == "small");
  std::string large(24 * kMiB, 'x');
  stage().pause(kCoordinator);
  const auto grow = [&](std::string& value) { value.swap(large); };
  EXPECT_THROW(update_until_a_reader_comes(values, grow), Unavailable);
  grow_beside_a_reader(values, 24 * kMiB);
  roomy.flush();
  EXPECT_EQ(testing::as_named(values.find(0))->size(), 24 * kMiB);
}

TEST_F(LargeOverdraft, PastAServersAllowanceHasItRaised) {
  start(2, 32 * kMiB);
  Heap roomy = make_roomy();
  Map values = roomy.root<Map>("map");
  open();
  const Keys filled = table().fill_pool(1);
  // An allowance is half of what is spare, so the value fits in the pool but in no allowance.
  table().write({0, filled.end / 6}, kAbsent);
  heap().flush();
  std::this_thread::sleep_for(1s);  // For the allowances to follow.
  pause_the_pool();
  const auto grow = [](std::string& value) { value.resize(3 * kMiB); };
  EXPECT_THROW(update_until_a_reader_comes(values, grow), Unavailable);
  grow_beside_a_reader(values, 3 * kMiB);
  roomy.flush();
  EXPECT_EQ(testing::as_named(values.find(0))->size(), 3 * kMiB);
}

}  // namespace
}  // namespace farheap::faults
