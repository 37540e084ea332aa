// The usual pins, and the edges at which they become rare.
#include "runtime/memory/pin_table.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <memory>
#include <set>
#include <vector>

namespace farheap::runtime {
namespace {

class PinTableTest : public ::testing::Test {
 protected:
  void TearDown() override { thread_.release(); }
  Entry& entry_in(std::uint32_t state) {
    Entry& entry = *Entry::create(memory_.data() + Entry::kStartOffset, 1, "key", 0);
    entry.state = state;
    return entry;
  }

  ThreadHazards& thread_ = ThreadHazards::acquire();
  const std::shared_ptr<PinTable> pins_ = PinTable::make(thread_);

 private:
  alignas(Entry::kAlignment) std::array<char, 64> memory_{};
};

TEST_F(PinTableTest, AUseCountsUnlessItIsTheFirstOrTheCountIsFull) {
  for (std::uint32_t uses = 0; uses <= State::kUses; uses += State::kUseUnit) {
    const std::uint32_t state = uses | State::kDirty | State::kStreak;
    EXPECT_EQ(State::after_use(state | State::kFresh), state);
    EXPECT_EQ(State::after_use(state), uses == State::kUses ? state : state + State::kUseUnit);
  }
}

TEST_F(PinTableTest, APinIsRefusedWhileAnotherHolderIsInTheWay) {
  for (const std::uint32_t state :
       {State::kWriter, State::kDead, State::kWanted, State::kReaders}) {
    EXPECT_EQ(pins_->try_read(entry_in(state), true), PinTable::kBusy) << state;
  }
  for (const std::uint32_t state : {State::kWriter, State::kDead, 1U})
    EXPECT_EQ(pins_->try_write(entry_in(state), true, false), PinTable::kBusy) << state;
  Entry& biased = entry_in(State::kBiased);
  thread_.slots.back() = &biased;
  EXPECT_EQ(pins_->try_write(biased, true, false), PinTable::kBusy);
  thread_.slots.back() = nullptr;
  EXPECT_TRUE(pins_->is_unused());
}

TEST_F(PinTableTest, NoPlaceIsGivenTwiceInAnyOrderOfEnding) {
  Entry& entry = entry_in(0);
  std::vector<PinTable::Pin> held;
  for (std::uint32_t step = 0, dice = 1; step < 10'000; ++step) {
    dice = (dice * 1'103'515'245) + 12'345;
    if (held.empty() || (held.size() < 10 && (dice >> 16) % 2 == 0)) {
      held.push_back(pins_->try_read(entry, false));
    } else {
      const auto ended = held.begin() + static_cast<std::ptrdiff_t>((dice >> 20) % held.size());
      pins_->end_read(*ended);
      held.erase(ended);
    }
    ASSERT_EQ(std::set(held.begin(), held.end()).size(), held.size());
    ASSERT_EQ(pins_->read_pins(), held.size());
    ASSERT_EQ(pins_->is_unused(), held.empty());
  }
}

}  // namespace
}  // namespace farheap::runtime
