// A barrier's pass, with keepers whose turns and clock the test supplies.
#include "runtime/write_back/dirty_pass.hpp"

#include <gtest/gtest.h>

#include "base/units.hpp"
#include "runtime/demand.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

class DirtyPassTest : public ::testing::Test, public SavedContainer {
 protected:
  using Duty = DirtyPass::Duty;

  SpaceIndex index() const override { return space; }
  std::uint64_t hash(std::string_view key) const override { return protocol::key_hash(0, key); }
  bool is_flushed() const override { return true; }
  void save(Entry& entry, std::uint64_t hash, Saver /*saver*/, bool /*if_dirty*/) override {
    if (is_stalled(hash)) ++saved_while_stalled;
    store.dirty.clear(entry);
    entry.state &= ~State::kDirty;
    ++saved;
  }
  bool save(std::span<const Resident> dirty, Saver saver) override {
    for (const Resident& each : dirty) {
      if (each.entry != behind_stuck_lane) save(*each.entry, each.hash, saver, true);
    }
    return std::ranges::count(dirty, behind_stuck_lane, &Resident::entry) == 0;
  }
  void count_references(std::int64_t /*change*/) override {}
  void mark_unsaved() override {}
  void on_erasure_released() override {}
  bool try_save(std::span<const Resident> /*dirty*/, bool /*admitted*/) override { return false; }
  bool is_saved(const Resident& /*resident*/) const override { return true; }
  bool is_stalled(std::uint64_t hash) const override { return hash >> 60 < stalled_sixteenths; }
  void on_leaving(std::span<const Leaver> /*leavers*/) override {}
  void on_dropped(std::size_t /*count*/) override {}
  bool is_awaited(const Entry& entry) const override { return pass.awaits(entry, *this); }
  void on_awaited_moved(std::string_view /*key*/) override {}

  void start_with_dirty(std::uint64_t count, std::size_t bytes = 8) {
    for (std::uint64_t key = 0; key < count; ++key) {
      const std::string_view name(reinterpret_cast<const char*>(&key), sizeof key);
      Entry& entry = *store.log.try_allocate(Queue::kMain, Urgency::kNormal, 0, space, name, bytes);
      entry.change_locked(State::kDirty, State::kWriter);
      store.dirty.set(entry);
      entries.push_back(&entry);
    }
    take_turn(false);
    pass.start(nullptr, DirtyPass::Extra::kNothing, began = now);
  }
  void take_turn(bool is_idle, Duration after = 10us) {
    pass.take_turn({.now = now += after, .partitions = only_bit(0), .is_idle = is_idle});
  }
  void expect_dirty_to_be_awaited() const {
    for (const Entry* entry : entries)
      ASSERT_TRUE(!entry->has(State::kDirty) || is_awaited(*entry));
  }
  std::size_t count_dirty(bool stalled) const {
    return std::ranges::count_if(entries, [&](const Entry* entry) {
      return entry->has(State::kDirty) && is_stalled(store.hash_of(*entry)) == stalled;
    });
  }

  Store store{64 * kMiB, [] {}};
  const SpaceIndex space = store.add_space(*this, this, 0);
  WriteBackRoom room{store.arena};
  Outbox outbox{1, store.dirty, room, {}};
  int wakes = 0;
  DirtyPass pass{store, this, outbox, 1, [this] { ++wakes; }};
  std::vector<Entry*> entries;
  const Entry* behind_stuck_lane = nullptr;
  std::uint64_t stalled_sixteenths = 0;
  std::size_t saved = 0;
  std::size_t saved_while_stalled = 0;
  Instant now = Clock::now();
  Instant began;
};

TEST_F(DirtyPassTest, AKeeperWithQueriesSpreadsALargePassEvenly) {
  start_with_dirty(200'000);
  for (int turn = 1; !pass.is_done(); ++turn) {
    const std::size_t before = saved;
    take_turn(turn % 20 != 0);
    ASSERT_LE(saved - before, CardWalk::kFew);
    ASSERT_NEAR(static_cast<double>(saved) / 200'000, (now - began) / 680.0ms, 0.03);
    ASSERT_FALSE(pass.has_work(Duty::kOnlyNeglected, now));
  }
  EXPECT_EQ(saved, entries.size());
  EXPECT_EQ(wakes, 1);
}

TEST_F(DirtyPassTest, ASmallPassIsNotSpreadOut) {
  start_with_dirty(100);
  while (!pass.is_done()) take_turn(false);
  EXPECT_LT(now - began, 1ms);
}

TEST_F(DirtyPassTest, WhatAKeeperPassesByIsLeftToTheTask) {
  start_with_dirty(100);
  behind_stuck_lane = entries[42];
  while (!pass.is_done()) take_turn(false);
  ListedBytes listed(store.arena);
  ObjectList left(listed);
  pass.finish(left);
  ASSERT_EQ(left.objects().size(), 1);
  EXPECT_EQ(left.pop().key, entries[42]->key());
}

TEST_F(DirtyPassTest, AnIdleKeeperDoesNotWaitForTheSchedule) {
  start_with_dirty(200'000);
  while (!pass.is_done()) take_turn(true, 2us);
  EXPECT_LT(now - began, 35ms);
}

TEST_F(DirtyPassTest, AKeeperWithLongTurnsTakesLargerSlices) {
  start_with_dirty(200'000);
  while (!pass.is_done()) take_turn(false, 200us);
  EXPECT_LT(now - began, 760ms);
}

TEST_F(DirtyPassTest, TheTaskCanKeepToTheSchedule) {
  start_with_dirty(700'000);
  while (!pass.is_done()) {
    pass.advance(Duty::kWhatIsDue, now += 100us);
    ASSERT_NEAR(static_cast<double>(saved) / 700'000, (now - began) / 680.0ms, 0.03);
  }
}

TEST_F(DirtyPassTest, TheTaskDoesNotSpreadAModestPassOverTheWholeSchedule) {
  start_with_dirty(100'000);
  while (!pass.is_done()) pass.advance(Duty::kWhatIsDue, now += 10us);
  EXPECT_NEAR((now - began) / 1.0ms, 100, 5);
}

TEST_F(DirtyPassTest, TheTaskPacesLargeValuesByTheirBytes) {
  start_with_dirty(10'000, 2'000);
  while (!pass.is_done()) pass.advance(Duty::kWhatIsDue, now += 10us);
  EXPECT_NEAR((now - began) / 1.0ms, 60, 5);
}

TEST_F(DirtyPassTest, TheTaskSavesASmallPassWithoutARest) {
  start_with_dirty(900);
  while (pass.has_work(Duty::kWhatIsDue, now)) pass.advance(Duty::kWhatIsDue, now);
  EXPECT_TRUE(pass.is_done());
}

TEST_F(DirtyPassTest, StalledShardsComeLast) {
  stalled_sixteenths = 3;
  start_with_dirty(5'000, 256);
  while (saved_while_stalled == 0) {
    ASSERT_FALSE(pass.is_done());
    expect_dirty_to_be_awaited();
    take_turn(false);
  }
  EXPECT_EQ(count_dirty(/*stalled=*/false), 0);
  while (!pass.is_done()) {
    expect_dirty_to_be_awaited();
    take_turn(false);
  }
  EXPECT_EQ(saved, entries.size());
  for (const Entry* entry : entries) ASSERT_FALSE(is_awaited(*entry));
}

TEST_F(DirtyPassTest, WhatWasPutOffGoesAsSoonAsItsShardSaves) {
  stalled_sixteenths = 3;
  start_with_dirty(5'000, 256);
  while (entries[1'000]->has(State::kDirty) && entries[1'001]->has(State::kDirty)) take_turn(false);
  EXPECT_EQ(saved_while_stalled, 0);
  stalled_sixteenths = 0;
  while (entries[1'200]->has(State::kDirty)) take_turn(false);
  for (const Entry* entry : std::span(entries).first(1'200))
    ASSERT_FALSE(entry->has(State::kDirty));
}

TEST_F(DirtyPassTest, OnlySoMuchIsPutOffAndTheBudgetPaysForIt) {
  stalled_sixteenths = 16;
  start_with_dirty(100'000);
  const auto committed = store.arena.committed_bytes();
  while (saved == 0) take_turn(false);
  EXPECT_TRUE(entries.back()->has(State::kDirty));
  EXPECT_GT(store.arena.committed_bytes(), committed);
  while (!pass.is_done()) take_turn(false);
  EXPECT_EQ(saved, entries.size());
  ListedBytes listed(store.arena);
  ObjectList left(listed);
  pass.finish(left);
  EXPECT_EQ(store.arena.committed_bytes(), committed);
}

TEST_F(DirtyPassTest, WhatComesToAnEmptiedBlockIsAwaitedOnlyByALaterPass) {
  start_with_dirty(1);
  const Entry& entry = *entries.front();
  const auto [segments, large_blocks] = store.arena.used_ranges();
  store.dirty.note_emptied({segments.begin, DirtyMap::kCardBytes / 2});
  EXPECT_TRUE(is_awaited(entry));
  store.dirty.note_emptied(segments);
  EXPECT_FALSE(is_awaited(entry));

  DirtyPass later{store, this, outbox, 1, [] {}};
  later.start(nullptr, DirtyPass::Extra::kNothing, now);
  EXPECT_TRUE(later.awaits(entry, *this));
}

TEST(DemandTest, GoesOnOnlyWhileItIsNoted) {
  Demand demand;
  Instant now = Clock::now();
  EXPECT_FALSE(demand.goes_on(now));
  for (int miss = 0; miss < 100; ++miss) {
    demand.note();
    for (int look = 0; look < 4; ++look) ASSERT_TRUE(demand.goes_on(now += 100us));
  }
  demand.goes_on(now += Demand::kLull);
  EXPECT_FALSE(demand.goes_on(now += Demand::kLull));
}

TEST_F(DirtyPassTest, TheTaskTakesOverFromAKeeperThatLeaves) {
  start_with_dirty(20'000);
  for (int turn = 0; turn < 1'000; ++turn) take_turn(false);
  while (!pass.is_done()) {
    expect_dirty_to_be_awaited();
    ASSERT_TRUE(pass.has_work(Duty::kOnlyNeglected, now + 1ms));
    pass.advance(Duty::kOnlyNeglected, now + 1ms);
  }
  EXPECT_EQ(saved, entries.size());
  for (const Entry* entry : entries) ASSERT_FALSE(is_awaited(*entry));
}

}  // namespace
}  // namespace farheap::runtime
