// What release 0.3.0 stored opens whole. tests/upgrade/fixtures/make wrote the file.
#include <set>

#include "cli/shell.hpp"
#include "runtime/interface/open_heap.hpp"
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

// Keeps what lookups have found, and returns every value that there was.
std::multiset<std::uint32_t> resolve_doubled_keys(Heap& heap) {
  using Map = fixture::NullKeys;
  std::multiset<std::uint32_t> values;
  migrate_root<Map, Map>(heap, "nulls", 1, [&](const Map& old, Map& fresh) {
    for (const auto& [key, value] : old) {
      values.insert(value);
      if (const auto found = old.get(key)) fresh.put(key, *found);
    }
  });
  return values;
}

TEST_F(OldData, AMapWithAKeyThatWasStoredTwiceOpensThroughAMigration) {
  for (int opening = 0; opening < 2; ++opening) {
    EXPECT_THROW(open_small_heap("old").root<fixture::NullKeys>("nulls"), TypeMismatch);
  }
  Heap old = open_small_heap("old");
  std::multiset<std::uint32_t> expected{fixture::kTwice + 1000};
  for (std::uint32_t number = 0; number < fixture::kEntries; ++number) expected.insert(number);
  EXPECT_EQ(resolve_doubled_keys(old), expected);

  auto map = old.root<fixture::NullKeys>("nulls");
  for (std::uint32_t number = 0; number < fixture::kEntries; ++number) {
    ASSERT_EQ(map.get({number, {}}).value_or(999) % 1000, number);
  }
  map.erase({fixture::kTwice, {}});
  EXPECT_EQ(map.size(), fixture::kEntries - 1);
}

TEST_F(OldData, SuchAKeyThatAnEarlierReleaseErasedDoesNotComeBack) {
  {
    Heap old = open_small_heap("old");
    const ObjectSpace space = old.root_space("nulls", fixture::NullKeys::type_tag());
    fixture::NullKeys(space).erase({fixture::kTwice, {}});
    const ObjectId root{0, unwrap(space).id()};
    unwrap(space).heap().space(0, "").unowned_handle().put(
        std::string("respelt").append(root.key()), "");
  }
  Heap old = open_small_heap("old");
  EXPECT_THROW(old.root<fixture::NullKeys>("nulls"), TypeMismatch);
  resolve_doubled_keys(old);
  EXPECT_EQ(old.root<fixture::NullKeys>("nulls").size(), fixture::kEntries - 1);
}

TEST_F(OldData, KeysAreReadOnlyAtTheFirstOpening) {
  {
    Heap old = open_small_heap("old");
    resolve_doubled_keys(old);
  }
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
