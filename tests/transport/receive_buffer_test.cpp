#include "transport/receive_buffer.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <latch>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

namespace farheap::transport {
namespace {

TEST(ReceiveBufferTest, ThreadsThatReceiveInTurnShareOne) {
  constexpr int kThreads = 50;
  std::mutex mutex;
  std::set<const char*> seen;
  std::latch all_have_received(kThreads);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      {
        const std::lock_guard turn(mutex);
        seen.insert(ReceiveBuffer().slot(0));
      }
      all_have_received.arrive_and_wait();
    });
  }
  threads.clear();
  EXPECT_EQ(seen.size(), 1U);
}

TEST(ReceiveBufferTest, NoneIsLentTwiceAtOnce) {
  std::deque<ReceiveBuffer> held;
  std::set<const char*> seen;
  while (held.size() < 50) EXPECT_TRUE(seen.insert(held.emplace_back().slot(0)).second);
  held.clear();
  while (held.size() < 50) seen.insert(held.emplace_back().slot(0));
  EXPECT_EQ(seen.size(), 50U);
}

}  // namespace
}  // namespace farheap::transport
