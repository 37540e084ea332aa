// A cache goes on working in the sound shards of a heap that has lost others.

#include <vector>

#include "containers/cache/cache_entry.hpp"
#include "faults/lost_shards_test.hpp"
#include "support/small_heap.hpp"

namespace farheap::faults {
namespace {

class LostCache : public LostShardsTest {
 protected:
  using TextCache = Cache<std::string, int>;
  /// Long keys give the line many segments.
  static constexpr std::size_t kKeyBytes = 500;
  static constexpr std::uint64_t kEntryBytes = kKeyBytes + sizeof(int) + kCacheEntryOverheadBytes;
  static constexpr int kCapacityEntries = 1200;

  static std::string key(int number) {
    std::string text = std::to_string(number);
    text.resize(kKeyBytes, ' ');
    return text;
  }

  /// A full cache with nothing resident, whose root is then found by its ID.
  void fill() {
    space_ = space_of<TextCache>("cache");
    id_ = unwrap(space_).id();
    for (int number = 0; number < kCapacityEntries; ++number) cache().put(key(number), number);
    own_heap().flush();
    restart();
    ASSERT_EQ(cache().size(), kCapacityEntries);
  }
  void fill_and_lose_shards() {
    fill();
    lose_shards();
  }
  void restart() {
    reopen();
    space_ = unwrap(own_heap().objects()).heap().open_space(id_, "cache");
  }
  TextCache cache() { return {space_, kCapacityEntries * kEntryBytes}; }
  const ObjectSpace& objects() const { return space_; }
  std::uint64_t count_objects() const { return space_.count(); }
  bool is_lost_entry(int number) { return is_lost(space_, containers::EntryKey(key(number))); }

  /// Each put to a sound shard is read back, and each other throws.
  void put_and_check(int begin, int end) {
    for (int number = begin; number < end; ++number) {
      ASSERT_EQ(meets_loss([&] { cache().put(key(number), number); }), is_lost_entry(number));
      if (number % 50 != 0 || is_lost_entry(number)) continue;
      meets_loss([&] { own_heap().flush(); });
      ASSERT_EQ(cache().get(key(number)), number);
    }
    meets_loss([&] { own_heap().flush(); });
  }
  void clear_and_expect_one_report() {
    meets_loss([&] { own_heap().flush(); });
    EXPECT_NO_THROW(cache().clear());
    EXPECT_THROW(own_heap().flush(), DataLost);
    EXPECT_NO_THROW(own_heap().flush());
  }
  int count_sound_entries(int begin, int end) {
    int found = 0;
    for (int number = begin; number < end; ++number) {
      if (!is_lost_entry(number) && cache().contains(key(number))) ++found;
    }
    return found;
  }

  void TearDown() override {
    space_ = {};
    LostShardsTest::TearDown();
  }

 private:
  ObjectSpace space_;
  std::uint64_t id_ = 0;
};

TEST_F(LostCache, StepsOverLostEntriesAndLostPartsOfItsLine) {
  constexpr int kEnd = 8 * kCapacityEntries;
  fill_and_lose_shards();
  put_and_check(kCapacityEntries, kEnd);
  EXPECT_EQ(count_sound_entries(0, kCapacityEntries), 0);
  EXPECT_THAT(
      count_sound_entries(kCapacityEntries, kEnd),
      ::testing::AllOf(::testing::Gt(kCapacityEntries / 4), ::testing::Le(kCapacityEntries)));
}

TEST_F(LostCache, ReadingAndDroppingResidentEntriesFailsNoFlush) {
  fill();
  ASSERT_EQ(count_sound_entries(0, kCapacityEntries), kCapacityEntries);  // It fetches them.
  lose_shards();
  for (int number = 0; number < kCapacityEntries; ++number) cache().get(key(number));
  EXPECT_NO_THROW(own_heap().flush());
  for (int number = kCapacityEntries; number < 3 * kCapacityEntries; ++number) {
    if (!is_lost_entry(number)) cache().put(key(number), number);
  }
  EXPECT_NO_THROW(own_heap().flush());
}

TEST_F(LostCache, ReadsJustBeforeTheLossFailNoFlush) {
  fill();
  for (int number = 0; number < kCapacityEntries; ++number) cache().get(key(number));
  lose_shards();
  EXPECT_NO_THROW(own_heap().flush());
}

TEST_F(LostCache, PutsThatDropEntriesJustBeforeTheLossAreReportedOnlyForTheirOwnShard) {
  fill();
  std::vector<int> fresh;
  const auto& heap = unwrap(objects()).heap();
  const auto shard_of = [&](int number) {
    return heap.shard_of(unwrap(objects()).hash(containers::EntryKey(key(number))));
  };
  for (int number = kCapacityEntries; fresh.size() < 20; ++number) {
    if (shard_of(number) == 0) fresh.push_back(number);
  }
  for (const int number : fresh) cache().put(key(number), number);
  ASSERT_EQ(cache().size(), kCapacityEntries);
  lose_shards();
  EXPECT_EQ(meets_loss([&] { own_heap().flush(); }), is_lost_entry(fresh[0]));
  EXPECT_NO_THROW(own_heap().flush());
}

class LostCacheWrite : public LostCache, public ::testing::WithParamInterface<int> {};

TEST_P(LostCacheWrite, JustBeforeTheLossIsReportedOnce) {
  enum : std::uint8_t { kOverwrite, kWaitingPut, kCompute, kErase, kClear };
  fill();
  for (int number = 0; number < 100; ++number) {
    const int fresh = kCapacityEntries + number;
    if (GetParam() == kOverwrite && cache().get(key(number))) cache().put(key(number), -1);
    if (GetParam() == kWaitingPut) cache().put(key(fresh), -1);
    if (GetParam() == kCompute) cache().get_or_compute(key(fresh), [] { return -1; });
    if (GetParam() == kErase) cache().erase(key(number));
  }
  if (GetParam() == kClear) cache().clear();
  lose_shards();
  EXPECT_THROW(own_heap().flush(), DataLost);
  EXPECT_NO_THROW(own_heap().flush());
}

INSTANTIATE_TEST_SUITE_P(OfEachKind, LostCacheWrite, ::testing::Range(0, 5));

TEST_F(LostCache, AWaitingPutIsStoredBeforeALaterOneThatIsMadeAtOnce) {
  fill_and_lose_shards();
  std::vector<int> sound;
  for (int number = kCapacityEntries; sound.size() < 2; ++number) {
    if (!is_lost_entry(number)) sound.push_back(number);
  }
  cache().put(key(sound[0]), 0);
  cache().get_or_compute(key(sound[1]), [] { return 1; });
  const auto ticket_of = [&](int number) {
    const ReadPin entry = objects().read(containers::EntryKey(key(number)));
    return entry ? containers::EntryHeader::of(entry.bytes()).ticket : UINT64_MAX;
  };
  EXPECT_LT(ticket_of(sound[0]), ticket_of(sound[1]));
}

TEST_F(LostCache, ThreadsStoreFlushAndSweepWhileTheLineIsMended) {
  constexpr int kThreads = 4;
  constexpr int kEnd = (kThreads + 1) * kCapacityEntries;
  fill_and_lose_shards();
  testing::on_threads(kThreads, [&](unsigned thread) {
    const int first = static_cast<int>(thread + 1) * kCapacityEntries;
    for (int number = first; number < first + kCapacityEntries; ++number) {
      ASSERT_EQ(meets_loss([&] { cache().put(key(number), number); }), is_lost_entry(number));
      if (number % 100 == 0) meets_loss([&] { own_heap().flush(); });
      if (number % 500 == 0) cache().erase_expired();
    }
  });
  clear_and_expect_one_report();
  EXPECT_EQ(count_sound_entries(0, kEnd), 0);
}

TEST_F(LostCache, ClearDropsAllThatIsSoundAndReportsTheRest) {
  fill_and_lose_shards();
  clear_and_expect_one_report();
  EXPECT_EQ(count_sound_entries(0, kCapacityEntries), 0);
  EXPECT_THROW(static_cast<void>(cache().empty()), DataLost);
  EXPECT_THROW(static_cast<void>(cache().size()), DataLost);
  restart();
  EXPECT_EQ(count_sound_entries(0, kCapacityEntries), 0);
}

TEST_F(LostCache, AClearInAnotherContainersUpdateOutlastsARestart) {
  fill();
  ObjectSpace other = space_of<HashMap<int, int>>("other");
  lose_shards();
  int number = 0;
  while (is_lost(other, key(number))) ++number;
  other.put(key(number), "value");
  {
    const WritePin guard = other.write(key(number));
    EXPECT_NO_THROW(cache().clear());
  }
  other = {};
  EXPECT_THROW(own_heap().flush(), DataLost);
  restart();
  EXPECT_EQ(count_sound_entries(0, kCapacityEntries), 0);
}

TEST_F(LostCache, AClearOfResidentEntriesIsReportedToo) {
  // A few short keys keep the whole line local, so the clear fetches nothing.
  Cache<int, int> small(space_of<Cache<int, int>>("small"), kMiB);
  for (int number = 0; number < 100; ++number) small.put(number, number);
  own_heap().flush();
  lose_shards();
  EXPECT_NO_THROW(small.clear());
  EXPECT_THROW(own_heap().flush(), DataLost);
  EXPECT_NO_THROW(own_heap().flush());
}

TEST_F(LostCache, WorksAfterARestartAndGivesNoShortCount) {
  fill_and_lose_shards();
  put_and_check(kCapacityEntries, 2 * kCapacityEntries);
  restart();
  EXPECT_THROW(static_cast<void>(cache().size()), DataLost);
  put_and_check(2 * kCapacityEntries, 8 * kCapacityEntries);
  EXPECT_EQ(count_sound_entries(0, 2 * kCapacityEntries), 0);
  EXPECT_EQ(count_sound_entries(2 * kCapacityEntries, 8 * kCapacityEntries), kCapacityEntries);
}

TEST_F(LostCache, AWaitingPutWhoseKeyIsLostFailsTheFlushAndNoOtherCall) {
  constexpr int kWaiting = 40;
  ObjectSpace space = space_of<TextCache>("other");
  own_heap().flush();
  reopen();
  TextCache waiting(space = space_of<TextCache>("other"), kMiB);
  int number = 0;
  // A put waits for its lookup only once its shard has credit at hand.
  for (; number < 20 * kWaiting; ++number) waiting.put(std::to_string(number), number);
  own_heap().flush();
  for (; number < 21 * kWaiting; ++number) waiting.put(std::to_string(number), number);
  lose_shards();
  static_cast<void>(waiting.size());
  EXPECT_THROW(own_heap().flush(), DataLost);
  for (number = 20 * kWaiting; number < 21 * kWaiting; ++number) {
    std::optional<int> found = number;
    const bool threw = meets_loss([&] { found = waiting.get(std::to_string(number)); });
    EXPECT_EQ(found, number);
    EXPECT_TRUE(!threw || is_lost(space, containers::EntryKey(std::to_string(number))));
  }
}

// So few puts stay pending until the flush.
TEST_F(LostCache, APutThatIsLostLeavesNoOldValueToComeBack) {
  constexpr int kPuts = 40;
  fill();
  for (int number = 1; number <= kPuts; ++number) cache().put(key(number), -number);
  forget_two_servers();
  EXPECT_THROW(own_heap().flush(), DataLost);
  stage().heal();
  wait_until_whole();
  ASSERT_TRUE(eventually([&] { return !meets_loss([&] { count_objects(); }); }));
  const auto count_and_check = [&] {
    for (int number = 1; number <= kPuts; ++number) {
      EXPECT_EQ(cache().get(key(number)).value_or(-number), -number);
    }
    return count_sound_entries(0, kCapacityEntries);
  };
  const int entries = count_and_check();
  meets_loss([&] { EXPECT_EQ(cache().size(), entries); });
  meets_loss([&] { own_heap().flush(); });
  restart();
  EXPECT_EQ(cache().size(), count_and_check());
}

}  // namespace
}  // namespace farheap::faults
