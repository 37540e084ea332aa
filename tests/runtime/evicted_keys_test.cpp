#include "runtime/memory/evicted_keys.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/units.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {
namespace {

class EvictedKeysTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kFilterBits = 8 * kMiB / 128 * 8;
  static constexpr std::uint64_t kNeverAdded = std::uint64_t{1} << 40;

  static std::uint64_t hash(std::uint64_t key) {
    return protocol::key_hash(1, {reinterpret_cast<const char*>(&key), sizeof key});
  }
  /// How many of 1,000 keys that never left are ruled out.
  int answers(EvictedKeys::Record& record) {
    int count = 0;
    for (std::uint64_t i = 0; i < 1000; ++i)
      count += keys_.rules_out(record, hash(kNeverAdded + i));
    return count;
  }
  void ask_and_add(EvictedKeys::Record& record, std::uint64_t key) {
    keys_.rules_out(record, hash(key));
    keys_.note_leaving(record, hash(key));
  }
  void start_and_ask(EvictedKeys::Record& record) {
    keys_.start(record);
    ASSERT_EQ(answers(record), 1000);
  }

  Arena arena_{8 * kMiB};
  EvictedKeys keys_{arena_};
  EvictedKeys::Record record_{};
};

TEST_F(EvictedKeysTest, KnowsNothingOfAContainerThatItDidNotSeeEmpty) {
  EXPECT_EQ(answers(record_), 0);
}

TEST_F(EvictedKeysTest, SpendsNothingOnAContainerThatDoesNotAsk) {
  keys_.start(record_);
  keys_.note_leaving(record_, hash(0));
  EXPECT_EQ(arena_.committed_bytes(), 0U);
  EXPECT_FALSE(keys_.rules_out(record_, hash(0)));
  EXPECT_EQ(answers(record_), 0);
}

TEST_F(EvictedKeysTest, RulesOutMostNewKeysAndNoneThatLeft) {
  start_and_ask(record_);
  for (std::uint64_t i = 0; i < kFilterBits / 16; ++i) ask_and_add(record_, i);
  for (std::uint64_t i = 0; i < kFilterBits / 16; ++i)
    ASSERT_FALSE(keys_.rules_out(record_, hash(i)));
  EXPECT_GT(answers(record_), 950);
  EXPECT_EQ(arena_.committed_bytes(), kFilterBits / 8);
  keys_.stop(record_);
  EXPECT_EQ(arena_.committed_bytes(), 0U);
}

TEST_F(EvictedKeysTest, AContainerThatStopsAskingForAbsentKeysGivesTheFilterBack) {
  start_and_ask(record_);
  for (std::uint64_t i = 0; i < 10'000; ++i) ask_and_add(record_, i);
  EXPECT_NE(arena_.committed_bytes(), 0U);
  for (std::uint64_t i = 0; i < 50'000; ++i) ask_and_add(record_, i % 10'000);
  EXPECT_EQ(arena_.committed_bytes(), 0U);
  EXPECT_EQ(answers(record_), 0);
}

TEST_F(EvictedKeysTest, AFullFilterIsGivenUpAndTheNextServesOnlyNewContainers) {
  EvictedKeys::Record small{};
  start_and_ask(small);
  keys_.note_leaving(small, hash(0));
  start_and_ask(record_);
  for (std::uint64_t i = 1; i < 2 * kFilterBits; ++i) ask_and_add(record_, i);
  EXPECT_EQ(arena_.committed_bytes(), 0U);

  EvictedKeys::Record later{};
  start_and_ask(later);
  keys_.note_leaving(later, hash(1));
  EXPECT_GT(answers(later), 990);
  EXPECT_FALSE(keys_.rules_out(later, hash(1)));
  EXPECT_EQ(answers(record_) + answers(small), 0);
  keys_.stop(small);
  EXPECT_GT(answers(later), 990);
}

TEST_F(EvictedKeysTest, NoKeyIsForgottenWhileAnotherContainerKeepsFillingTheFilter) {
  std::atomic<bool> done{false};
  const std::jthread filler([&] {
    EvictedKeys::Record other{};
    for (int round = 0; round < 5; ++round) {
      start_and_ask(other);
      for (std::uint64_t i = 0; i < 2 * kFilterBits; ++i) ask_and_add(other, i);
    }
    done = true;
  });
  for (std::uint64_t key = 0; !done; ++key) {
    start_and_ask(record_);
    keys_.note_leaving(record_, hash(key));
    for (int look = 0; look < 5000; ++look) ASSERT_FALSE(keys_.rules_out(record_, hash(key)));
  }
}

}  // namespace
}  // namespace farheap::runtime
