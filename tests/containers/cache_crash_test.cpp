// After SIGKILL, a cache has no stale entry, exact totals, and every entry in its line.
#include <set>

#include "containers/cache/cache_entry.hpp"
#include "containers/crash_test.hpp"
#include "farheap/cache.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::testing::cache_crash {
namespace {

using Blobs = Cache<std::uint64_t, std::string>;

constexpr std::uint64_t kFlushPeriod = 3000;
constexpr std::uint64_t kKeys = 4000;
// One cache can hold every key, and so must. The other drops entries all the time.
constexpr std::uint64_t kRoomyBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kTightBytes = 2'000'000;

// The value that a step stores, or nothing if it erases.
std::optional<std::string> value_of(std::uint64_t round, std::uint64_t step) {
  if (step % 5 == 0) return std::nullopt;
  return pattern(round << 32 | step, 8 + step * 7919 % 6000);
}

void play(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  std::array caches{heap.root<Blobs>("roomy", kRoomyBytes), heap.root<Blobs>("tight", kTightBytes)};
  Dice dice(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t step) {
    const std::uint64_t key = dice.below(kKeys);
    const std::optional<std::string> value = value_of(round, step);
    for (Blobs& cache : caches) value ? cache.put(key, *value) : (void)cache.erase(key);
  });
}
const VictimRole kCache("cache", play);

using Allowed = std::vector<std::set<std::optional<std::string>>>;

// Leaves in `allowed` what it finds.
void check(const Blobs& cache, Allowed& allowed, bool may_drop) {
  std::uint64_t entries = 0;
  std::uint64_t bytes = 0;
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    const std::optional<std::string> value = cache.get(key);
    ASSERT_TRUE(allowed[key].contains(value) || (may_drop && !value)) << key;
    allowed[key] = {value};
    entries += value ? 1 : 0;
    bytes += value ? sizeof key + value->size() + kCacheEntryOverheadBytes : 0;
  }
  ASSERT_EQ(cache.size(), entries);
  ASSERT_EQ(cache.used_bytes(), bytes);
}

using CacheCrashTest = CrashTest;

TEST_F(CacheCrashTest, KeepsFlushedEntriesAndExactTotals) {
  Allowed roomy(kKeys, {std::nullopt});
  Allowed tight = roomy;
  for (std::uint64_t round = 0; round < kRounds / 2 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const Crash end = crash(kCache, round, kFlushPeriod);
    Dice dice(round);
    for (std::uint64_t step = 1; step <= end.started; ++step) {
      const std::uint64_t key = dice.below(kKeys);
      for (Allowed* allowed : {&roomy, &tight}) {
        if (step <= end.flushed) (*allowed)[key].clear();
        (*allowed)[key].insert(value_of(round, step));
      }
    }
    check(heap().root<Blobs>("roomy", kRoomyBytes), roomy, /*may_drop=*/false);
    check(heap().root<Blobs>("tight", kTightBytes), tight, /*may_drop=*/true);
  }
  // Clearing goes by the line, so it would miss an entry that had fallen out of that.
  auto cache = heap().root<Blobs>("roomy", kRoomyBytes);
  cache.clear();
  EXPECT_EQ(cache.used_bytes(), 0U);
}

constexpr std::uint64_t kManyKeys = 60'000;
constexpr std::uint64_t kAddedKeys = 3000;
constexpr std::size_t kValueBytes = 100;
constexpr std::uint64_t kEntryBytes =
    sizeof(std::uint64_t) + kValueBytes + kCacheEntryOverheadBytes;
constexpr std::uint64_t kFullBytes = kManyKeys * kEntryBytes;

// Leaves a full cache whose checkpoint is out of date.
void fill_and_change(Progress& progress, std::uint64_t lingers) {
  Heap heap = open_small_heap();
  auto cache = heap.root<Blobs>("full", kFullBytes);
  for (std::uint64_t key = 0; key < kManyKeys; ++key) cache.put(key, pattern(key, kValueBytes));
  heap.flush();
  if (lingers != 0) std::this_thread::sleep_for(kUntilServersKnowOfSaves);
  cache.erase(0);
  heap.make<int>(0).evict();
  while (true) ++progress.started;
}
const VictimRole kFullCache("full-cache", fill_and_change);

class CacheRecountTest : public CrashTest {
 protected:
  void SetUp() override {
    CrashTest::SetUp();
    Victim(kFullCache, lingers() ? 1 : 0).kill_when([](const Progress& now) {
      return now.started > 0;
    });
  }
  virtual bool lingers() const { return false; }
  static runtime::OpenHeap& inside(const Heap& heap) { return unwrap(heap.objects()).heap(); }
  void close_halfway() {
    auto cache = heap().root<Blobs>("full", 2 * kFullBytes);
    for (std::uint64_t key = kManyKeys; key < kManyKeys + kAddedKeys; ++key)
      cache.put(key, pattern(key, kValueBytes));
    close_heap();
  }
  void expect_exact_totals(const Blobs& cache, std::uint64_t keys) {
    const std::uint64_t size = cache.size();
    std::uint64_t entries = 0;
    std::uint64_t bytes = 0;
    for (ObjectScan scan = heap().root_space("full", Blobs::type_tag()).scan(); scan.next();) {
      if (!scan.key().starts_with("e:")) continue;
      ASSERT_LT(Stored<std::uint64_t>::load(scan.key().substr(2)), keys);
      ++entries;
      bytes += containers::entry_charge(scan.key(), scan.value().size());
    }
    EXPECT_EQ(size, entries);
    EXPECT_EQ(cache.used_bytes(), bytes);
    EXPECT_LE(bytes, cache.capacity_bytes());
  }
};

/// The crash comes long enough after the flush that the open need not compare the flushed writes.
class LateCacheRecountTest : public CacheRecountTest {
  bool lingers() const override { return true; }
};

TEST_F(CacheRecountTest, AnOpenComparesOnlyTheLastWrites) {
  EXPECT_LT(heap().stats().bytes_received, kFullBytes / 4);
}

TEST_F(LateCacheRecountTest, StoresDoNotWaitForItAndStayWithinTheCapacity) {
  const std::uint64_t bytes_to_open = heap().stats().bytes_received;
  auto cache = heap().root<Blobs>("full", kFullBytes);
  for (std::uint64_t key = kManyKeys; key < kManyKeys + 100; ++key) {
    EXPECT_EQ(cache.get_or_compute(key, [&] { return pattern(key, kValueBytes); }),
              pattern(key, kValueBytes));
  }
  EXPECT_FALSE(cache.empty());
  EXPECT_LT(heap().stats().bytes_received - bytes_to_open, kFullBytes / 20);
  EXPECT_LT(heap().stats().bytes_received, kFullBytes / 10);
  expect_exact_totals(cache, kManyKeys + 100);
  EXPECT_GE(cache.size(), kManyKeys - 1);
}

TEST_F(CacheRecountTest, EndsExactBesideOtherThreadsAndAcrossReopening) {
  constexpr std::uint64_t kAllKeys = 2 * kManyKeys;
  for (std::uint64_t opening = 0; opening < 3; ++opening) {
    close_heap();
    auto cache = heap().root<Blobs>("full", kFullBytes);
    on_threads(3, [&](unsigned thread) {
      Dice dice(3 * opening + thread);
      for (int step = 0; step < 1500; ++step) {
        const std::uint64_t key = dice.below(kAllKeys);
        const std::size_t bytes = dice.one_in(3) ? kValueBytes : dice.below(3 * kValueBytes);
        dice.one_in(5) ? (void)cache.erase(key) : cache.put(key, pattern(key, bytes));
      }
    });
  }
  auto cache = heap().root<Blobs>("full", kFullBytes);
  cache.put(0, std::string(3 * kValueBytes, 'x'));
  expect_exact_totals(cache, kAllKeys);
  cache.clear();
  EXPECT_EQ(cache.used_bytes(), 0U);
  heap().flush();  // It removes the mark of unsaved changes.
  // The summary and the two ends of the line. The old line's segments have gone too.
  EXPECT_EQ(heap().root_space("full", Blobs::type_tag()).count(), 3U);
}

TEST_F(CacheRecountTest, SavingItsProgressRaisesTheFormat) {
  close_halfway();
  EXPECT_EQ(inside(heap()).open_space(0, "").read("format").bytes(), "3");
}

TEST_F(CacheRecountTest, StartsAgainInAnImportedCopy) {
  close_halfway();
  Heap copy = open_small_heap("copy");
  for (const protocol::ContainerId id : inside(heap()).catalog().lasting_containers()) {
    const ObjectSpace from = inside(heap()).open_space(id, "");
    const ObjectSpace to = inside(copy).open_space(id, "");
    for (ObjectScan scan = from.scan(); scan.next();) to.put(scan.key(), scan.value());
  }
  inside(copy).catalog().adopt_pointers(inside(heap()).id());
  copy.close();
  const std::uint64_t size = heap().root<Blobs>("full", 2 * kFullBytes).size();
  close_heap();

  copy = open_small_heap("copy");
  auto cache = copy.root<Blobs>("full", 2 * kFullBytes);
  EXPECT_EQ(cache.size(), size);
  cache.clear();
  const ObjectSpace entries = copy.root_space("full", Blobs::type_tag());
  for (ObjectScan scan = entries.scan(); scan.next();) ASSERT_FALSE(scan.key().starts_with("e:"));
}

}  // namespace
}  // namespace farheap::testing::cache_crash
