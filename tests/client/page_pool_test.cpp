#include "client/page_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <set>
#include <thread>
#include <vector>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

class PagePoolTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kPageBytes = 200;

  std::vector<char*> take(std::size_t count, char filling = 'x') {
    std::vector<char*> pages;
    while (pages.size() < count) {
      std::memset(pages.emplace_back(static_cast<char*>(pool_.take())), filling, kPageBytes);
    }
    return pages;
  }
  void give_back(const std::vector<char*>& pages, char filling = 'x') {
    for (char* page : pages) {
      EXPECT_EQ(std::count(page, page + kPageBytes, filling), kPageBytes);
      pool_.give_back(page);
    }
  }
  int chunks_released_after(Duration time) {
    now_ += time;
    int count = 0;
    while (pool_.release_idle_chunk(now_)) ++count;
    return count;
  }

  PagePool pool_{kPageBytes};
  Instant now_ = Clock::now();
};

TEST_F(PagePoolTest, WhatABurstTookGoesBackOnceItHasBeenIdle) {
  const std::vector<char*> burst = take(5 * PagePool::kPagesInChunk);
  const std::vector<char*> held = take(1);
  give_back(burst);
  EXPECT_EQ(chunks_released_after(0s), 0);
  EXPECT_EQ(chunks_released_after(PagePool::kLongestIdleTime / 2), 0);
  give_back(take(PagePool::kPagesInChunk + 1));
  EXPECT_EQ(chunks_released_after(PagePool::kLongestIdleTime / 2), 3);
  EXPECT_EQ(burst.back()[0], 0);
  give_back(held);
  EXPECT_EQ(take(burst.size()), burst);
}

TEST_F(PagePoolTest, AnotherPoolsPageFreesNoneOfItsOwn) {
  const std::vector<char*> own = take(1);
  PagePool parents(kPageBytes);
  pool_.give_back(parents.take());
  EXPECT_NE(take(1), own);
}

TEST_F(PagePoolTest, ItHasAnyNumberOfPages) {
  const std::vector<char*> pages = take(20'000);
  EXPECT_EQ(std::set(pages.begin(), pages.end()).size(), pages.size());
  give_back(pages);
}

TEST_F(PagePoolTest, NoPageIsSharedOrReleasedWhileInUse) {
  const std::jthread releaser([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) chunks_released_after(1min);
  });
  std::vector<std::jthread> writers;
  for (const char filling : {'a', 'b', 'c'}) {
    writers.emplace_back([this, filling] {
      for (std::size_t round = 0; round < 2000; ++round)
        give_back(take(round % 100, filling), filling);
    });
  }
}

}  // namespace
}  // namespace farheap::client
