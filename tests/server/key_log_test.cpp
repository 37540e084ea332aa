// A tail's order, the copies that it holds, and what it may drop unread.
#include "server/replica/key_log.hpp"

#include <numeric>

#include "base/units.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

TEST(KeyLogTest, KeepsItsOrderAndNumbersAndGrowsByOneChunkAtATime) {
  Store store({.capacity_bytes = 64 * kMiB});
  KeyLog log(store.metadata());
  const auto key_of = [](std::uint64_t number) { return patterned(number, number * 7 % 1025); };
  std::uint64_t pushed = 0;
  std::uint64_t popped = 0;
  for (const std::uint64_t count : {1, 3, 20, 20'000, 5}) {
    for (const std::uint64_t end = pushed + count; pushed < end; ++pushed) {
      const std::uint64_t before = store.pages().taken_bytes();
      log.push({{1, pushed}, pushed, pushed % 2 == 0, key_of(pushed)});
      ASSERT_LE(store.pages().taken_bytes(), before + kPageBytes);
    }
    const std::uint64_t middle = std::midpoint(popped, pushed);
    std::uint64_t expected = middle;
    EXPECT_EQ(
        log.read_from(middle, [&](const auto& entry) { return entry.container == expected++; }),
        std::nullopt);
    EXPECT_EQ(expected, pushed);
    EXPECT_EQ(log.read_from(0, [&](const auto& entry) { return entry.container != middle; }),
              middle);
    for (const std::uint64_t end = count == 20 ? middle : pushed; popped < end; ++popped) {
      ASSERT_EQ(log.front().key, key_of(popped));
      ASSERT_EQ(log.front().version.number, popped);
      log.pop();
    }
  }
  log.free_if_empty();
  EXPECT_EQ(store.pages().taken_bytes(), 0U);
}

class CopiesInALog : public testing::Test {
 protected:
  static std::string key_of(std::uint64_t number) { return patterned(number, number % 19); }
  static std::string value_of(std::uint64_t number) { return patterned(number, number * 37 % 900); }

  void push_copy(std::uint64_t number) {
    const std::string key = key_of(number);
    const std::string value = value_of(number);
    Object* old = Object::make(stored_.lane(), 0, {0, key, value, {1, number}});
    log_.push_copy({{2, number}, 1, false, key, old}, value.size());
    old->retire(stored_.lane(), true);
    stored_.lane().quiesce();
  }

  TestTable stored_;
  KeyLog log_{stored_.store.metadata()};
};

TEST_F(CopiesInALog, OutliveTheirSlotsAndGoExactlyAtTheirWatermark) {
  std::uint64_t pushed = 0;
  for (std::uint64_t saved = 0; saved < 3000; saved += 1 + (saved * 7 % 131)) {
    while (pushed < saved + 200) push_copy(++pushed);
    ASSERT_FALSE(log_.pop_plain({2, saved}));
    std::uint64_t number = saved;
    std::uint64_t footprint = 0;
    std::string scratch;
    log_.read_from(0, [&](const KeyLog::Entry& entry) {
      EXPECT_EQ(entry.version, (protocol::Version{2, ++number}));
      EXPECT_EQ(entry.replaced->version(), (protocol::Version{1, number}));
      EXPECT_EQ(entry.replaced->key(), key_of(number));
      EXPECT_TRUE(entry.replaced->value(scratch) == value_of(number));
      footprint += entry.replaced->footprint();
      return !HasFailure();
    });
    ASSERT_EQ(number, pushed);
    ASSERT_EQ(log_.footprint_of_copies(), static_cast<std::int64_t>(footprint));
  }
  EXPECT_FALSE(log_.pop_plain({2, pushed}));
  EXPECT_TRUE(log_.empty());
  EXPECT_EQ(log_.footprint_of_copies(), 0);
}

TEST_F(CopiesInALog, HideNoTombstoneAndNoWriteThatIsOutOfOrder) {
  for (std::uint64_t number = 1; number <= 900; ++number) {
    if (number == 300) log_.push({{2, 300}, 1, true, "erased"});
    if (number == 600) log_.push({{2, 901}, 1, false, "pulled early"});
    push_copy(number);
  }
  ASSERT_TRUE(log_.pop_plain({2, 900}));
  EXPECT_EQ(log_.front().key, "erased");
  log_.pop();
  EXPECT_FALSE(log_.pop_plain({2, 900}));
  ASSERT_FALSE(log_.empty());
  EXPECT_EQ(log_.front().key, "pulled early");
}

}  // namespace
}  // namespace farheap::server
