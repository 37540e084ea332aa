// The same statements give the same answers on a far container as on a standard one.
#include <map>
#include <numeric>
#include <set>
#include <sstream>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::standard_calls {
namespace {

using StandardCallsTest = SmallHeapTest;

template <class Map>
std::string use_counts(Map map) {
  std::ostringstream out;
  map["a"] = 1;
  map["b"] = map["a"];
  map["b"] += map["b"];
  map["c"] = map["b"] * 10 + 1;
  out << ++map["a"] << map["a"]++ << map["a"] << (map["c"] -= 3) << (map["new"] == 0);
  const double wide = map["c"];
  out << wide << (map["a"] < map["c"]) << map.at("a") << map.count("new") << map.count("none");
  EXPECT_THROW(map.at("none"), std::out_of_range);
  out << map.emplace("d", 4).second << map.emplace("d", 5).second << map.try_emplace("e").second;
  out << map.insert({"f", 6}).second << map.insert_or_assign("f", 7).second;
  const auto [where, is_new] = map.insert_or_assign("g", 8);
  out << is_new << map.size();
  const auto is_odd = [](const auto& entry) { return entry.second % 2 != 0; };
  out << std::count_if(map.begin(), map.end(), is_odd) << std::erase_if(map, is_odd);
  out << std::accumulate(map.begin(), map.end(), 0,
                         [](int sum, const auto& entry) { return sum + entry.second; });
  for (const auto& [key, value] : std::map<std::string, int>(map.begin(), map.end()))
    out << key << value;
  return out.str();
}

template <class Map>
std::string use_names(Map map) {
  std::ostringstream out;
  map[1] = "one";
  map[1] += "!";
  map[2] = map.at(1);
  map[2] += map[1];
  map[2] += map.at(1);
  const std::string copy = map[2];
  const std::string& kept = map.at(1);
  out << copy << kept << map[1] << map.at(2) << map.at(2).size() << map[3].empty();
  out << (map[1] == "one!") << (map.at(1) != copy) << (map[1] == map[2]) << map.size();
  for (const char letter : map.at(1)) out << letter;
  return out.str();
}

template <class Set>
std::string use_set(Set set) {
  std::ostringstream out;
  for (int i = 0; i < 2000; ++i) out << set.insert(i % 1500).second;
  out << set.emplace(-1).second << set.erase(5) << set.erase(5) << set.count(6) << set.contains(5);
  out << erase_if(set, [](int key) { return key % 3 != 0; }) << set.size();
  for (const int key : std::set<int>(set.begin(), set.end())) out << key;
  if constexpr (requires { set.lower_bound(0); }) {
    EXPECT_EQ(*set.lower_bound(3), 3);
    EXPECT_EQ(*set.upper_bound(3), 6);
  }
  set.clear();
  out << set.empty();
  return out.str();
}

TEST_F(StandardCallsTest, MapsAndSetsAgreeWithTheStandardOnes) {
  const std::string counts = use_counts(std::map<std::string, int>());
  EXPECT_EQ(use_counts(heap().temporary<HashMap<std::string, int>>()), counts);
  EXPECT_EQ(use_counts(heap().temporary<OrderedMap<std::string, int>>()), counts);
  const std::string names = use_names(std::map<int, std::string>());
  EXPECT_EQ(use_names(heap().temporary<HashMap<int, std::string>>()), names);
  EXPECT_EQ(use_names(heap().temporary<OrderedMap<int, std::string>>()), names);
  EXPECT_EQ(use_set(heap().root<HashSet<int>>("hashed")), use_set(std::set<int>()));
  EXPECT_EQ(use_set(heap().root<OrderedSet<int>>("ordered")), use_set(std::set<int>()));
  EXPECT_THROW((heap().root<HashMap<int, std::string>>("hashed")), TypeMismatch);
}

TEST_F(StandardCallsTest, TwoLiteralsInBracesAreNoRangeOfChars) {
  auto colours = heap().temporary<HashSet<std::string>>();
  colours.insert({"red", "green"});
  EXPECT_EQ(std::set(colours.begin(), colours.end()), (std::set<std::string>{"red", "green"}));
  auto capitals = heap().temporary<OrderedMap<std::string, std::string>>();
  capitals.insert({{"Peru", "Lima"}, {"Mali", "Bamako"}});
  EXPECT_TRUE(capitals.insert({"Fiji", "Suva"}).second);
  EXPECT_EQ(capitals.size(), 3);
  EXPECT_EQ(capitals.get("Peru"), "Lima");
  EXPECT_EQ(capitals.get("Mali"), "Bamako");
}

TEST_F(StandardCallsTest, AnIncrementIsAtomic) {
  auto counts = heap().temporary<HashMap<int, int>>();
  on_threads(4, [&](unsigned) {
    for (int i = 0; i < 5000; ++i) ++counts[0];
  });
  EXPECT_EQ(counts.at(0), 20'000);
}

TEST_F(StandardCallsTest, AnEntryThatIsMovedGivesTheValueThatItHad) {
  auto counts = heap().temporary<HashMap<int, int>>();
  counts[0] = 1;
  auto old = counts[0];
  counts[0] = 2;
  EXPECT_EQ(int{std::move(old)}, 1);
}

TEST_F(StandardCallsTest, EraseIfJudgesAValueAgainIfItHasChanged) {
  auto counts = heap().temporary<HashMap<int, int>>();
  counts[0] = 0;
  EXPECT_EQ(
      erase_if(counts, [&](const auto& entry) { return counts.put(0, 1), entry.second == 0; }), 0);
  EXPECT_EQ(counts.get(0), 1);
}

TEST_F(StandardCallsTest, IteratorsRefuseWhatOnePassCannotDo) {
  auto map = heap().temporary<OrderedMap<int, int>>();
  for (int key = 0; key < 10; key += 2) map[key] = key;
  EXPECT_TRUE(map.find(3) == map.end());
  auto at = map.find(4);
  auto behind = at++;
  EXPECT_EQ(behind->first, 4);
  EXPECT_EQ(at->first, 6);
  EXPECT_TRUE(behind != at);
  EXPECT_THROW(++behind, UsageError);
  EXPECT_THROW(void(at == map.lower_bound(6)), UsageError);
}

TEST_F(StandardCallsTest, HandlesCanBeMembersAndThrowUntilTheyAreAssigned) {
  struct Service {
    HashMap<int, int> hashed;
    OrderedMap<int, int> ordered;
    HashSet<int> set;
    ListMap<int, int> lists;
    Vector<int> vector;
    Queue<int> queue;
    List<int> list;
    Cache<int, int> cache;
    DataFrame frame;
  } service;
  const auto expect_empty = [](const auto&... handles) {
    ([](const auto& handle) { EXPECT_THROW(handle.size(), UsageError); }(handles), ...);
  };
  expect_empty(service.hashed, service.ordered, service.set, service.lists, service.vector,
               service.queue, service.list, service.cache, service.frame);
  service.vector = heap().root<Vector<int>>("vector");
  service.vector.reserve(100);
  EXPECT_TRUE(service.vector.empty());
}

}  // namespace
}  // namespace farheap::testing::standard_calls
