// A read beside the removal or migration of its root gives the whole answer, or throws.
#include <string>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::read_beside_removal {
namespace {

class ReadBesideRemoval : public SmallHeapTest {
 protected:
  static void expect_refused_at(const std::string& point, FunctionRef<void()> read,
                                FunctionRef<void()> end) {
    int reads = 0;
    const PauseAction emptied(point, [&] {
      on_new_thread([&] { EXPECT_THROW(read(), UsageError); });
      ++reads;
    });
    end();
    EXPECT_EQ(reads, 1);
    EXPECT_THROW(read(), UsageError);
  }
  void expect_refused_at(const std::string& point, FunctionRef<void()> read) {
    expect_refused_at(point, read, [&] { heap().remove_root("root"); });
  }
};

TEST_F(ReadBesideRemoval, AMigratedMapNeverLooksEmpty) {
  using Map = HashMap<int, int>;
  std::uint64_t version = 0;
  const auto expect_refused = [&](FunctionRef<void(Map&)> read) {
    auto map = heap().root<Map>("root");
    map.put(1, 1);
    expect_refused_at(
        "root.emptied", [&] { read(map); },
        [&] {
          migrate_root<Map, Map>(heap(), "root", ++version,
                                 [](Map&, Map& fresh) { fresh.put(1, 1); });
        });
  };
  expect_refused([](Map& map) { map.get(1); });
  expect_refused([](Map& map) { map.erase(1); });
  expect_refused([](Map& map) { static_cast<void>(map.size()); });
  expect_refused([](Map& map) { static_cast<void>(map.empty()); });
  expect_refused([](Map& map) { map.begin(); });
}

TEST_F(ReadBesideRemoval, NorDoesAnyOtherContainer) {
  auto lists = heap().root<ListMap<int, int>>("root");
  expect_refused_at("root.freed_owned", [&] { lists.get(1); });
  auto ordered = heap().root<OrderedMap<int, int>>("root");
  expect_refused_at("root.freed_owned", [&] { ordered.begin(); });
  auto frame = heap().root<DataFrame>("root", Schema{{"x", ColumnType::kInt64}});
  frame.append_row({1});
  expect_refused_at("root.emptied", [&] { static_cast<void>(frame.size()); });
}

TEST_F(ReadBesideRemoval, NorOneWhoseOwnersAreBeingFreed) {
  auto map = heap().root<HashMap<int, UniqueField<int>>>("root");
  map.put(1, make_unique<int>(heap(), 1));
  expect_refused_at("root.freed_owned", [&] { map.contains(1); });
  auto queue = heap().root<Queue<UniqueField<int>>>("root");
  queue.push_back(make_unique<int>(heap(), 1));
  expect_refused_at("root.freed_owned", [&] { static_cast<void>(queue.size()); });
  heap().flush();
  heap().for_each_object([](ObjectId, std::string_view) { ADD_FAILURE() << "an object leaked"; });
}

}  // namespace
}  // namespace farheap::testing::read_beside_removal
