// Timers, watchers and wake-ups, including those that race with falling asleep.
#include <sys/eventfd.h>

#include <thread>

#include "link_fixture.hpp"

namespace farheap::transport {
namespace {

using EventLoopTest = LinkTest;

TEST_F(EventLoopTest, TimersFireInOrderAndNeverEarly) {
  std::string order;
  Timer late(loop, [&] { order += 'b'; });
  Timer early(loop, [&] { order += 'a'; });
  Timer cancelled(loop, [&] { order += 'x'; });
  const Instant start = Clock::now();
  late.start_at(start);
  late.start_at(start + 20ms);
  early.start_at(start + 10ms);
  cancelled.start_at(start);
  cancelled.cancel();
  run_until([&] { return order.size() == 2; });
  EXPECT_EQ(order, "ab");
  EXPECT_GE(Clock::now() - start, 20ms);
}

TEST_F(EventLoopTest, ARepeatingTimerMayDestroyItself) {
  int ticks = 0;
  std::unique_ptr<Timer> timer;
  timer = std::make_unique<Timer>(loop, [&] {
    if (ticks == 2) timer.reset();
    ++ticks;
  });
  timer->start_every(1ms);
  run_until([&] { return timer == nullptr; });
  EXPECT_EQ(ticks, 3);
}

TEST_F(EventLoopTest, AWatcherDestroyedInThisTurnIsNotCalled) {
  const FileDescriptor first(eventfd(1, 0));
  const FileDescriptor second(eventfd(1, 0));
  std::list<Watcher> watchers;
  int calls = 0;
  for (const int fd : {first.get(), second.get()}) {
    watchers.emplace_back(loop, fd, [&](Watcher::Events) {
      watchers.clear();
      ++calls;
    });
  }
  EXPECT_TRUE(loop.run_once(1s));
  EXPECT_FALSE(loop.run_once(0s));
  EXPECT_EQ(calls, 1);
}

TEST_F(EventLoopTest, NoPostIsSleptThrough) {
  const std::jthread runner([&] { loop.run(); });
  std::atomic<int> done = 0;
  for (int i = 0; i < 5000; ++i) {
    loop.post([&, i] {
      EXPECT_EQ(done++, i);
      done.notify_one();
    });
    done.wait(i);
  }
  std::atomic<bool> last = false;
  loop.post([&] {
    loop.stop();
    last = true;
  });
  while (!last) std::this_thread::yield();
}

TEST_F(EventLoopTest, AWakeBeforeSleepingIsKept) {
  loop.wake();
  EXPECT_FALSE(loop.run_once(EventLoop::kForever));
}

}  // namespace
}  // namespace farheap::transport
