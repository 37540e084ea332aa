// The checker passes right values, and fails each kind of wrong one.
#include "job/checker.hpp"

#include <gtest/gtest.h>
#include <string>
#include <vector>

namespace farheap::bench {
namespace {

class CheckerTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kRank = 7;

  std::string loaded(std::uint64_t rank = kRank) const {
    std::string buffer;
    return std::string(checker_.first_value(Checker::key_of(rank), buffer));
  }
  bool passes(const std::string& value, std::uint64_t rank = kRank) {
    const std::uint64_t before = checker_.wrong();
    checker_.read(rank, Checker::key_of(rank), value);
    return checker_.wrong() == before;
  }
  std::string modified(std::string value, std::uint64_t rank = kRank) {
    checker_.modify(rank, Checker::key_of(rank), value);
    return value;
  }

  std::vector<Checker::Version> versions_ = std::vector<Checker::Version>(150'000);
  Checker checker_{versions_};
};

TEST_F(CheckerTest, KeepsEveryKeysVersionApart) {
  for (std::uint64_t rank = 0; rank < checker_.keys(); ++rank) {
    ASSERT_TRUE(passes(modified(loaded(rank), rank), rank));
  }
  EXPECT_EQ(checker_.wrong(), 0);
}

TEST_F(CheckerTest, FollowsAKeyPastTheWrapOfItsVersion) {
  std::string value = loaded();
  for (int write = 0; write < 70'000; ++write) value = modified(value);
  EXPECT_TRUE(passes(value));
  EXPECT_EQ(checker_.wrong(), 0);
}

TEST_F(CheckerTest, SettlesOnlyBetweenTheFlushedVersionAndTheLast) {
  std::vector<std::string> values = {loaded()};
  while (values.size() < 5) values.push_back(modified(values.back()));
  for (std::uint64_t version = 1; version <= 3; ++version) {
    EXPECT_EQ(checker_.settle(kRank, values[version], 1, 2), version - 1);
    EXPECT_TRUE(passes(values[version]));
  }
  EXPECT_EQ(checker_.wrong(), 0);
  checker_.settle(kRank, values[0], 1, 2);
  checker_.settle(kRank, values[4], 1, 2);
  EXPECT_EQ(checker_.wrong(), 2);
}

TEST_F(CheckerTest, FailsAStaleValue) {
  const std::string first = loaded();
  const std::string second = modified(first);
  const std::string third = modified(second);
  EXPECT_FALSE(passes(first));
  EXPECT_FALSE(passes(second));
  EXPECT_TRUE(passes(third));
}

TEST_F(CheckerTest, FailsAWriteToAStaleValueAndWhatItLeaves) {
  const std::string first = loaded();
  modified(first);
  const std::string damaged = modified(first);
  EXPECT_EQ(checker_.wrong(), 1);
  EXPECT_FALSE(passes(damaged));
}

TEST_F(CheckerTest, FailsAValueTornAnywhere) {
  const std::string before = loaded();
  const std::string after = modified(before);
  for (std::size_t cut = 8; cut + 8 <= after.size(); ++cut) {
    EXPECT_FALSE(passes(after.substr(0, cut) + before.substr(cut)));
    EXPECT_FALSE(passes(before.substr(0, cut) + after.substr(cut)));
  }
}

TEST_F(CheckerTest, FailsAMissingValue) {
  checker_.missing(kRank);
  EXPECT_EQ(checker_.wrong(), 1);
  EXPECT_FALSE(passes(""));
}

TEST_F(CheckerTest, FailsAValueOfTheWrongLength) {
  const std::string value = loaded();
  EXPECT_FALSE(passes(value.substr(0, value.size() / 32 * 32)));
  EXPECT_FALSE(passes(value + '\0'));
}

TEST_F(CheckerTest, FailsAnotherKeysValueOfTheSameSize) {
  std::uint64_t other = kRank + 1;
  while (loaded(other).size() != loaded().size()) ++other;
  EXPECT_FALSE(passes(loaded(other)));
}

TEST(ContentTest, CoversEveryByteOfEverySize) {
  for (std::size_t size = 1; size <= 130; ++size) {
    std::vector<char> value(size);
    fill_content(value, 1);
    ASSERT_TRUE(advance_content(value, 1, 2));
    ASSERT_TRUE(content_matches({value.data(), size}, 2));
    for (std::size_t at = 0; at < size; ++at) {
      std::vector<char> damaged = value;
      damaged[at] ^= 0x10;
      ASSERT_FALSE(content_matches({damaged.data(), size}, 2)) << at << " of " << size;
      ASSERT_FALSE(advance_content(damaged, 2, 3)) << at << " of " << size;
    }
  }
}

}  // namespace
}  // namespace farheap::bench
