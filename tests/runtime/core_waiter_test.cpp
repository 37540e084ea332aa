#include "runtime/tasks/core_waiter.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/cpus.hpp"
#include "runtime/tasks/watch_board.hpp"

namespace farheap::runtime {
namespace {

TEST(CoreWaiter, HasCompanyOnlyWhileAnotherWaitsOnItsCore) {
  const Cpus cpus = allowed_cpus();
  std::jthread([&] {
    pin_thread({cpus.front()});
    const CoreWaiter first;
    EXPECT_FALSE(first.has_company());
    for (const int cpu : {cpus.front(), cpus.back()}) {
      std::jthread([&] {
        pin_thread({cpu});
        const CoreWaiter second;
        EXPECT_EQ(second.has_company(), cpu == cpus.front());
        EXPECT_EQ(first.has_company(), cpu == cpus.front());
      }).join();
    }
    EXPECT_FALSE(first.has_company());
  }).join();
}

TEST(CoreWaiter, ACoreCountsAsSharedForAMomentAfterItsCompanyLeaves) {
  std::jthread([] {
    pin_thread({allowed_cpus().front()});
    const Instant now = Clock::now();
    const CoreWaiter first;
    std::jthread([&] {
      const CoreWaiter second;
      EXPECT_TRUE(CoreWaiter::is_core_shared(now));
    }).join();
    EXPECT_TRUE(CoreWaiter::is_core_shared(now + std::chrono::microseconds(100)));
    EXPECT_FALSE(CoreWaiter::is_core_shared(now + std::chrono::milliseconds(10)));
  }).join();
}

TEST(WatchBoard, ANoticeSeesOnlyAnothersChangeAndOnlyWhileItIsShown) {
  std::jthread([] {
    pin_thread({allowed_cpus().front()});
    WatchBoard board;
    std::atomic<std::uint32_t> mine{7};
    std::atomic<std::uint32_t> theirs{3};
    const WatchBoard::Notice notice(board, {&mine, 7});
    {
      const WatchBoard::Notice other(board, {&theirs, 3});
      ++mine;
      EXPECT_FALSE(notice.another_can_go_on());
      EXPECT_TRUE(other.another_can_go_on());
      ++theirs;
      EXPECT_TRUE(notice.another_can_go_on());
    }
    EXPECT_FALSE(notice.another_can_go_on());
  }).join();
}

}  // namespace
}  // namespace farheap::runtime
