#include "runtime/memory/log.hpp"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

TEST(LogTest, GivesUpEmptiedBlocksEarlyButNoneWithAnObjectLeft) {
  Arena arena(256 * kMiB);
  Log log(arena, 1, [] {});
  std::vector<Entry*> entries(2000);
  for (Entry*& entry : entries) {
    entry = log.try_allocate(Queue::kOnce, Urgency::kNormal, 0, 1, "key", 30'000);
    ASSERT_NE(entry, nullptr);
  }
  log.seal_all();
  EXPECT_FALSE(log.queues().pop_emptied());

  const auto segment_of = [&](const char* at) {
    return static_cast<std::size_t>(at - arena.whole().begin) / arena.segment_bytes();
  };
  std::set<std::size_t> all;
  std::set<std::size_t> in_use;
  for (std::size_t i = 0; const Entry* entry : entries) {
    all.insert(segment_of(entry->start()));
    if (i++ % 50 == 0) {
      in_use.insert(segment_of(entry->start()));
    } else {
      log.note_waste(*entry, entry->bytes());
    }
  }
  while (const auto emptied = log.queues().pop_emptied()) {
    ASSERT_EQ(all.erase(segment_of(emptied->block.begin)), 1);
  }
  EXPECT_EQ(all, in_use);
  while (const auto victim = log.queues().pop_victim({Clock::now()})) {
    ASSERT_EQ(all.erase(segment_of(victim->block.begin)), 1);
  }
  EXPECT_TRUE(all.empty());
}

}  // namespace
}  // namespace farheap::runtime
