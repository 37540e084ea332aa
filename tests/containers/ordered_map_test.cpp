// An ordered map against `std::map`, and its misses.
#include "farheap/ordered_map.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <ranges>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::ordered_map {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;
using Numbers = OrderedMap<std::uint64_t, std::uint64_t>;

static_assert(std::ranges::input_range<Numbers> && std::ranges::input_range<Numbers::Range>);

template <class Entries>
auto listed(Entries&& entries, std::size_t most = SIZE_MAX) {  // NOLINT(*-missing-std-forward)
  using Entry = std::ranges::range_value_t<Entries>;
  std::vector<
      std::pair<std::remove_const_t<typename Entry::first_type>, typename Entry::second_type>>
      list;
  for (auto at = entries.begin(); list.size() < most && at != entries.end(); ++at)
    list.emplace_back(*at);
  return list;
}

// Each kind of map draws its keys and values from numbers.
struct Integers {
  static std::int64_t key(std::uint64_t number) { return static_cast<std::int64_t>(number) - 9000; }
  static std::uint32_t value(Dice& dice) { return static_cast<std::uint32_t>(dice()); }
  static constexpr std::uint64_t kKeys = 60'000;
};
struct Texts {
  static std::string key(std::uint64_t number) {
    return pattern(number, number % 50 == 1 ? kMaxKeyBytes : number % 40);
  }
  static std::string value(Dice& dice) {
    return pattern(dice(), dice.one_in(300) ? kMaxOrderedValueBytes : dice.scaled(13));
  }
  static constexpr std::uint64_t kKeys = 12'000;
};
struct LongKeys {
  static std::string key(std::uint64_t number) {
    return pattern(number, kMaxKeyBytes - (number % 300));
  }
  static char value(Dice& dice) { return static_cast<char>(dice()); }
  static constexpr std::uint64_t kKeys = 3000;
};
struct Compounds {
  static std::pair<double, std::string> key(std::uint64_t number) {
    return {static_cast<double>(number % 97) - 40.5, std::to_string(number)};
  }
  static Person value(Dice& dice) { return {pattern(dice(), dice.below(30)), dice()}; }
  static constexpr std::uint64_t kKeys = 5000;
};

template <class Kind>
class OrderedMapModelTest : public SmallHeapTest {
 protected:
  using K = decltype(Kind::key(0));
  using V = decltype(Kind::value(std::declval<Dice&>()));
  using Map = OrderedMap<K, V>;

  void compare_range(const Map& map) {
    const K a = Kind::key(dice.below(Kind::kKeys));
    const K b = Kind::key(dice.below(Kind::kKeys));
    typename Map::Range range = map.range();
    auto first = model.begin();
    auto last = model.end();
    if (const auto form = dice.below(3); form != 0) {
      range = form == 1 ? range.from(a) : range.after(a);
      first = form == 1 ? model.lower_bound(a) : model.upper_bound(a);
    }
    if (const auto form = dice.below(3); form != 0) {
      range = form == 1 ? range.before(b) : range.through(b);
      last = form == 1 ? model.lower_bound(b) : model.upper_bound(b);
    }
    if (first == model.end() || (last != model.end() && last->first < first->first)) last = first;
    const std::size_t most = dice.scaled(10);
    const std::ranges::subrange wanted(first, last);
    ASSERT_TRUE(listed(range, most) == listed(wanted, most));
    ASSERT_TRUE(listed(range.reversed(), most) == listed(wanted | std::views::reverse, most));
  }

  void change_in_group(Map& map, std::uint64_t number, bool grows) {
    std::vector<std::pair<K, std::optional<V>>> changes;
    for (std::uint64_t i = dice.below(12); i != 0; --i) {
      changes.emplace_back(
          Kind::key((number + i) % Kind::kKeys),
          dice.one_in(4) != grows ? std::optional(Kind::value(dice)) : std::nullopt);
    }
    const bool fails = dice.one_in(5);
    try {
      heap().atomically([&](Group& group) {
        for (const auto& [key, value] : changes) {
          value ? group.put(map, key, *value) : static_cast<void>(group.erase(map, key));
          ASSERT_TRUE(group.get(map, key) == value);
        }
        if (fails) throw std::domain_error("no");
      });
    } catch (const std::domain_error&) {
      return;
    }
    for (const auto& [key, value] : changes) {
      value ? static_cast<void>(model[key] = *value) : static_cast<void>(model.erase(key));
    }
  }

  void step(Map& map, std::uint64_t number, bool grows) {
    const K key = Kind::key(number);
    const auto known = model.find(key);
    const bool is_known = known != model.end();
    const V old = is_known ? known->second : V{};
    const auto is_old = [&](const std::optional<V>& found) {
      return found.has_value() == is_known && found.value_or(V{}) == old;
    };
    if (dice.one_in(100)) return compare_range(map);
    if (dice.one_in(50)) return change_in_group(map, number, grows);
    if (dice.one_in(8)) {
      ASSERT_TRUE(is_old(map.get(key)));
    } else if (dice.one_in(8) == grows) {
      ASSERT_TRUE(dice.one_in(2) ? is_old(map.take(key)) : map.erase(key) == is_known);
      model.erase(key);
    } else if (const V value = Kind::value(dice); dice.one_in(3)) {
      ASSERT_EQ(map.insert(key, value), model.emplace(key, value).second);
    } else {
      if (dice.one_in(2)) {
        map.put(key, value);
      } else {
        ASSERT_TRUE(map.update(key, [&](V& own) { return std::exchange(own, value); }) == old);
      }
      model[key] = value;
    }
  }

  Dice dice{7};
  std::map<K, V> model;
};
using Kinds = ::testing::Types<Integers, Texts, LongKeys, Compounds>;
TYPED_TEST_SUITE(OrderedMapModelTest, Kinds);

// It grows and shrinks at random, upwards and downwards.
TYPED_TEST(OrderedMapModelTest, AgreesWithStdMap) {
  using Map = typename TestFixture::Map;
  constexpr std::uint64_t kKeys = TypeParam::kKeys;
  for (std::uint64_t phase = 0; phase < 7; ++phase) {
    SCOPED_TRACE(phase);
    auto map = this->heap().template root<Map>("map");
    for (std::uint64_t i = 0; i < kKeys; ++i) {
      const std::array numbers{i, this->dice.below(kKeys), kKeys - 1 - i};
      ASSERT_NO_FATAL_FAILURE(this->step(map, numbers[phase % 3], phase % 2 == 0));
      ASSERT_EQ(map.size(), this->model.size());
    }
    ASSERT_TRUE(listed(map) == listed(this->model));
    this->close_heap();
  }
  auto map = this->heap().template root<Map>("map");
  ASSERT_TRUE(listed(map.range().reversed()) == listed(this->model | std::views::reverse));
  map.clear();
  EXPECT_TRUE(map.empty());
  EXPECT_TRUE(map.begin() == map.end());
  this->heap().flush();
  EXPECT_EQ(map.space().count(), 0) << "no node should be left";
}

using OrderedMapTest = SmallHeapTest;

TEST_F(OrderedMapTest, HasBoundsAndEnds) {
  auto map = heap().temporary<OrderedMap<int, std::string>>();
  EXPECT_EQ(map.range().front(), std::nullopt);
  EXPECT_FALSE(map.erase(1));
  for (const int key : {30, -10, 20}) map.put(key, std::to_string(key));
  EXPECT_EQ((*map.lower_bound(20)).first, 20);
  EXPECT_EQ((*map.upper_bound(20)).first, 30);
  EXPECT_TRUE(map.upper_bound(30) == map.end());
  EXPECT_THROW(*map.upper_bound(30), UsageError);
  EXPECT_EQ(map.range().through(19).back()->second, "-10");
  EXPECT_THAT(listed(map.range(-10, 30)), ElementsAre(Pair(-10, "-10"), Pair(20, "20")));
  EXPECT_THAT(listed(map.range(30, -10)), ElementsAre());
  EXPECT_THAT(map.get_many(std::array{20, 21}), ElementsAre("20", std::nullopt));
}

TEST_F(OrderedMapTest, ALoopSeesTheWritesAheadOfIt) {
  constexpr int kKeys = 3000;
  for (const int step : {1, -1}) {
    auto map = heap().temporary<OrderedMap<int, int>>();
    const auto range = step == 1 ? map.range() : map.range().reversed();
    // Each entry makes the next, with or without a group.
    map.put(0, 1);
    for (const auto& [key, sum] : range) {
      const auto put_next = [&](Group& group) { group.put(map, key + step, sum + 1); };
      if (sum < kKeys) key % 2 == 0 ? map.put(key + step, sum + 1) : heap().atomically(put_next);
    }
    ASSERT_EQ(map.size(), kKeys);
    // Each erases the next, and carries a total past it. Leaves merge on the way.
    int last = 0;
    for (const auto& [key, value] : range) {
      ASSERT_TRUE(map.erase(key) && map.erase(key + step));
      if (map.contains(key + (2 * step))) map.put(key + (2 * step), value - 1);
      last = value;
    }
    EXPECT_EQ(last, 2 - (kKeys / 2));
  }
}

TEST_F(OrderedMapTest, RefusesWhatItCannotHoldAndChangesNothing) {
  auto map = heap().root<OrderedMap<std::string, std::string>>("map");
  for (int round = 0; round < 2; ++round) {
    EXPECT_THROW(map.put(pattern(1, kMaxKeyBytes + 1), ""), InvalidArgument);
    EXPECT_THROW(map.put("a", pattern(1, kMaxOrderedValueBytes + 1)), InvalidArgument);
    EXPECT_THROW(map.update("a", [](std::string&) { throw std::domain_error("no"); }),
                 std::domain_error);
    EXPECT_THROW(heap().atomically([&](Group&) { map.put("a", "past the group"); }), UsageError);
    EXPECT_EQ(map.size(), round);
    map.put("a", "kept");
  }
  auto reals = heap().root<OrderedMap<double, int>>("reals");
  EXPECT_THROW(reals.put(NAN, 1), InvalidArgument);
  EXPECT_THROW(heap().root<Numbers>("map"), TypeMismatch);
  heap().remove_root("map");
  EXPECT_THROW(map.get("a"), UsageError);
}

TEST_F(OrderedMapTest, ALookupMissesOnceAndARangeSeldomWaits) {
  constexpr std::uint64_t kKeys = 200'000;
  auto map = heap().root<Numbers>("map");
  for (std::uint64_t key = 0; key < kKeys; ++key) map.put(key, key);
  heap().flush();
  EXPECT_LT(map.space().count(), kKeys / 115) << "keys in order should fill their leaves";
  const auto requests = [&] {
    const HeapStats stats = heap().stats();
    return stats.datagrams_sent - stats.hedged_reads;
  };
  for (std::uint64_t key = 0; key < kKeys; key += 9973) {
    map.evict(key);
    ASSERT_FALSE(map.is_local(key));
    const std::uint64_t before = heap().stats().total.misses;
    ASSERT_EQ(map.get(key), key);
    ASSERT_EQ(heap().stats().total.misses - before, 1);
  }
  for (const bool reversed : {false, true}) {
    close_heap();
    map = heap().root<Numbers>("map");
    const std::uint64_t before = requests();
    std::uint64_t count = 0;
    for (const auto& [key, value] : reversed ? map.range().reversed() : map.range()) {
      ASSERT_EQ(key, reversed ? kKeys - ++count : count++);
    }
    EXPECT_EQ(count, kKeys);
    EXPECT_LT(requests() - before, kKeys / 120 / 2) << "leaves should share requests";
  }
}

// Each writer has keys of its own. Multiples of 80 stay, so every scan must give each of them.
TEST_F(OrderedMapTest, ScansAndLookupsMissNothingWhileOthersSplitAndMerge) {
  using Rows = OrderedMap<std::uint64_t, std::array<std::uint64_t, 60>>;
  constexpr std::uint64_t kKeys = 16'000;
  auto map = heap().root<Rows>("map");
  for (std::uint64_t key = 0; key < kKeys; key += 80) map.put(key, {key});
  const auto write = [&](std::uint64_t own) {
    for (const bool puts : {true, false, true}) {
      for (std::uint64_t i = 0; i < kKeys / 8; ++i) {
        const std::uint64_t key = (i * 8) + own;
        if (own % 2 == 0) {
          ASSERT_TRUE(puts ? map.insert(key, {key}) : map.erase(key));
        } else {
          heap().atomically([&](Group& group) {
            puts ? group.put(map, key, {key}) : static_cast<void>(group.erase(map, key));
          });
        }
      }
    }
  };
  std::atomic<int> writers{2};
  on_threads(3, [&](unsigned thread) {
    if (thread < 2) {
      TaskGroup tasks;
      for (const unsigned own : {1, 2, 3}) tasks.spawn([&, own] { write((3 * thread) + own); });
      tasks.wait();
      --writers;
      return;
    }
    for (bool reversed = false; writers != 0; reversed = !reversed) {
      std::vector<std::uint64_t> keys;
      for (const auto& [key, row] : reversed ? map.range().reversed() : map.range()) {
        ASSERT_EQ(row[0], key);
        ASSERT_TRUE(keys.empty() || (reversed ? key < keys.back() : key > keys.back()));
        ASSERT_TRUE(key % 80 != 0 || map.contains(key));
        keys.push_back(key);
      }
      ASSERT_EQ(std::ranges::count_if(keys, [](auto key) { return key % 80 == 0; }), kKeys / 80);
    }
  });
  EXPECT_EQ(map.size(), (kKeys / 80) + (kKeys / 8 * 6));
  EXPECT_EQ(listed(map).size(), map.size());
}

TEST_F(OrderedMapTest, LeavesWhoseValuesShrinkAreMerged) {
  constexpr int kJobs = 400;
  for (const std::size_t input_bytes : {3000, 6000}) {
    for (const bool in_group : {false, true}) {
      auto jobs = heap().root<OrderedMap<int, std::string>>(std::to_string(input_bytes + in_group));
      const std::uint64_t before = heap().stats().pool_bytes;
      for (int id = 0; id < kJobs + 10; ++id) {
        if (id < kJobs) jobs.put(id, pattern(id, input_bytes));
        if (id < 10) continue;
        const std::string result = std::to_string(id - 10);
        if (in_group) {
          heap().atomically([&](Group& group) { group.put(jobs, id - 10, result); });
        } else {
          jobs.put(id - 10, result);
        }
      }
      heap().flush();
      // A leaf for each job would take 4 KiB.
      EXPECT_LT(heap().stats().pool_bytes, before + (kJobs * 1000)) << input_bytes << in_group;
      int id = 0;
      for (const auto& [key, result] : jobs) ASSERT_EQ(result, std::to_string(id++));
      EXPECT_EQ(id, kJobs);
    }
  }
}

TEST_F(OrderedMapTest, UpdatesThatSplitLeavesLoseNothing) {
  auto map = heap().root<OrderedMap<int, std::string>>("map");
  on_threads(4, [&](unsigned) {
    for (int i = 0; i < 4000; ++i)
      map.update(i % 20, [](std::string& text) { text += "0123456789"; });
  });
  for (int key = 0; key < 20; ++key) EXPECT_EQ(map.get(key)->size(), 8000);
}

}  // namespace
}  // namespace farheap::testing::ordered_map
