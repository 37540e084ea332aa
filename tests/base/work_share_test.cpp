#include "base/work_share.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace farheap {
namespace {

TEST(WorkShare, DoesEachPieceOnceAndGivesEachThreadItsOwnSeat) {
  WorkShare share;
  EXPECT_FALSE(share.help(WorkShare::Stint::kShort));
  std::vector<std::jthread> helpers(2 * WorkShare::kSeats);
  for (std::jthread& helper : helpers) {
    helper = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (!share.help(WorkShare::Stint::kShort)) std::this_thread::yield();
      }
    });
  }
  std::array<std::atomic<bool>, WorkShare::kSeats> taken{};
  std::array<int, WorkShare::kSeats> pieces_by_seat{};
  for (std::size_t round = 0; round < 200 || pieces_by_seat[1] == 0; ++round) {
    std::vector<int> done(round % 10);
    share.run(done.size(), [&](std::size_t piece, std::size_t seat, WorkShare::Stint stint) {
      EXPECT_EQ(stint, seat == 0 ? WorkShare::Stint::kWhole : WorkShare::Stint::kShort);
      EXPECT_FALSE(taken[seat].exchange(true, std::memory_order_relaxed));
      std::this_thread::yield();
      ++done[piece];
      ++pieces_by_seat[seat];
      taken[seat].store(false, std::memory_order_relaxed);
    });
    ASSERT_EQ(done, std::vector<int>(round % 10, 1));
  }
}

}  // namespace
}  // namespace farheap
