#include "runtime/memory/index_fitter.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// Fetches stand in for entries, because the index does not follow them.
class IndexFitterTest : public testing::Test {
 protected:
  static std::uint64_t hash_of(std::uint32_t number) {
    return protocol::key_hash(1, {reinterpret_cast<const char*>(&number), sizeof number});
  }
  static std::uint64_t content_of(std::uint32_t number) {
    return Index::content_of_fetch(number, hash_of(number));
  }
  void insert(std::uint32_t number) {
    while (!Index::Locked(store_.index, hash_of(number)).insert(content_of(number))) {
      fitter_.help(true);
    }
  }
  bool erase(std::uint32_t number) {
    Index::Locked partition(store_.index, hash_of(number));
    Index::Slot* slot = partition.find_content(content_of(number));
    if (slot != nullptr) partition.erase(*slot);
    return slot != nullptr;
  }
  void step() {
    fitter_.step(Clock::now() + 1h);
    fitter_.fit_memory();
  }
  void settle() {
    do {
      step();
    } while (fitter_.has_work() || fitter_.has_memory_to_fit());
  }
  /// Leaves the budget too little room to take memory ahead of need.
  std::int64_t crowd_budget() {
    const std::int64_t bytes = store_.arena.room() - std::int64_t{7 * kMiB};
    store_.arena.charge(bytes);
    return bytes;
  }

  Store store_{64 * kMiB, [] {}};
  IndexFitter fitter_{store_};
};

TEST_F(IndexFitterTest, AStepTakesLittleMemoryAndTheTableGivesItAllBack) {
  const std::size_t empty_bytes = store_.arena.committed_bytes();
  std::uint32_t count = 0;
  while (count < 500'000) insert(count++);
  settle();
  std::int64_t others_bytes = crowd_budget();
  settle();
  while (count % 1000 != 0 || store_.index.load() < 0.66) insert(count++);
  const std::size_t crowded_bytes = fitter_.bytes();
  do {
    others_bytes += crowd_budget();  // Eviction makes up for the last step, and no more.
    const std::size_t before = store_.arena.committed_bytes();
    step();
    ASSERT_LT(store_.arena.committed_bytes(), before + (kMiB / 2));
  } while (fitter_.has_work());
  EXPECT_GT(fitter_.bytes(), crowded_bytes + kMiB);

  store_.arena.charge(-others_bytes);
  while (count != 0) ASSERT_TRUE(erase(--count));
  settle();
  EXPECT_EQ(store_.arena.committed_bytes(), empty_bytes);
}

TEST_F(IndexFitterTest, InsertsGrowTheTableInMemoryThatWasTakenAhead) {
  std::uint32_t count = 0;
  while (count < 100'000) insert(count++);
  settle();
  for (int growth = 0; growth < 3; ++growth) {
    settle();
    settle();  // The first may end with another growth, before any look ahead.
    const std::size_t bytes = fitter_.bytes();
    for (const std::size_t slots = store_.index.slots(); store_.index.slots() == slots;) {
      insert(count++);
      if (store_.index.is_crowded()) fitter_.help(false);
    }
    EXPECT_EQ(fitter_.bytes(), bytes);
  }
}

TEST_F(IndexFitterTest, AnInsertThatStillHasRoomLeavesLateMemoryToOthers) {
  std::uint32_t count = 0;
  while (count < 100'000) insert(count++);
  settle();
  crowd_budget();
  settle();
  const std::size_t bytes = fitter_.bytes();
  while (count % 100 != 0 || store_.index.load() < 0.72) {
    insert(count++);
    fitter_.help(false);
  }
  EXPECT_TRUE(fitter_.has_memory_to_fit());
  EXPECT_EQ(fitter_.bytes(), bytes);
}

class SlowlyFilledIndexTest : public IndexFitterTest {
 protected:
  void SetUp() override {
    while (count_ < 500'000) insert(count_++);
    settle();
    settle();
    crowd_budget();
    while (store_.index.load() > 0.42) {
      for (int each = 0; each < 1000; ++each) ASSERT_TRUE(erase(--count_));
    }
    settle();
    while (count_ % 1000 != 0 || store_.index.load() < 0.51) insert(count_++);
    fitter_.step(Clock::now() + 2h);
    ASSERT_TRUE(fitter_.has_work());
  }

  std::uint32_t count_ = 0;
};

TEST_F(SlowlyFilledIndexTest, ItTakesOnePieceOfMemoryForEachStep) {
  EXPECT_TRUE(fitter_.fit_memory());
  EXPECT_FALSE(fitter_.fit_memory());
  fitter_.step(Clock::now() + 2h);
  EXPECT_TRUE(fitter_.fit_memory());
  settle();
  EXPECT_LT(store_.index.load(), 0.45);
  while (count_ != 0) ASSERT_TRUE(erase(--count_));
}

TEST_F(SlowlyFilledIndexTest, InsertsGrowItOnlyOnceItHasFilledFurther) {
  const std::size_t slots = store_.index.slots();
  while (fitter_.fit_memory()) fitter_.step(Clock::now() + 2h);
  // The last of those steps has moved a partition or two, but not this one.
  const auto middle_home = [this] { return &store_.index.home_of(std::uint64_t{128} << 24); };
  const Index::Bucket* const home = middle_home();
  int calls = 0;
  for (std::uint32_t passing = 10'000'000; calls < 300 && fitter_.has_work(); ++passing) {
    insert(passing);
    calls += store_.index.is_crowded() ? 1 : 0;
    fitter_.help(false);
    ASSERT_TRUE(erase(passing));
  }
  EXPECT_EQ(middle_home(), home);

  while (fitter_.has_work()) {
    ASSERT_TRUE(Index::Locked(store_.index, hash_of(count_)).insert(content_of(count_)));
    ++count_;
    fitter_.help(false);
  }
  EXPECT_GT(store_.index.slots(), slots);
}

TEST_F(IndexFitterTest, GrowthLeavesMissesTheirReserve) {
  std::uint32_t count = 0;
  while (count < 500'000) insert(count++);
  settle();
  crowd_budget();
  settle();
  while (count % 1000 != 0 || store_.index.load() < 0.66) insert(count++);
  const std::int64_t unsaved_bytes = store_.log.free_bytes();
  store_.arena.charge(unsaved_bytes);
  for (int steps = 0; steps < 100; ++steps) step();
  EXPECT_TRUE(fitter_.has_memory_to_fit());
  EXPECT_GE(store_.arena.room(), store_.log.reserve_bytes(Urgency::kEviction));

  store_.arena.charge(-unsaved_bytes);
  EXPECT_TRUE(fitter_.fit_memory());
}

TEST_F(IndexFitterTest, MemoryTakenAheadMakesWayForObjects) {
  for (std::uint32_t number = 0; number < 500'000; ++number) insert(number);
  settle();
  settle();
  const std::size_t table_bytes = store_.index.slots() / Index::kBucketSlots * kCacheLineBytes;
  EXPECT_GT(fitter_.bytes(), table_bytes);
  crowd_budget();
  settle();
  EXPECT_EQ(fitter_.bytes(), table_bytes);
}

TEST_F(IndexFitterTest, NoInsertWaitsForAResizeThatIsLate) {
  std::uint32_t count = 0;
  while (count < 500'000) insert(count++);
  settle();
  for (; count < store_.index.slots() * 83 / 100; ++count) {
    ASSERT_TRUE(Index::Locked(store_.index, hash_of(count)).insert(content_of(count))) << count;
  }
  while (count != 0) ASSERT_TRUE(erase(--count));
}

TEST_F(IndexFitterTest, ARunFromOneHomeEndsBeforeItsCountOverflows) {
  for (std::uint32_t number = 0; number < 100'000; ++number) insert(number);
  const std::uint64_t hash = hash_of(0);
  const auto content = [&](std::uint32_t i) { return Index::content_of_fetch(100'000 + i, hash); };
  Index::Locked home(store_.index, hash);
  std::uint32_t count = 0;
  while (home.insert(content(count))) ++count;
  EXPECT_LT(count, 255U);
  while (count != 0) ASSERT_NE(home.find_content(content(--count)), nullptr);
}

TEST_F(IndexFitterTest, NeighbouringHashesSurviveAShrinkingThatGivesThemOneHome) {
  const std::size_t earlier = 6250 * store_.index.partitions();
  for (std::uint32_t number = 0; number < earlier; ++number) insert(number);
  for (std::uint32_t number = 0; number < earlier; ++number) ASSERT_TRUE(erase(number));
  constexpr std::uint32_t kCount = 1000;
  const auto hash = [](std::uint32_t i) { return std::uint64_t{i} * 2048; };
  const auto content = [&](std::uint32_t i) { return Index::content_of_fetch(i, hash(i)); };
  for (std::uint32_t i = 0; i < kCount; ++i)
    ASSERT_TRUE(Index::Locked(store_.index, hash(i)).insert(content(i)));
  const std::size_t slots = store_.index.slots();
  settle();
  settle();
  EXPECT_LT(store_.index.slots(), slots / 4);
  for (std::uint32_t i = 0; i < kCount; ++i) {
    Index::Locked home(store_.index, hash(i));
    Index::Slot* slot = home.find_content(content(i));
    ASSERT_NE(slot, nullptr) << i;
    home.erase(*slot);
  }
}

TEST_F(IndexFitterTest, AnInsertDoesNotWaitForATableThatCannotGrow) {
  constexpr std::uint64_t kHash = 1;
  constexpr std::uint32_t kCount = 1000;
  int steps = 0;
  for (std::uint32_t i = 0; i < kCount; ++i) {
    while (!Index::Locked(store_.index, kHash).insert(Index::content_of_fetch(i, kHash))) {
      ASSERT_LT(++steps, 10'000) << i;
      fitter_.help(true);
    }
  }
  for (std::uint32_t i = 0; i < kCount; ++i) {
    Index::Locked home(store_.index, kHash);
    Index::Slot* slot = home.find_content(Index::content_of_fetch(i, kHash));
    ASSERT_NE(slot, nullptr) << i;
    home.erase(*slot);
  }
}

TEST_F(IndexFitterTest, NoSlotIsLostOrLeftBehindWhileTheTableGrowsAndShrinksUnderChanges) {
  std::atomic<bool> done{false};
  const std::jthread fitting([&] {
    while (!done) step();
  });
  std::uint32_t wrong = 0;
  for (const std::uint32_t count : {150'000U, 4'000U, 60'000U, 200'000U}) {
    for (std::uint32_t number = 0; number < count; ++number) insert(number);
    for (std::uint32_t number = 0; number < count; ++number) wrong += erase(number) ? 0 : 1;
    for (std::uint32_t number = 0; number < count; ++number) wrong += erase(number) ? 1 : 0;
  }
  done = true;
  EXPECT_EQ(wrong, 0U);
}

}  // namespace
}  // namespace farheap::runtime
