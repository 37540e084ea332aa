// What is in the sound shards of a heap is still read and saved once others are lost.
#include <vector>

#include "faults/lost_shards_test.hpp"

namespace farheap::faults {
namespace {

using Longs = Vector<std::int64_t>;
using IntList = List<int>;
using IntTree = OrderedMap<int, int>;
using IntMap = HashMap<int, int>;

class LostContainers : public LostShardsTest {
 protected:
  template <class Container>
  void make_each(FunctionRef<void(Container&)> fill) {
    for (int i = 0; i < kContainers; ++i) {
      auto container = own_heap().root<Container>(std::to_string(i));
      fill(container);
    }
  }
  /// Visits those whose root's record is sound. They are not opened.
  template <class Container>
  void for_each_named(FunctionRef<void(const ObjectSpace&)> visit) {
    for (int i = 0; i < kContainers; ++i) {
      ObjectSpace space;
      if (!meets_loss([&] { space = space_of<Container>(std::to_string(i)); })) visit(space);
    }
  }
};

TEST_F(LostContainers, AListWithALostPartCanBeErasedAndBegunAgain) {
  auto lists = own_heap().root<ListMap<int, int>>("lists");
  const std::vector<int> elements(200, 7);
  for (int key = 0; key < kContainers; ++key) {
    lists.append(key, elements);
    lists.evict(key);
  }
  own_heap().flush();
  lose_shards();
  int begun_again = 0;
  for (int key = 0; key < kContainers; ++key) {
    if (!meets_loss([&] { EXPECT_EQ(lists.get(key), elements); })) continue;
    if (meets_loss([&] { EXPECT_TRUE(lists.erase(key)); })) continue;
    lists.push_back(key, 1);
    EXPECT_EQ(lists.get(key), std::vector{1});
    ++begun_again;
  }
  EXPECT_GT(begun_again, 0);
  EXPECT_NO_THROW(own_heap().flush());
  EXPECT_THROW(lists.size(), DataLost);
}

TEST_F(LostContainers, AFlushSavesTheRestAndThrowsOnceIfTheChunkOfStagedElementsIsLost) {
  make_each<Longs>([](Longs& vector) { vector.push_back(1); });
  own_heap().flush();
  std::vector<ObjectSpace> spaces;
  for_each_named<Longs>([&](const ObjectSpace& space) {
    Longs vector(space);
    vector.push_back(2);
    vector.push_back(3);
    space.evict(number_key(0));
    spaces.push_back(space);
  });
  lose_shards();
  EXPECT_THROW(own_heap().flush(), DataLost);
  own_heap().flush();
  for (const ObjectSpace& space : spaces) EXPECT_EQ(Longs(space).back().load(), 3);
  for (const ObjectSpace& space : spaces) {
    if (!is_lost(space, number_key(0))) continue;
    Longs vector(space);
    vector.back() = 4;
    EXPECT_THROW(own_heap().flush(), DataLost) << "each later change is reported too";
  }

  reopen();
  int whole = 0;
  for_each_named<Longs>([&](const ObjectSpace& space) {
    if (is_lost(space, number_key(0))) return;
    const Longs vector(space);
    EXPECT_THAT(std::vector(vector.begin(), vector.end()), ::testing::ElementsAre(1, 2, 3));
    ++whole;
  });
  EXPECT_GT(whole, 0);
}

TEST_F(LostContainers, AnAttachmentThatMeetsALossKeepsNothingElseFromBeingSaved) {
  struct Failing : SpaceAttachment {
    void before_flush() override { throw DataLost("gone"); }
  };
  own_heap().root_space("custom", "custom").attachment([] { return std::make_shared<Failing>(); });
  own_heap().root<IntMap>("map").put(1, 2);
  EXPECT_THROW(own_heap().flush(), DataLost);
  reopen();
  EXPECT_EQ(own_heap().root<IntMap>("map").get(1), 2);
}

TEST_F(LostContainers, AVectorOpensAndIsNeverSortedIntoALostShard) {
  make_each<Longs>([](Longs& vector) { vector.append(std::vector<std::int64_t>{3, 1, 2}); });
  own_heap().flush();
  lose_shards();
  reopen();
  int refused = 0;
  for_each_named<Longs>([&](const ObjectSpace& space) {
    const bool copy_is_lost = is_lost(space, std::string(9, '\0'));
    Longs vector(space);
    if (is_lost(space, number_key(0))) return;
    const bool threw = meets_loss([&] { vector.sort(); });
    EXPECT_EQ(threw, copy_is_lost);
    const auto expected = threw ? std::vector<std::int64_t>{3, 1, 2} : std::vector{1L, 2L, 3L};
    EXPECT_EQ(std::vector(vector.cbegin(), vector.cend()), expected);
    refused += threw ? 1 : 0;
  });
  EXPECT_GT(refused, 0);
  own_heap().flush();
}

TEST_F(LostContainers, AListOpensAndGrowsInSoundShards) {
  constexpr std::uint64_t kFirstNode = std::uint64_t{1} << 61;
  make_each<IntList>([](IntList& list) { list.push_back(0); });
  own_heap().flush();
  lose_shards();
  std::vector<int> expected{0};
  for (int round = 0; round < 2; ++round) {
    reopen();
    int whole = 0;
    for_each_named<IntList>([&](const ObjectSpace& space) {
      IntList list(space);
      if (is_lost(space, number_key(kFirstNode))) {
        EXPECT_THROW(static_cast<void>(std::as_const(list).front()), DataLost);
        std::uint64_t size = 1;
        meets_loss([&] { size = list.size(); });
        EXPECT_EQ(size, 1);
        return;
      }
      EXPECT_EQ(std::vector(list.cbegin(), list.cend()), expected);
      EXPECT_EQ(list.size(), expected.size());
      list.push_back(1);
      list.push_front(-1);
      ++whole;
    });
    EXPECT_GT(whole, 0);
    expected = {-1, 0, 1};
    meets_loss([&] { own_heap().flush(); });
  }
}

TEST_F(LostContainers, AnOrderedMapOpensAfterACrashAndSplitsIntoSoundShards) {
  constexpr int kEntries = 3000;
  make_each<IntTree>([](IntTree& tree) { tree.put(0, 0); });
  own_heap().flush();
  std::vector<IntTree> trees;
  std::vector<ObjectSpace> spaces;
  for_each_named<IntTree>([&](const ObjectSpace& space) {
    trees.emplace_back(space).put(1, 1);
    trees.back().evict(1);
    spaces.push_back(space);
  });
  lose_shards();
  for (std::size_t i = 0; i < trees.size(); i += 4) {
    if (is_lost(spaces[i], number_key(0))) continue;
    for (int key = 2; key < kEntries; ++key) trees[i].put(key, key);
    for (int key = 0; key < kEntries; key += 50) trees[i].evict(key);
    for (int key = 0; key < kEntries; key += 50) ASSERT_EQ(trees[i].get(key), key);
  }

  reopen();
  for_each_named<IntTree>([&](const ObjectSpace& space) {
    const IntTree tree(space);
    if (is_lost(space, number_key(0))) {
      std::uint64_t size = 2;
      meets_loss([&] { size = tree.size(); });
      EXPECT_EQ(size, 2);
    } else {
      EXPECT_EQ(tree.get(1), 1);
      EXPECT_EQ(tree.size(), std::ranges::distance(tree.begin(), tree.end()));
    }
  });
}

TEST_F(LostContainers, AMergeMovesNoEntryIntoALostLeafThatIsStillResident) {
  using TextTree = OrderedMap<int, std::string>;
  constexpr int kEntries = 4000;
  constexpr int kErasedPerKept = 10;
  const auto value = [](int key) {
    return "<" + std::to_string(key) + ">" + std::string(100, '.');
  };
  const ObjectSpace space = space_of<TextTree>("tree");
  TextTree tree(space);
  for (int key = 0; key < kEntries; ++key) tree.put(key, value(key));
  own_heap().flush();
  lose_shards();
  const auto sound_nodes = [&] {
    std::string bytes;
    for (ObjectScan scan = space.scan(); scan.next();) {
      if (!is_lost(space, scan.key())) bytes += scan.value();
    }
    return bytes;
  };

  const std::string before = sound_nodes();
  for (int key = 0; key < kEntries; ++key) {
    if (key % kErasedPerKept != 0) tree.erase(key);
  }
  const std::string after = sound_nodes();
  for (int key = 0; key < kEntries; key += kErasedPerKept) {
    ASSERT_EQ(tree.get(key), value(key));
    if (before.find(value(key)) == std::string::npos) continue;
    ASSERT_NE(after.find(value(key)), std::string::npos) << key;
  }
}

TEST_F(LostContainers, AScanGivesAllThatIsSoundBeforeItThrows) {
  constexpr std::uint64_t kObjects = 1000;
  own_heap().root_space("objects", "custom");
  own_heap().flush();
  reopen();
  const ObjectSpace space = own_heap().root_space("objects", "custom");
  for (std::uint64_t key = 0; key < kObjects; ++key) space.put(number_key(key), "value");
  own_heap().flush();
  lose_shards();
  std::size_t sound = 0;
  for (std::uint64_t key = 0; key < kObjects; ++key)
    sound += is_lost(space, number_key(key)) ? 0 : 1;
  std::size_t seen = 0;
  EXPECT_TRUE(meets_loss([&] {
    for (ObjectScan scan = space.scan(); scan.next();) ++seen;
  }));
  EXPECT_EQ(seen, sound);
}

}  // namespace
}  // namespace farheap::faults
