// A call keeps to the key that it was given, whatever its callback or a move does to the argument.
#include <new>
#include <optional>
#include <string>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::borrowed_key {

/// Its comparison throws once, after a set number of others.
struct Fickle {
  int number;

  static inline thread_local int comparisons_left = -1;
  bool operator<(const Fickle& other) const {
    if (comparisons_left-- == 0) throw std::bad_alloc();
    return number < other.number;
  }
};

namespace {

template <class Map>
class BorrowedKeyTest : public SmallHeapTest {
 protected:
  Map open_map() { return heap().template root<Map>("map"); }
};
using Maps =
    ::testing::Types<HashMap<std::string, std::string>, OrderedMap<std::string, std::string>>;
TYPED_TEST_SUITE(BorrowedKeyTest, Maps);

TYPED_TEST(BorrowedKeyTest, EmplaceReadsTheKeyBeforeItMovesTheValue) {
  auto map = this->open_map();
  std::string name = "ann";
  map.emplace(name, std::move(name));  // NOLINT(bugprone-use-after-move)
  EXPECT_EQ(map.get("ann"), "ann");
}

TYPED_TEST(BorrowedKeyTest, AnUpdateWhoseCallbackChangesTheKeyWritesOnlyItsOwn) {
  auto map = this->open_map();
  std::string key = "a";
  const auto step = [&](std::string& value) { value = key, ++key[0]; };
  map.update(key, step);
  map.update(key, step);
  this->heap().atomically([&](Group& group) { key = "c", group.update(map, key, step); });
  for (const char* own : {"a", "b", "c"}) EXPECT_EQ(map.get(own), own);
  EXPECT_EQ(map.size(), 3);
}

TYPED_TEST(BorrowedKeyTest, AGroupFailsIfAnUpdateWritesItsOwnEntryAnotherWay) {
  auto map = this->open_map();
  map.put("a", "old");
  const auto update_around = [&](const char* inner_key) {
    this->heap().atomically([&](Group& group) {
      try {
        group.update(map, "a", [&](std::string& value) {
          value = "outer";
          group.put(map, inner_key, "inner");
        });
      } catch (const UsageError&) {  // NOLINT(bugprone-empty-catch): the group must still fail.
      }
    });
  };
  EXPECT_THROW(update_around("a"), UsageError);
  EXPECT_EQ(map.get("a"), "old");
  update_around("b");
  EXPECT_EQ(map.get("a"), "outer");
  EXPECT_EQ(map.get("b"), "inner");
}

using UserCodeInACallTest = SmallHeapTest;

TEST_F(UserCodeInACallTest, AGroupFailsIfAnUpdateWritesItsObjectThroughAReference) {
  const auto account = heap().make<int>(100);
  const auto transfer_to_itself = [&](Group& group) {
    int& to = group.write(account);
    group.update(account, [&](int& from) { from -= 30, to += 30; });
  };
  EXPECT_THROW(heap().atomically(transfer_to_itself), UsageError);
  EXPECT_EQ(account.load(), 100);
}

TEST_F(UserCodeInACallTest, AListMapDoesNotVisitAKeyThatItsVisitorHasErased) {
  constexpr int kKeys = 200;
  auto lists = heap().root<ListMap<int, int>>("lists");
  for (int key = 0; key < kKeys; ++key) lists.push_back(key, key);
  close_heap();
  lists = heap().root<ListMap<int, int>>("lists");
  int visits = 0;
  lists.for_each_key([&](int key) {
    ++visits;
    lists.erase(key ^ 1);
  });
  EXPECT_EQ(visits, kKeys / 2);
}

TEST_F(UserCodeInACallTest, ATakeThatAComparisonFailsLeavesItsEntry) {
  constexpr int kKeys = 60;
  auto map = heap().root<OrderedMap<Fickle, std::string>>("map");
  for (int key = 0; key < kKeys; ++key) map.put({key}, pattern(key, 900));
  for (int key = 0; key < kKeys; ++key) {
    std::optional<std::string> taken;
    for (int comparisons = 0;; ++comparisons) try {
        Fickle::comparisons_left = comparisons;
        taken = map.take({key});
        break;
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it is repeated.
      }
    Fickle::comparisons_left = -1;
    ASSERT_TRUE(taken == pattern(key, 900)) << key;
  }
}

}  // namespace
}  // namespace farheap::testing::borrowed_key
