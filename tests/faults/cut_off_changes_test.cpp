// A call on many elements whose pool fails it does all of its work, or throws and does none.
#include <future>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/remote.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults::cut_off_changes {
namespace {

using Field = UniqueField<int>;

class CutOffChange : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    open({.timeout = kShortDeadline});
  }
  void cut_off() {
    heap().flush();
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
  void heal() {
    stage().heal();
    insist([&] { heap().flush(); });
  }
  template <class Container>
  Container filled(int count) {
    auto fields = heap().root<Container>("fields");
    for (int i = 0; i < count; ++i) fields.push_back(Field(make_unique<int>(heap(), i)));
    return fields;
  }
  void expect_all_freed() {
    heal();
    std::size_t objects = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++objects; });
    EXPECT_EQ(objects, 0U);
  }
};

TEST_F(CutOffChange, AListIsClearedWholeAndFreedLater) {
  auto list = filled<List<Field>>(100);
  const auto last = std::prev(list.end());
  list.evict(std::next(list.begin(), 50));
  cut_off();
  list.clear();
  EXPECT_EQ(list.size(), 0U);
  EXPECT_TRUE(list.begin() == list.end());
  EXPECT_THROW(list.store(last, Field()), NotFound);
  EXPECT_THROW(list.erase(last), NotFound);
  expect_all_freed();
  EXPECT_EQ(list.space().count(), 2U);
}

TEST_F(CutOffChange, AVectorOfOwnersIsClearedWholeAndFreedLater) {
  auto vector = filled<Vector<Field>>(Vector<Field>::kChunkElements + 10);
  vector.evict(0);
  cut_off();
  vector.clear();
  EXPECT_EQ(vector.size(), 0U);
  stage().heal();
  insist([&] { vector.push_back(Field()); });
  expect_all_freed();
  EXPECT_EQ(vector.size(), 1U);
}

TEST_F(CutOffChange, AVectorOfOwnersThatHasShrunkDoesNotThrow) {
  auto vector = filled<Vector<Field>>(Vector<Field>::kChunkElements + 10);
  vector.evict(0);
  cut_off();
  vector.resize(5);
  EXPECT_EQ(vector.size(), 5U);
  heal();
}

TEST_F(CutOffChange, AVectorThatCannotGrowKeepsItsSize) {
  auto numbers = heap().root<Vector<int>>("numbers");
  numbers.resize(3, 1);
  cut_off();
  EXPECT_THROW(numbers.resize(16 * kMiB, 2), Unavailable);
  EXPECT_EQ(numbers.size(), 3U);
  heal();
  EXPECT_EQ(numbers.space().count(), 2U);
}

TEST_F(CutOffChange, AWriteThatCannotFetchItsLastChunkChangesNoOther) {
  constexpr std::size_t kSize = 3 * Vector<int>::kChunkElements;
  auto numbers = heap().root<Vector<int>>("numbers");
  numbers.resize(kSize, 1);
  numbers.evict(kSize - 1);
  cut_off();
  EXPECT_THROW(numbers.write(0, std::vector(kSize, 2)), Unavailable);
  heal();
  EXPECT_EQ(std::ranges::count(numbers.scan(), 1), kSize);
}

using CutOffPop = CutOffChange;

TEST_F(CutOffPop, OfAnotherHeapsObjectHoldsUpNoWriteOfALocalElement) {
  Heap bodies = Heap::open("bodies", {.timeout = 1h});
  auto fields = heap().root<Vector<Field>>("fields");
  fields.push_back(Field());
  fields.push_back(Field(make_unique<int>(bodies, 1)));
  for (int i = 0; i < 2000; ++i) bodies.make<int>(i);  // So that a mark finds credit at hand.
  bodies.flush();
  cut_off();
  std::jthread popper([&] { EXPECT_TRUE(fields.pop_back()); });
  std::this_thread::sleep_for(200ms);
  auto writer = std::async(std::launch::async, [&] { fields[0].store(Field()); });
  EXPECT_EQ(writer.wait_for(10s), std::future_status::ready);
  stage().heal();
}

class CutOffMapOfOwners : public CutOffChange {
 protected:
  static constexpr int kEntries = 200;

  HashMap<int, Field> remote_map() {
    auto map = heap().root<HashMap<int, Field>>("map");
    for (int key = 0; key < kEntries; ++key) map.put(key, Field(make_unique<int>(heap(), key)));
    for (int key = 0; key < kEntries; ++key) map.ref(key).evict();
    return map;
  }
  void clear_until_cut_off(HashMap<int, Field>& map) {
    const PauseAction outage("owners.cleared_batch", [&] {
      for (const std::size_t index : {0, 1}) stage().pause(server(index));
    });
    map.clear();
  }
};

TEST_F(CutOffMapOfOwners, IsNotClearedAtAllIfItThrows) {
  auto map = remote_map();
  cut_off();
  EXPECT_THROW(map.clear(), Unavailable);
  heal();
  EXPECT_EQ(map.size(), kEntries);
}

TEST_F(CutOffMapOfOwners, IsClearedWholeOnceAnEntryHasGone) {
  auto map = remote_map();
  const Ref<Field> entry = map.ref(0);
  std::optional<PauseAction> unfinished;
  unfinished.emplace("owners.finishing_clear", [] { throw Unavailable("not yet"); });
  clear_until_cut_off(map);
  stage().heal();
  EXPECT_THROW(entry.exists(), Unavailable);
  {
    const UniquePtr<int> other = make_unique<int>(heap(), 0);
    const auto guard = other.read();  // A flush then waits for no free.
    EXPECT_THROW(heap().flush(), Unavailable);
  }
  unfinished.reset();
  insist([&] { map.put(1, Field()); });
  expect_all_freed();
  EXPECT_EQ(map.size(), 1U);
}

TEST_F(CutOffMapOfOwners, ShowsNoPartOfAClearToAnEarlierView) {
  auto map = remote_map();
  const FrameView rows = view_of(map, key_field<int>("key"));
  std::optional<PauseAction> unfinished;
  unfinished.emplace("owners.finishing_clear", [] { throw Unavailable("not yet"); });
  {
    const PauseAction outage("owners.cleared_batch", [] { throw Unavailable("cut off"); });
    map.clear();
  }
  {
    const UniquePtr<int> other = make_unique<int>(heap(), 0);
    const auto guard = other.read();  // The query's flush then waits for no clear.
    EXPECT_THROW(rows.to_batch(), Unavailable);
  }
  unfinished.reset();
  insist([&] { EXPECT_EQ(rows.to_batch().size(), 0U); });
}

TEST_F(CutOffChange, ACacheIsClearedWholeAndFreedLater) {
  const auto cache = [&] { return heap().root<Cache<int, Field>>("cache", kMiB); };
  for (int key = 0; key < 100; ++key) cache().put(key, Field(make_unique<int>(heap(), key)));
  open({.timeout = kShortDeadline});
  ASSERT_TRUE(cache().get(99));
  cut_off();
  cache().clear();
  EXPECT_FALSE(cache().get(99));
  EXPECT_FALSE(cache().contains(99));
  stage().heal();
  insist([&] { cache().put(0, Field()); });
  expect_all_freed();
  open();
  EXPECT_EQ(cache().size(), 1U);
  EXPECT_TRUE(cache().contains(0));
}

}  // namespace
}  // namespace farheap::faults::cut_off_changes
