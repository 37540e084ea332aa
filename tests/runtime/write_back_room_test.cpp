#include "runtime/memory/write_back_room.hpp"

#include <gtest/gtest.h>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

class WriteBackRoomTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kBudgetBytes = 640 * kMiB;

  WriteBackRoom::Bytes fill(Saver saver, bool asks_to_borrow) {
    WriteBackRoom::Bytes step{};
    WriteBackRoom::Bytes taken{};
    const auto index = static_cast<std::size_t>(saver);
    step[index] = 16 * kKiB;
    for (; room.admits(saver); taken[index] += step[index]) {
      room.take(step);
      if (asks_to_borrow) room.borrow_if_full(saver);
    }
    return taken;
  }
  std::int64_t lent_bytes() const { return room_at_rest - arena.room(); }

  Arena arena{kBudgetBytes};
  std::int64_t free_at_rest = 100 * kMiB;
  WriteBackRoom room{arena, [this] { return free_at_rest - lent_bytes(); }};
  const std::int64_t room_at_rest = arena.room();
};

TEST_F(WriteBackRoomTest, EvictionBorrowsFromTheBudgetAndRepaysIt) {
  const WriteBackRoom::Bytes taken = fill(Saver::kEviction, false);
  EXPECT_GT(taken[0], 14 * kMiB);
  EXPECT_GE(room.allowance_bytes() + lent_bytes(), taken[0]);
  EXPECT_LE(lent_bytes(), kBudgetBytes / 64);
  room.give_back(taken);
  EXPECT_EQ(lent_bytes(), 0);
}

TEST_F(WriteBackRoomTest, ABarrierBorrowsOnlyIfItAsks) {
  const WriteBackRoom::Bytes taken = fill(Saver::kBarrier, false);
  EXPECT_EQ(lent_bytes(), 0);
  room.give_back(taken);
  EXPECT_GT(fill(Saver::kBarrier, true)[1], 3 * taken[1]);
  EXPECT_TRUE(room.admits(Saver::kEviction) && room.admits(Saver::kCaller));
}

TEST_F(WriteBackRoomTest, OnlyABarrierBorrowsFromTheRoomForStalls) {
  room.note_stall_room(80 * kMiB);
  const WriteBackRoom::Bytes taken = fill(Saver::kEviction, false);
  EXPECT_LE(lent_bytes(), kBudgetBytes / 64);
  room.give_back(taken);
  fill(Saver::kBarrier, true);
  EXPECT_GT(lent_bytes(), kBudgetBytes / 32);
  EXPECT_LE(lent_bytes(), kBudgetBytes / 24);
}

TEST_F(WriteBackRoomTest, EvictionMakesWayForALateBarrier) {
  room.take({static_cast<std::int64_t>(room.allowance_bytes() / 2), 0, 0});
  room.count_late_barriers(1);
  EXPECT_FALSE(room.admits(Saver::kEviction));
  room.count_late_barriers(-1);
  EXPECT_TRUE(room.admits(Saver::kEviction));
}

TEST_F(WriteBackRoomTest, LoansLeaveSomeRoomFree) {
  free_at_rest = 8 * kMiB;
  fill(Saver::kEviction, false);
  fill(Saver::kBarrier, true);
  EXPECT_GT(lent_bytes(), 0);
  EXPECT_GE(free_at_rest - lent_bytes(), kBudgetBytes / 128);
}

}  // namespace
}  // namespace farheap::runtime
