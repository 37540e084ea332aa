// The store's real memory against the footprints that the server promises.
#include <gtest/gtest.h>

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "base/units.hpp"
#include "server/net/prefault_thread.hpp"
#include "server/store/prefaulter.hpp"
#include "server/store/trimmer.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

// One part-filled page for each size class, and the holes that are never worth compacting.
constexpr std::uint64_t kFixedBytes = (kSizeClassCount + 17) * kPageBytes;

std::string key_of(std::uint64_t number) { return protocol::encode(number); }

TEST(StoreMemory, LogNormalValuesCostUnder1Point3BytesEach) {
  TestTable stored;
  std::mt19937_64 random(1);
  std::lognormal_distribution<> sizes(std::log(256.0) - (0.7 * 0.7 / 2), 0.7);
  std::uint64_t value_bytes = 0;
  for (std::uint64_t i = 0; i < 300'000; ++i) {
    const std::string value(static_cast<std::size_t>(sizes(random)), 'v');
    stored.put(key_of(i), value);
    value_bytes += value.size();
    stored.lane().tidy();
  }
  EXPECT_LT(stored.store.pages().touched_bytes(), value_bytes * 13 / 10);
}

class StoreMemoryBySize : public testing::TestWithParam<std::size_t> {};

TEST_P(StoreMemoryBySize, NeverExceedsTheFootprintWhileTheIndexGrows) {
  TestTable stored;
  const std::string value(GetParam(), 'v');
  for (std::uint64_t i = 0; stored.table->footprint() < (value.size() < 100 ? 16 : 128) * kMiB;
       ++i) {
    stored.put(key_of(i), value);
    stored.lane().tidy();
    ASSERT_LE(stored.store.pages().touched_bytes(), stored.table->footprint() + 3 * kMiB);
  }
}

// Each is just over a boundary of the layout.
INSTANTIATE_TEST_SUITE_P(AwkwardSizes, StoreMemoryBySize,
                         testing::Values(1, 993, 1953, 2017, 4050, 32768, 63490, 65536, 1 << 20));

TEST(StoreMemory, SpaceFreedAtRandomHoldsLargeObjects) {
  constexpr std::uint64_t kCapacity = 64 * kMiB;
  TestTable stored;
  std::mt19937_64 random(2);
  std::uint64_t count = 0;
  while (stored.table->footprint() < kCapacity)
    stored.put(key_of(count++), patterned(0, random() % 300));
  for (std::uint64_t i = 0; i < count; ++i) {
    if (random() % 10 != 0) stored.erase(key_of(i));
    if (i % 16 == 0) stored.lane().tidy();
  }
  const std::uint64_t survivors = stored.table->live_count();
  for (const std::string large = patterned(1, 100'000); stored.table->footprint() < kCapacity;) {
    stored.put(key_of(count++), large);
    stored.lane().tidy();
  }
  EXPECT_LE(stored.store.pages().touched_bytes(), kCapacity + kFixedBytes);
  EXPECT_GT(stored.table->live_count(), survivors + 500);
}

TEST(StoreMemory, OverwritesOfTheSameSizeTakeNoMoreAndMoveNothing) {
  TestTable stored;
  const auto write_all = [&] {
    for (std::uint64_t i = 0; i < 20'000; ++i) stored.put(key_of(i), patterned(i, i % 1000));
    stored.settle();
  };
  write_all();
  const std::uint64_t taken = stored.store.pages().taken_bytes();
  const std::uint64_t moved = stored.lane().moved_bytes();
  write_all();
  EXPECT_LE(stored.store.pages().taken_bytes(), taken + (2 * kPageBytes));
  EXPECT_EQ(stored.lane().moved_bytes(), moved);
}

TEST(StoreMemory, PreallocatedPagesAreResidentBeforeAnyWrite) {
  constexpr std::uint64_t kBytes = 6 * kMiB;
  Store store({.capacity_bytes = 8 * kMiB, .lanes = 2, .preallocated_bytes = kBytes});
  for (std::uint64_t taken = 0; taken < kBytes; taken += kPageBytes) {
    ASSERT_EQ(resident_bytes(store.pages().bytes_of(store.pages().take()), kPageBytes), kPageBytes);
  }
}

TEST(StoreMemory, APrefaulterKeepsPagesReadyAndAGentleStepTouchesOneSmallPage) {
  constexpr std::size_t kReserved = 16 * kMiB;
  PagePool pool(kReserved);
  Prefaulter prefaulter(pool);
  while (pool.taken_bytes() < kMiB) pool.take();
  for (const bool gently : {true, false, true}) {
    for (int i = 0; i < 40; ++i) {
      for (std::size_t before = resident_bytes(pool.base(), kReserved); prefaulter.step(gently);) {
        const std::size_t after = resident_bytes(pool.base(), kReserved);
        ASSERT_LE(after - std::exchange(before, after),
                  gently ? std::size_t(::getpagesize()) : kHugePageBytes);
      }
      ASSERT_EQ(resident_bytes(pool.bytes_of(pool.take()), kPageBytes), kPageBytes);
    }
  }
}

TEST(StoreMemory, EveryReservedPageIsHandedOutOnceWhicheverHalfEndsFirst) {
  for (const bool huge_first : {false, true}) {
    PagePool pool(8 * kMiB);
    while (huge_first && pool.add_huge_page()) {
    }
    std::set<const Page*> pages;
    EXPECT_THROW(while (pages.insert(&pool.take()).second){}, std::bad_alloc);
    EXPECT_GE(pages.size() * kPageBytes, 8 * kMiB);
    EXPECT_EQ(pool.taken_bytes(), pages.size() * kPageBytes);
  }
}

TEST(StoreMemory, APrefaultThreadStaysAheadOnlyWhileACpuIsFree) {
  PagePool pool(kGiB);
  std::atomic<int> asked{0};
  std::atomic<bool> free{false};
  PrefaultThread prefault_thread(pool, [&, cpus = allowed_cpus()] {
    const bool any = free;
    ++asked;
    return any ? cpus : Cpus{};
  });
  const auto take_until = [&](auto done) {
    for (; !done(); std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
      pool.take();
      prefault_thread.nudge();
    }
  };
  take_until([&] { return asked >= 2; });
  EXPECT_EQ(pool.spare_bytes(), 0U);
  free = true;
  take_until([&] { return pool.spare_bytes() > 0; });
  EXPECT_LE(pool.spare_bytes(), (pool.taken_bytes() / 32) + kHugePageBytes);
}

class TrimmingTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::uint64_t kKeys = 200'000;

  /// A few values have whole pages, which never move.
  static std::string value_of(std::uint64_t i) {
    return patterned(i, i % 50'000 == 0 ? 70'000 : i % 100 == 0 ? 5000 : i % 500);
  }
  void fill(std::uint64_t count) {
    for (std::uint64_t i = 0; i < count; ++i) {
      while (prefaulter.step(GetParam())) {
      }
      stored.put(key_of(i), value_of(i));
    }
  }
  void pass(Trimmer& trimmer, int seconds) {
    for (int i = 0; i < seconds; ++i, now += std::chrono::seconds(1)) {
      do {
        stored.settle();
      } while (trimmer.step(now));
    }
  }
  std::size_t resident() { return resident_bytes(pool.base(), 3 * kGiB); }

  TestTable stored;
  PagePool& pool = stored.store.pages();
  Prefaulter prefaulter{pool};
  Instant now;
};

TEST_P(TrimmingTest, MemoryFreedAtRandomGoesBackAfterAPauseAndCanBeUsedAgain) {
  Trimmer trimmer(pool, 0);
  for (int round = 0; round < 2; ++round) {
    fill(kKeys);
    pass(trimmer, 4);
    const std::size_t peak = resident();
    for (std::uint64_t i = 0; i < kKeys; ++i) {
      if (i % 3 != 0) stored.erase(key_of(i));
    }
    pass(trimmer, 1);
    EXPECT_GE(resident(), peak);
    pass(trimmer, 6);
    EXPECT_FALSE(trimmer.is_waiting());
    EXPECT_LT(resident(), peak / 2);
    EXPECT_LE(resident(), pool.taken_bytes() + (5 * kMiB));
    for (std::uint64_t i = 0; i < kKeys; ++i) {
      ASSERT_EQ(stored.get(key_of(i)), i % 3 == 0 ? std::optional(value_of(i)) : std::nullopt);
    }
  }
}

TEST_P(TrimmingTest, PreallocatedMemoryIsKept) {
  constexpr std::uint64_t kKept = 16 * kMiB;
  Trimmer trimmer(pool, kKept);
  fill(kKeys / 2);
  stored.lane().discard(std::move(stored.table));
  stored.lane().quiesce();
  pass(trimmer, 6);
  EXPECT_GE(resident(), kKept);
  EXPECT_LT(resident(), kKept + kHugePageBytes);
}

INSTANTIATE_TEST_SUITE_P(InSmallPagesOrNot, TrimmingTest, testing::Bool());

TEST(StoreMemory, ADiscardedTableGivesEveryPageBack) {
  TestTable stored;
  for (std::uint64_t i = 0; i < 50'000; ++i)
    stored.put(key_of(i), patterned(i, i % 1000 == 0 ? 70'000 : 50));
  const std::uint64_t footprint = stored.table->footprint();
  stored.lane().discard(std::move(stored.table));
  EXPECT_EQ(stored.store.discarded_bytes(), footprint);
  stored.lane().quiesce();
  stored.settle();
  EXPECT_EQ(stored.store.discarded_bytes(), 0U);
  EXPECT_EQ(stored.store.pages().taken_bytes(), 0U);
}

}  // namespace
}  // namespace farheap::server
