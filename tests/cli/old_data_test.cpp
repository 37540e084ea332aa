// What release 0.3.0 stored opens whole. tests/upgrade/fixtures/make wrote the file.
#include <gtest/gtest-spi.h>

#include <set>

#include "cli/shell.hpp"
#include "upgrade/fixtures/types.hpp"

namespace farheap::testing {
namespace {

class OldData : public ShellTest {
 protected:
  void SetUp() override {
    ShellTest::SetUp();
    const Outcome imported = farheap(
        {"heap", "import", FARHEAP_SOURCE_DIR "/tests/upgrade/fixtures/written-by-0.3.farheap"});
    ASSERT_EQ(imported.status, 0) << imported.output;
  }
};

TEST_F(OldData, ACacheThatAnImportMiscountedIsCountedAgain) {
  for (int opening = 0; opening < 2; ++opening) {
    Heap old = open_small_heap("old");
    auto cache = old.root<fixture::Numbers>("cache", fixture::kCacheBytes);
    EXPECT_EQ(cache.size(), fixture::kEntries);
    if (opening == 1) cache.clear();
    for (std::uint32_t number = 0; number < fixture::kEntries; ++number) {
      ASSERT_EQ(cache.get(number), opening == 0 ? std::optional(number) : std::nullopt);
    }
  }
}

TEST_F(OldData, KeysWithAnEmptyPartAreFound) {
  for (int opening = 0; opening < 2; ++opening) {
    Heap old = open_small_heap("old");
    const auto map = old.root<fixture::NullKeys>("nulls");
    std::multiset<std::uint32_t> expected{fixture::kTwice + 1000};
    for (std::uint32_t number = 0; number < fixture::kEntries; ++number) {
      ASSERT_EQ(map.get({number, {}}).value_or(999) % 1000, number);
      expected.insert(number);
    }
    std::multiset<std::uint32_t> values;
    for (const auto& [key, value] : map) values.insert(value);
    EXPECT_EQ(values, expected);
  }
}

TEST_F(OldData, KnownBugAKeyThatWasStoredTwiceOutlastsItsErasure) {
  Heap old = open_small_heap("old");
  auto map = old.root<fixture::NullKeys>("nulls");
  map.erase({fixture::kTwice, {}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(map.size(), fixture::kEntries - 1), "size");
}

TEST_F(OldData, KeysAreReadOnlyAtTheFirstOpening) {
  open_small_heap("old").root<fixture::NullKeys>("nulls");
  Heap old = open_small_heap("old");
  const ObjectSpace space = old.root_space("nulls", fixture::NullKeys::type_tag());
  space.put("no key of this type", "");
  EXPECT_NO_THROW(fixture::NullKeys{space});
}

#ifndef __clang__
TEST_F(OldData, KeysWithUnnamedBitsAreFound) {
  Heap old = open_small_heap("old");
  const auto map = old.root<HashMap<fixture::BitsKey, std::uint32_t>>("bits");
  fixture::BitsKey key{};
  for (; key.id < fixture::kEntries; ++key.id) ASSERT_EQ(map.get(key), std::uint32_t{key.id});
  EXPECT_EQ(map.size(), fixture::kEntries);
}
#endif

}  // namespace
}  // namespace farheap::testing
