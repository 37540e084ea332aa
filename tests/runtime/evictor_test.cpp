#include "runtime/memory/evictor.hpp"

#include <gtest/gtest.h>

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// A pool that has each copy as soon as `answers` is set.
class EvictedOwner final : public EntryOwner {
 public:
  explicit EvictedOwner(Store& store) : store_(store) {}

  bool try_save(std::span<const Resident> dirty, bool /*admitted*/) override {
    for (const Resident& each : dirty) {
      EXPECT_EQ(&store_.owner_of(*each.entry), this);
      EXPECT_TRUE(each.entry->has(State::kReaders | State::kWriter));
      store_.dirty.clear(*each.entry);
      each.entry->ticket = 1;
      each.entry->state.fetch_and(~State::kDirty);
      ++copies;
    }
    return true;
  }
  bool is_saved(const Resident& resident) const override {
    return answers || resident.entry->ticket == 0;
  }
  bool is_stalled(std::uint64_t hash) const override { return hash == stalled_hash; }
  void on_leaving(std::span<const Leaver> /*leavers*/) override {}
  void on_dropped(std::size_t /*count*/) override {}
  bool is_awaited(const Entry& /*entry*/) const override { return false; }
  void on_awaited_moved(std::string_view /*key*/) override {}

  bool answers = true;
  std::size_t copies = 0;
  std::optional<std::uint64_t> stalled_hash;

 private:
  Store& store_;
};

class EvictorTest : public testing::Test {
 protected:
  using Reach = Evictor::Reach;
  static constexpr std::size_t kValueBytes = 232;
  static constexpr std::uint64_t kObjectsInASegment = 1023;

  static std::string_view bytes_of_key(const std::uint64_t& key) {
    return {reinterpret_cast<const char*>(&key), sizeof key};
  }
  std::uint64_t hash_of(std::uint64_t key) const {
    return store_.hash_of(space_, bytes_of_key(key));
  }
  Entry* find(std::uint64_t key) {
    HazardSlot slot;
    return store_.index.protect(hash_of(key), space_, bytes_of_key(key), slot);
  }
  /// Returns the first key.
  std::uint64_t add(std::uint64_t count, std::uint32_t partition, std::uint32_t state = 0) {
    const std::uint64_t first = add_unsealed(count, partition, state);
    store_.log.seal_all();
    return first;
  }
  std::uint64_t add_unsealed(std::uint64_t count, std::uint32_t partition, std::uint32_t state) {
    for (std::uint64_t key = keys_; key < keys_ + count; ++key) {
      Entry& entry = *store_.log.try_allocate(queue_, Urgency::kNormal, partition, space_,
                                              bytes_of_key(key), value_bytes_);
      entry.state = state;
      if (entry.has(State::kDirty)) store_.dirty.set(entry);
      Index::Locked home(store_.index, hash_of(key));
      EXPECT_TRUE(home.insert(store_.index.content_of(entry, hash_of(key))));
    }
    return std::exchange(keys_, keys_ + count);
  }
  /// Leaves the budget one MiB short of its slack, which is not enough for eviction to be behind.
  void crowd_budget() { store_.arena.charge(store_.log.free_bytes() - std::int64_t{15 * kMiB}); }
  void evict(std::uint32_t thread, Reach reach) {
    for (int i = 0; i < 1000; ++i) evictor_.step(now_ += 2us, {thread, thread, reach});
  }

  Store store_{512 * kMiB, [] {}, 2};
  WriteBackRoom room_{store_.arena};
  Evictor evictor_{store_, room_};
  EvictedOwner owner_{store_};
  SpaceIndex space_ = store_.add_space(owner_, &owner_, 1);
  Queue queue_ = Queue::kProbation;
  std::size_t value_bytes_ = kValueBytes;
  std::uint64_t keys_ = 0;
  Instant now_ = Clock::now();
};

TEST_F(EvictorTest, AKeeperSweepsOthersBlocksOnlyOnceEvictionIsBehind) {
  const std::uint64_t others = add(100, 0);
  const std::uint64_t own = add(100, 1);
  crowd_budget();
  evict(1, Reach::kOwn);
  EXPECT_EQ(find(own), nullptr);
  EXPECT_NE(find(others), nullptr);
  store_.arena.charge(4 * kMiB);
  evict(1, Reach::kOwn);
  EXPECT_EQ(find(others), nullptr);
}

TEST_F(EvictorTest, KeepsHalfASecondOfMissesFreeOnlyWhereSavesMayStall) {
  constexpr std::uint64_t kLargeInASegment = 16;
  value_bytes_ = 16'000;
  add(300 * kLargeInASegment, 0);
  crowd_budget();
  // Misses take 50 MiB a second.
  const auto free_mib_after = [&](Duration length, std::uint64_t segments_a_step) {
    for (const Instant end = now_ + length; now_ < end; now_ += 10ms) {
      add(segments_a_step * kLargeInASegment, 0);
      evictor_.stall_room().revise(now_);
      while (evictor_.step(now_, {0, 0, Reach::kAny})) {
      }
    }
    return static_cast<double>(store_.log.free_bytes()) / kMiB;
  };
  EXPECT_NEAR(free_mib_after(1s, 2), 16, 1);
  evictor_.stall_room().expect_stalls();
  EXPECT_NEAR(free_mib_after(5s, 2), 25, 2);
  free_mib_after(10s, 0);
  EXPECT_LT(evictor_.stall_room().bytes(512 * kMiB), kMiB);
}

TEST_F(EvictorTest, AHotObjectStaysInItsPartitionWhoeverMovesIt) {
  const std::uint64_t hot = add(1, 1, State::kUseUnit);
  const Entry* before = find(hot);
  crowd_budget();
  for (int i = 0; i < 10 && find(hot) == before; ++i) evictor_.step(now_, {0, 0, Reach::kAny});
  ASSERT_NE(find(hot), nullptr);
  EXPECT_NE(find(hot), before);
  EXPECT_EQ(store_.log.partition_of(find(hot)->start()), 1);
}

TEST_F(EvictorTest, ColdObjectsOfTheMainQueueLeaveOnlyIfThatFreesTheirSegment) {
  store_.admission.size_bias.learn(1e6F * SizeBias::weight_of(kValueBytes), 1'000'000);
  queue_ = Queue::kMain;
  add_unsealed(kObjectsInASegment - 1, 0, State::kUses);
  const std::uint64_t among_hot = add(1, 0);
  const std::uint64_t among_cold = add(10 * kObjectsInASegment, 0);
  crowd_budget();
  evict(0, Reach::kAny);
  EXPECT_NE(find(among_hot), nullptr);
  EXPECT_EQ(find(among_cold), nullptr);
}

TEST_F(EvictorTest, NoStepChangesAllOfAHotSegment) {
  store_.admission.size_bias.learn(1e6F * SizeBias::weight_of(kValueBytes), 1'000'000);
  queue_ = Queue::kMain;
  add(kObjectsInASegment, 0, State::kUses);
  crowd_budget();
  std::uint64_t have_paid = 0;
  for (int steps = 0; steps == 0 || evictor_.has_sweeps(0); ++steps) {
    ASSERT_TRUE(evictor_.step(now_ += 2us, {0, 0, Reach::kAny}));
    const std::uint64_t before = std::exchange(have_paid, 0);
    for (std::uint64_t key = 0; key < keys_; ++key)
      have_paid += find(key)->state != State::kUses ? 1 : 0;
    EXPECT_LT(have_paid - before, kObjectsInASegment / 4);
  }
  EXPECT_GT(have_paid, kObjectsInASegment * 9 / 10);
}

TEST_F(EvictorTest, DirtyObjectsStayUntilSavedAndAnotherThreadThenDropsThem) {
  owner_.answers = false;
  const std::uint64_t dirty = add(kObjectsInASegment, 0, State::kDirty);
  const std::uint64_t clean = add(100, 0);
  crowd_budget();
  evict(0, Reach::kOwn);
  EXPECT_EQ(owner_.copies, kObjectsInASegment);
  EXPECT_EQ(find(clean), nullptr);
  for (std::uint64_t key = dirty; key < clean; ++key) {
    ASSERT_NE(find(key), nullptr);
    ASSERT_EQ(find(key)->state, 0);
  }
  owner_.answers = true;
  now_ += 10ms;
  evict(1, Reach::kLeftovers);
  for (std::uint64_t key = dirty; key < clean; ++key) ASSERT_EQ(find(key), nullptr);
}

TEST_F(EvictorTest, EachHeapSavesOnlyItsOwnObjectsOfASegment) {
  EvictedOwner other(store_);
  SpaceIndex other_space = store_.add_space(other, &other, 2);
  for (int run = 0; run < 20; ++run) {
    add_unsealed(7, 0, State::kDirty);
    std::swap(space_, other_space);
  }
  store_.log.seal_all();
  crowd_budget();
  evict(0, Reach::kOwn);
  EXPECT_EQ(owner_.copies, 70U);
  EXPECT_EQ(other.copies, 70U);
}

TEST_F(EvictorTest, ObjectsThatAreHotOrOfAStalledShardStayDirty) {
  const std::uint64_t hot = add_unsealed(1, 0, State::kDirty | State::kUseUnit);
  const std::uint64_t stalled = add_unsealed(1, 0, State::kDirty);
  const std::uint64_t cold = add(1, 0, State::kDirty);
  owner_.stalled_hash = hash_of(stalled);
  crowd_budget();
  for (int i = 0; i < 1000 && (i == 0 || evictor_.has_sweeps(0)); ++i) {
    evictor_.step(now_ += 2us, {0, 0, Reach::kOwn});
  }
  EXPECT_EQ(find(cold), nullptr);
  for (const std::uint64_t key : {hot, stalled}) {
    ASSERT_NE(find(key), nullptr);
    EXPECT_EQ(find(key)->state, State::kDirty);
  }
}

TEST_F(EvictorTest, AFetchedObjectStaysWhileItsCallerWaits) {
  const std::uint64_t awaited = add(1, 0, State::kFresh);
  const std::uint64_t unwanted = add(1, 0, State::kFresh);
  ++store_.awaited.count_of(hash_of(awaited), 7);
  crowd_budget();
  for (int i = 0; i < 20; ++i) evict(0, Reach::kAny);
  EXPECT_NE(find(awaited), nullptr);
  EXPECT_EQ(find(unwanted), nullptr);
}

TEST(ProbationGaugeTest, FollowsWhatALongProbationWouldSpare) {
  constexpr std::uint64_t kObjectsInABlock = 1024;
  ProbationGauge gauge;
  gauge.follow_limit(100 * kMiB);
  std::uint64_t key = 1'000'000;
  const auto hash_of = [](std::uint64_t number) {
    return protocol::key_hash(1, {reinterpret_cast<const char*>(&number), sizeof number});
  };
  // One object in five returns, after this many others of 256 B have left.
  const auto share_with = [&](std::uint64_t distance, std::size_t used_again) {
    for (int block = 0; block < 1000; ++block) {
      for (std::uint64_t i = 0; i < kObjectsInABlock; ++i) {
        gauge.note_leaving(hash_of(++key));
        if (key % 5 == 0) gauge.note_return(hash_of(key - distance));
      }
      gauge.note_swept(256 * kKiB, kObjectsInABlock, used_again);
    }
    return gauge.share() / ProbationGauge::kLongestShare;
  };
  EXPECT_LT(share_with(30'000, 0), 0.01);
  EXPECT_GT(share_with(10'000, 0), 0.3);
  EXPECT_LT(share_with(30'000, 5), 0.01);
  EXPECT_GT(share_with(30'000, 100), 0.99);
}

}  // namespace
}  // namespace farheap::runtime
