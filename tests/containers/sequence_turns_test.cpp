// Calls on a sequence that wait beside others which never pause.
#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <future>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class SequenceTurnsTest : public SmallHeapTest {
 protected:
  static constexpr int kEndlessUpdates = 500;

  /// How many updates three threads make while `call` runs. They give up at `kEndlessUpdates`.
  static int updates_beside(Vector<int>& numbers, FunctionRef<void()> call) {
    std::atomic<int> updates{0};
    std::atomic<bool> has_ended{false};
    const auto keep_updating = [&](std::size_t index) {
      while (!has_ended && updates < kEndlessUpdates) {
        numbers[index].update([&](int& number) {
          number = ++updates;
          std::this_thread::sleep_for(std::chrono::milliseconds(10));
        });
      }
    };
    std::vector<std::jthread> updaters;
    for (const std::size_t index : {0, 1, 2}) updaters.emplace_back(keep_updating, index);
    wait_until([&] { return updates >= 3; });
    call();
    has_ended = true;
    return updates;
  }
};

TEST_F(SequenceTurnsTest, AFlushAndAPushGetInBetweenUpdates) {
  for (const char* name : {"a", "b", "c"}) {
    auto numbers = heap().root<Vector<int>>(name);
    for (int i = 0; i < 8; ++i) numbers.push_back(0);
    ASSERT_LT(updates_beside(numbers, [&] { heap().flush(); }), kEndlessUpdates);
    ASSERT_LT(updates_beside(numbers, [&] { numbers.push_back(0); }), kEndlessUpdates);
  }
}

TEST_F(SequenceTurnsTest, APopOfAnEmptyQueueTakesNoLock) {
  auto queue = heap().root<Queue<int>>("queue");
  PauseGate locked("sequence.appending");
  const std::jthread pusher([&] { queue.push_back(1); });
  locked.wait_until_reached();
  auto pop = std::async(std::launch::async, [&] { return queue.pop_front(); });
  EXPECT_EQ(pop.wait_for(std::chrono::seconds(10)), std::future_status::ready);
  locked.release();
  EXPECT_FALSE(pop.get());
}

}  // namespace
}  // namespace farheap::testing
