#include "runtime/memory/hazards.hpp"

#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace farheap::runtime {
namespace {

TEST(HazardsTest, ThreadsThatHaveEndedAreNotSearchedAndLeaveTheirNumbers) {
  const std::uint32_t before = ThreadHazards::count();
  std::vector<ThreadHazards*> records(2000);
  std::set<std::uint32_t> numbers;
  for (ThreadHazards*& record : records) {
    record = &ThreadHazards::acquire();
    EXPECT_TRUE(numbers.insert(record->thread_number()).second);
  }
  auto* const entry = reinterpret_cast<Entry*>(&numbers);
  const auto is_found = [&] {
    return ThreadHazards::any(
        [&](const ThreadHazards&, std::uint32_t, Entry* held) { return held == entry; });
  };
  HazardSlot& slot = records.back()->slots[1];
  slot = entry;
  EXPECT_TRUE(is_found());
  slot = nullptr;

  for (ThreadHazards* record : records) record->release();
  EXPECT_EQ(ThreadHazards::count(), before);
  slot = entry;
  EXPECT_FALSE(is_found());
  slot = nullptr;
  ThreadHazards& next = ThreadHazards::acquire();
  EXPECT_EQ(next.thread_number(), *numbers.begin());
  next.release();
}

}  // namespace
}  // namespace farheap::runtime
