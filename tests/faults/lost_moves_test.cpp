// No call moves sound data into a lost shard, or leaves behind what would hide it there.
#include <vector>

#include "farheap/dataframe.hpp"
#include "farheap/migrate.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults::lost_moves {
namespace {

using Ints = Vector<std::int32_t>;
using Longs = Vector<std::int64_t>;

class LostMoves : public LostShardsTest {
 protected:
  /// The names whose roots pass `is_whole` without meeting a loss.
  static std::vector<std::string> whole_roots(FunctionRef<bool(const std::string&)> is_whole) {
    std::vector<std::string> names;
    for (int i = 0; i < 2 * kContainers; ++i) {
      const std::string name = std::to_string(i);
      meets_loss([&] {
        if (is_whole(name)) names.push_back(name);
      });
    }
    return names;
  }
  /// Each root that is whole after the loss must still be so after `change` and a crash.
  void expect_whole_after(FunctionRef<void(const std::string&)> fill,
                          FunctionRef<bool(const std::string&)> is_whole,
                          FunctionRef<void(const std::string&)> change) {
    for (int i = 0; i < 2 * kContainers; ++i) fill(std::to_string(i));
    own_heap().flush();
    lose_shards();
    reopen();
    const std::vector<std::string> before = whole_roots(is_whole);
    int refused = 0;
    for (const std::string& name : before) refused += meets_loss([&] { change(name); }) ? 1 : 0;
    reopen();
    EXPECT_EQ(whole_roots(is_whole), before);
    EXPECT_GT(refused, 0);
  }
};

TEST_F(LostMoves, AMigrationKeepsTheOldRoot) {
  const auto is_whole = [&](const std::string& name) {
    try {
      return own_heap().root<Longs>(name).at(1) == 2;
    } catch (const TypeMismatch&) {
      return own_heap().root<Ints>(name).at(1) == 2;
    }
  };
  const auto migrate = [&](const std::string& name) {
    migrate_root<Ints, Longs>(own_heap(), name, 1, [](Ints& old, Longs& fresh) {
      for (const std::int32_t number : old.scan()) fresh.push_back(number);
    });
  };
  const auto fill = [&](const std::string& name) { own_heap().root<Ints>(name).append({1, 2}); };
  expect_whole_after(fill, is_whole, migrate);
}

TEST_F(LostMoves, AnAppendKeepsTheFramesRows) {
  const Schema schema{{"n", ColumnType::kInt64}};
  const auto append = [&](const std::string& name, std::int64_t rows) {
    Batch batch(schema);
    for (std::int64_t n = 0; n < rows; ++n) batch.push_back({n * n * n * 7919});
    own_heap().root<DataFrame>(name, schema).append(batch);
  };
  const auto is_whole = [&](const std::string& name) {
    return own_heap().root<DataFrame>(name).head(2)["n"].ints.at(1) == 7919;
  };
  expect_whole_after([&](const std::string& name) { append(name, 10); }, is_whole,
                     [&](const std::string& name) {
                       append(name, 6000);
                       meets_loss([&] { own_heap().flush(); });
                     });
}

TEST_F(LostMoves, ADropKeepsTheRestOfTheGroupThatItCuts) {
  Batch rows({{"n", ColumnType::kInt64}});
  for (std::int64_t n = 0; n < 6000; ++n) rows.push_back({n * n * n * 7919});
  const auto frame = [&](const std::string& name) { return own_heap().root<DataFrame>(name); };
  const auto is_whole = [&](const std::string& name) {
    return frame(name).gather(std::vector<std::uint64_t>{1})["n"].ints.at(0) == 7919;
  };
  expect_whole_after([&](const std::string& name) { frame(name).append(rows); }, is_whole,
                     [&](const std::string& name) {
                       frame(name).drop_rows_before(1);
                       EXPECT_NO_THROW(own_heap().flush());
                     });
}

TEST_F(LostMoves, AnAppendKeepsAListsEnd) {
  const auto lists = [&](const std::string& name) {
    return own_heap().root<ListMap<int, int>>(name);
  };
  expect_whole_after([&](const std::string& name) { lists(name).push_back(0, 7); },
                     [&](const std::string& name) { return lists(name).get(0).at(0) == 7; },
                     [&](const std::string& name) {
                       lists(name).append(0, std::vector(200, 8));
                       EXPECT_NO_THROW(own_heap().flush());
                     });
}

// The lists are new in this opening, which so knows a new chunk to be absent without asking.
TEST_F(LostMoves, AGroupsAppendKeepsAListsEnd) {
  auto lists = own_heap().root<ListMap<int, std::string>>("lists");
  for (int key = 0; key < kContainers; ++key) lists.push_back(key, "first");
  own_heap().flush();
  for (int key = 0; key < kContainers; ++key) lists.evict(key);
  lose_shards();
  int refused = 0;
  for (int key = 0; key < kContainers; ++key) {
    if (meets_loss([&] { lists.get(key); })) continue;
    const bool is_refused = meets_loss([&] {
      own_heap().atomically(
          [&](Group& group) { group.push_back(lists, key, std::string(600, 'x')); });
    });
    refused += is_refused ? 1 : 0;
    lists.evict(key);
    ASSERT_EQ(lists.get(key).size(), is_refused ? 1 : 2);
  }
  EXPECT_GT(refused, 0);
}

TEST_F(LostMoves, ARefusedSortLeavesTheVectorFitToOpen) {
  expect_whole_after(
      [&](const std::string& name) { own_heap().root<Longs>(name).append({2, 1}); },
      [&](const std::string& name) { return own_heap().root<Longs>(name).at(1) > 0; },
      [&](const std::string& name) { own_heap().root<Longs>(name).sort(); });
}

TEST_F(LostMoves, ASortThatHasReturnedLeavesNoBlockThatPassesForAnArmedCopy) {
  Longs vector = own_heap().root<Longs>("0");
  vector.append({2, 1});
  vector.sort();
  reopen();
  const ObjectSpace space = space_of<Longs>("0");
  for (const char area : {'\0', '\1'}) EXPECT_FALSE(space.read(area + number_key(0)));
}

}  // namespace
}  // namespace farheap::faults::lost_moves
