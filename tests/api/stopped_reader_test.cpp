// A thread that stops while it is sending or receiving reads holds up no other thread's miss.
#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <future>
#include <tuple>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

/// Where the thread stops, and how many tasks it has.
class StoppedReader : public SmallHeapTest,
                      public ::testing::WithParamInterface<std::tuple<std::string, int>> {};

TEST_P(StoppedReader, OthersGetItsObjectsAndTheirOwn) {
  constexpr std::uint64_t kObjects = 4000;
  {
    auto filled = heap().root<HashMap<std::uint64_t, std::uint64_t>>("map");
    for (std::uint64_t key = 0; key < kObjects; ++key) filled.put(key, key + 1);
  }
  close_heap();
  const auto map = heap().root<HashMap<std::uint64_t, std::uint64_t>>("map");
  std::atomic<std::uint64_t> next{0};
  const auto read_on = [&] {
    for (std::uint64_t key = next++; key < kObjects; key = next++) EXPECT_EQ(map.get(key), key + 1);
  };

  static constinit thread_local bool may_stop = false;
  std::promise<void> stopped;
  std::promise<void> resumed;
  std::atomic<bool> has_ended = false;
  const PauseAction stop(std::get<0>(GetParam()), [&] {
    if (next < kObjects / 2 || !std::exchange(may_stop, false)) return;
    stopped.set_value();
    resumed.get_future().wait();
  });
  [[maybe_unused]] const auto first = std::async(std::launch::async, [&] {
    // Another thread or a stream may bring all of a pass's answers, so it goes on until it stops.
    for (may_stop = true; may_stop && !has_ended;) {
      next = 0;
      TaskGroup tasks;
      for (int i = 0; i < std::get<1>(GetParam()); ++i) tasks.spawn(read_on);
      read_on();
      tasks.wait();
      for (std::uint64_t key = 0; key < kObjects && may_stop; ++key) map.ref(key).evict();
    }
  });
  std::future<void> second;
  const absl::Cleanup resume = [&] {
    has_ended = true;
    resumed.set_value();
  };
  ASSERT_EQ(stopped.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  next = 0;
  second = std::async(std::launch::async, read_on);
  ASSERT_EQ(second.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  second.get();
}

INSTANTIATE_TEST_SUITE_P(Misses, StoppedReader,
                         ::testing::Combine(::testing::Values("read.gathered", "read.sending",
                                                              "read.receiving", "fetch.answered"),
                                            ::testing::Values(0, 32)));

using StoppedReaders = SmallHeapTest;

// Each restarts the fetch that the last one is holding up, and stops with it in its turn.
TEST_F(StoppedReaders, AnObjectComesHoweverManyHaveStoppedWithIt) {
  heap().root<HashMap<std::uint64_t, std::uint64_t>>("map").put(1, 2);
  close_heap();
  const auto map = heap().root<HashMap<std::uint64_t, std::uint64_t>>("map");

  static constinit thread_local std::promise<void>* to_tell = nullptr;
  std::promise<void> resumed;
  const PauseAction stop("read.gathered", [is_resumed = resumed.get_future().share()] {
    if (to_tell == nullptr) return;
    std::exchange(to_tell, nullptr)->set_value();
    std::shared_future(is_resumed).wait();
  });
  std::vector<std::promise<void>> stopped_or_done(4);
  std::vector<std::future<void>> readers;
  const absl::Cleanup resume = [&] { resumed.set_value(); };
  for (std::promise<void>& each : stopped_or_done) {
    const std::future<void> told = each.get_future();
    readers.push_back(std::async(std::launch::async, [&map, &each] {
      to_tell = &each;
      const absl::Cleanup tell = [] {
        if (to_tell != nullptr) std::exchange(to_tell, nullptr)->set_value();
      };
      EXPECT_EQ(map.get(1), 2U);
    }));
    ASSERT_EQ(told.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  }
  EXPECT_EQ(map.get(1), 2U);
}

}  // namespace
}  // namespace farheap::testing
