// A program that orders or encodes keys in a new way is refused, and does not miss them.
#include <gtest/gtest.h>

#include <set>
#include <utility>

#include "containers/common/bytes_of.hpp"
#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::changed_keys {

constexpr int kKeys = 20'000;

// What a new build would change.
enum class Change : std::uint8_t { kNone, kEveryKey, kOneKey };
Change change = Change::kNone;
constexpr int kOddKey = kKeys / 2;
int keys_looked_at = 0;

int as_seen(int number) {
  ++keys_looked_at;
  if (change == Change::kEveryKey) return -number;
  return change == Change::kOneKey && number == kOddKey ? 2 * kKeys : number;
}

struct Ranked {
  int number;
  bool operator<(Ranked other) const { return as_seen(number) < as_seen(other.number); }
};
struct OldRanked {
  int number;
  bool operator<(OldRanked other) const { return number < other.number; }
};
struct StableRanked : Ranked {};
struct Coded {
  int number;
};
struct ByTens {
  bool operator()(int a, int b) const { return a / 10 < b / 10; }
};

}  // namespace farheap::testing::changed_keys

template <>
struct farheap::Codec<farheap::testing::changed_keys::StableRanked> {
  static constexpr bool kIsStableKey = true;
};

// It reads all that it ever wrote.
template <>
struct farheap::Codec<farheap::testing::changed_keys::Coded> {
  using Coded = testing::changed_keys::Coded;

  static void encode(const Coded& key, std::string& out) {
    out += std::to_string(key.number);
    if (testing::changed_keys::as_seen(key.number) != key.number) out += " v2";
  }
  static Coded decode(std::string_view bytes) { return {std::stoi(std::string(bytes))}; }
};

namespace farheap::testing::changed_keys {
namespace {

using detail::program_decides_bytes;
using detail::program_decides_order;

static_assert(!program_decides_order<std::tuple<std::string, double, Ptr<Ranked>, Change>>() &&
              !program_decides_order<std::chrono::sys_seconds>());
static_assert(program_decides_order<std::pair<int, std::vector<Ranked>>>());
static_assert(!program_decides_bytes<std::tuple<Ranked, std::string, std::set<int>>>());
static_assert(program_decides_bytes<std::set<Ranked>>() &&
              program_decides_bytes<std::set<int, ByTens>>() &&
              program_decides_bytes<std::vector<Coded>>());

class ChangedKeysTest : public SmallHeapTest {
 protected:
  template <class Map, class... Arguments>
  void fill(Arguments... arguments) {
    change = Change::kNone;
    auto map = heap().root<Map>("map", arguments...);
    for (int i = 0; i < kKeys; ++i) map.put({i}, i);
    id_ = unwrap(heap().root_space("map", Map::type_tag())).id();
  }
  void restart(Change new_change) {
    close_heap();
    change = new_change;
    keys_looked_at = 0;
  }
  void restart_as_another_build(Change new_change) {
    settings().put(stamp_key(), "the earlier build");
    restart(new_change);
  }
  ObjectSpace settings() { return unwrap(heap().objects()).heap().space(0, "").unowned_handle(); }
  std::string stamp_key() const { return std::string("keys").append(containers::bytes_of(id_)); }

 private:
  std::uint64_t id_ = 0;
};

using Ordered = OrderedMap<Ranked, int>;
using Hashed = HashMap<Coded, int>;

TEST_F(ChangedKeysTest, AnOrderedMapIsRefusedIfOneKeyHasChangedPlaces) {
  fill<Ordered>();
  restart_as_another_build(Change::kOneKey);
  EXPECT_THROW(heap().root<Ordered>("map"), TypeMismatch);
  EXPECT_THROW(heap().root<Ordered>("map"), TypeMismatch);

  using Old = OrderedMap<OldRanked, int>;
  migrate_root<Old, Ordered>(heap(), "map", 1, [](Old& old, Ordered& fresh) {
    for (const auto& [key, value] : old) fresh.put({key.number}, value);
  });
  EXPECT_EQ(heap().root<Ordered>("map").range().back().value().second, kOddKey);
}

TEST_F(ChangedKeysTest, TheSameBuildIsRefusedIfItsOrderIsReversed) {
  fill<Ordered>();
  restart(Change::kEveryKey);
  EXPECT_THROW(heap().root<Ordered>("map"), TypeMismatch);
}

TEST_F(ChangedKeysTest, TheSameBuildIsRefusedIfASettingMovesOneKey) {
  fill<Ordered>();
  restart(Change::kOneKey);
  EXPECT_THROW(heap().root<Ordered>("map"), TypeMismatch);
}

// For these two, see docs/limits.md.
TEST_F(ChangedKeysTest, LimitAnOrderThatChangesWhileOpenMissesAKey) {
  fill<Ordered>();
  const auto map = heap().root<Ordered>("map");
  change = Change::kOneKey;
  EXPECT_FALSE(map.contains({kOddKey}));
}

TEST_F(ChangedKeysTest, LimitAnOrderThatWasCalledStableMissesAKey) {
  fill<OrderedMap<StableRanked, int>>();
  restart(Change::kOneKey);
  const auto map = heap().root<OrderedMap<StableRanked, int>>("map");
  EXPECT_FALSE(map.contains({{kOddKey}}));
}

TEST_F(ChangedKeysTest, TheSameBuildIsRefusedIfASettingChangesAKeysBytes) {
  fill<Hashed>();
  restart(Change::kNone);
  heap().root<Hashed>("map");
  restart(Change::kOneKey);
  EXPECT_THROW(heap().root<Hashed>("map"), TypeMismatch);
}

TEST_F(ChangedKeysTest, EachOpeningEncodesEveryKeyOnlyOnce) {
  fill<Hashed>();
  restart(Change::kNone);
  heap().root<Hashed>("map");
  EXPECT_GE(std::exchange(keys_looked_at, 0), kKeys);
  EXPECT_EQ(heap().root<Hashed>("map").get({kOddKey}), kOddKey);
  EXPECT_LT(keys_looked_at, kKeys / 5);

  ASSERT_TRUE(settings().read(stamp_key()));
  heap().remove_root("map");
  EXPECT_FALSE(settings().read(stamp_key()));
}

TEST_F(ChangedKeysTest, AKeyThatIsVouchedForIsNotRead) {
  heap().root<OrderedMap<StableRanked, int>>("map").put({{1}}, 1);
  heap().root<OrderedMap<StableRanked, int>>("map").put({{2}}, 2);
  restart(Change::kNone);
  heap().root<OrderedMap<StableRanked, int>>("map");
  EXPECT_EQ(keys_looked_at, 0);
}

TEST_F(ChangedKeysTest, AHashMapIsRefusedIfOneKeyHasOtherBytes) {
  fill<Hashed>();
  restart_as_another_build(Change::kOneKey);
  EXPECT_THROW(heap().root<Hashed>("map"), TypeMismatch);

  migrate_root<Hashed, Hashed>(heap(), "map", 1, [](Hashed& old, Hashed& fresh) {
    for (const auto& [key, value] : old) fresh.put(key, value);
  });
  EXPECT_EQ(heap().root<Hashed>("map").get({kOddKey}), kOddKey);
}

TEST_F(ChangedKeysTest, SoIsACache) {
  using Cached = Cache<Coded, int>;
  constexpr std::uint64_t kCapacityBytes = 64 << 20;
  fill<Cached>(kCapacityBytes);
  restart_as_another_build(Change::kNone);
  EXPECT_EQ(heap().root<Cached>("map", kCapacityBytes).get({kOddKey}), kOddKey);
  restart_as_another_build(Change::kOneKey);
  EXPECT_THROW(heap().root<Cached>("map", kCapacityBytes), TypeMismatch);
  heap().remove_root("map");
  EXPECT_EQ(heap().root<Cached>("map", kCapacityBytes).size(), 0);
}

TEST_F(ChangedKeysTest, ANewBuildChecksUnderAWriteGuardOnAnotherRoot) {
  fill<Hashed>();
  const auto open_under_guard = [&] {
    auto counts = heap().root<HashMap<int, int>>("counts");
    counts.put(1, 1);
    const auto guard = counts.find_for_write(1);
    return heap().root<Hashed>("map");
  };
  restart_as_another_build(Change::kNone);
  EXPECT_EQ(open_under_guard().get({kOddKey}), kOddKey);
  restart_as_another_build(Change::kOneKey);
  EXPECT_THROW(open_under_guard(), TypeMismatch);
}

TEST(ChangedSetTest, AStoredSetLosesNoKeyToACoarserComparison) {
  std::string bytes;
  Stored<std::set<int>>::bytes({1, 2, 30}, bytes);
  EXPECT_THROW((Stored<std::set<int, ByTens>>::load(bytes)), TypeMismatch);
}

}  // namespace
}  // namespace farheap::testing::changed_keys
