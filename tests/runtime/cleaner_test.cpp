#include "runtime/memory/cleaner.hpp"

#include <gtest/gtest.h>

#include <cstdint>
#include <vector>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// Marks its entries clean, as a save does.
class CleanedOwner final : public EntryOwner {
 public:
  explicit CleanedOwner(Store& store) : store_(store) {}

  bool try_save(std::span<const Resident> dirty, bool /*admitted*/) override {
    for (const Resident& each : dirty) {
      EXPECT_EQ(&store_.owner_of(*each.entry), this);
      EXPECT_TRUE(each.entry->has(State::kReaders));
      store_.dirty.clear(*each.entry);
      each.entry->state.fetch_and(~State::kDirty);
    }
    return true;
  }
  bool is_saved(const Resident& /*resident*/) const override { return true; }
  bool is_stalled(std::uint64_t hash) const override { return hash % 5 == 0; }
  void on_leaving(const Resident& /*resident*/) override {}
  void on_dropped() override {}
  bool is_awaited(const Entry& /*entry*/) const override { return false; }
  void on_awaited_moved(std::string_view /*key*/) override {}

 private:
  Store& store_;
};

// Two heaps' dirty entries fill 16 segments of probation, and every third one has been used again.
class CleanerTest : public testing::Test {
 protected:
  static constexpr std::size_t kSegments = 16;

  CleanerTest() {
    const std::array spaces = {store_.add_space(one_, &one_, 1),
                               store_.add_space(other_, &other_, 2)};
    for (std::uint64_t key = 0; key < kSegments * store_.arena.segment_bytes() / 256; ++key) {
      Entry* entry =
          store_.log.try_allocate(Queue::kProbation, Urgency::kNormal, 0, spaces[key / 7 % 2],
                                  {reinterpret_cast<const char*>(&key), sizeof key}, 200);
      entry->state = State::kDirty | (key % 3 == 0 ? State::kUseUnit : 0);
      store_.dirty.set(*entry);
      entries_.push_back(entry);
    }
    store_.log.seal_all();
  }
  std::size_t clean() {
    while (cleaner_.step(slot_)) {
    }
    return std::ranges::count_if(entries_, [](Entry* entry) { return !entry->has(State::kDirty); });
  }

  Store store_{64 * kMiB, [] {}};
  WriteBackRoom room_{store_.arena};
  Cleaner cleaner_{store_, room_};
  CleanedOwner one_{store_};
  CleanedOwner other_{store_};
  HazardSlot slot_{nullptr};
  std::vector<Entry*> entries_;
};

TEST_F(CleanerTest, SavesWhatIsColdOnceEvictionNearsIt) {
  EXPECT_EQ(clean(), 0);
  ASSERT_TRUE(store_.log.pop_victim(Clock::now(), 0));
  EXPECT_GT(clean(), entries_.size() / 8);
  for (std::size_t i = 0; const Entry* entry : entries_) {
    const bool is_spared = i++ > entries_.size() * 3 / 4 || entry->has(State::kUses) ||
                           one_.is_stalled(store_.hash_of(*entry));
    EXPECT_TRUE(entry->has(State::kDirty) || !is_spared);
    EXPECT_FALSE(entry->has(State::kReaders));
  }
}

TEST_F(CleanerTest, WaitsForRoomAndMakesWayForALateBarrier) {
  ASSERT_TRUE(store_.log.pop_victim(Clock::now(), 0));
  room_.take({static_cast<std::int64_t>(room_.allowance_bytes() / 2), 0, 0});
  room_.count_late_barriers(1);
  EXPECT_EQ(clean(), 0);
  room_.count_late_barriers(-1);
  EXPECT_GT(clean(), 0);
}

}  // namespace
}  // namespace farheap::runtime
