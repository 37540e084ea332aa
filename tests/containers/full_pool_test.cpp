// In a full pool, growth fails cleanly, while flushing and removal still work.
#include <unistd.h>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/migrate.hpp"
#include "farheap/ordered_map.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

class ContainersInFullPoolTest : public SmallHeapTest {
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.capacity_bytes = 32U << 20}};
  }
};

// Returns how many calls of `add(number)` succeeded.
template <class Add>
std::uint64_t fill(Add add) {
  for (std::uint64_t number = 0;; ++number) {
    try {
      add(number);
    } catch (const PoolFull&) {
      return number;
    }
  }
}

const VictimRole kRemover("remover", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto map = heap.root<HashMap<std::uint64_t, std::array<char, 1000>>>("map");
  fill([&](std::uint64_t key) { map.put(key, {}); });
  // These use up what credit is left on every shard.
  for (int shards = 0; shards < 20; ++shards) fill([&](std::uint64_t) { heap.make<char>(); });
  progress.started = unwrap(map.space()).id();
  const PauseAction stop("root.freeing", [&] {
    progress.flushed = 1;
    while (true) pause();
  });
  heap.remove_root("map");
});

TEST_F(ContainersInFullPoolTest, ARootWhoseRemovalACrashCutShortIsFreed) {
  Victim victim(kRemover, 0);
  const std::uint64_t id =
      victim.kill_when([](const Progress& now) { return now.flushed != 0; }).started;
  EXPECT_TRUE(heap().root_names().empty());
  close_heap();
  EXPECT_EQ(unwrap(heap().objects()).heap().open_space(id, "").count(), 0U);
}

TEST_F(ContainersInFullPoolTest, AnUpdateThatMovesAFieldInCanBeRepeated) {
  using Job = std::pair<std::string, UniqueField<int>>;
  auto jobs = heap().root<HashMap<int, Job>>("jobs");
  jobs.put(1, Job{std::string(2'000'000, 'n'), make_unique<int>(heap(), 7)});
  heap().flush();
  Job job = *jobs.take(1);
  heap().flush();
  auto ballast = heap().root<HashMap<std::uint64_t, std::array<char, 1000>>>("ballast");
  fill([&](std::uint64_t key) { ballast.put(key, {}); });
  const auto change = [&](Job& slot) {
    slot.first = job.first;
    slot.second = std::move(job.second);
  };
  EXPECT_THROW(jobs.update(2, change), PoolFull);
  ballast.clear();
  heap().flush();
  jobs.update(2, change);
  const Job stored = *jobs.get(2);
  ASSERT_TRUE(stored.second);
  EXPECT_EQ(stored.second.load(), 7);
}

TEST_F(ContainersInFullPoolTest, ACollectThatFailsMidwayLeavesNoPointerDangling) {
  ObjectId last = heap().make<ObjectId>().id();
  for (int i = 0; i < 20'000; ++i) last = heap().make<ObjectId>(last).id();
  auto ballast = heap().root<HashMap<std::uint64_t, std::array<char, 1000>>>("ballast");
  fill([&](std::uint64_t key) { ballast.put(key, {}); });
  const std::uint64_t garbage =
      20'000 + fill([&](std::uint64_t) { last = heap().make<ObjectId>(last).id(); });
  close_heap();
  {
    std::uint64_t freed = 0;
    const PauseAction fail("collector.freed_one", [&] {
      if (++freed == garbage / 2) throw Unavailable("the pool went away");
    });
    EXPECT_THROW(Heap::collect("test", {}, kNoPointersElsewhere), Unavailable);
  }
  bool dangles = false;
  heap().for_each_object([&](ObjectId, std::string_view bytes) {
    const Ptr<ObjectId> next(Stored<ObjectId>::load(bytes));
    dangles = dangles || (next && !next.exists());
  });
  EXPECT_FALSE(dangles);
  close_heap();
  Heap::collect("test", {}, kNoPointersElsewhere);
  EXPECT_EQ(heap().objects().count(), 0U);
}

TEST_F(ContainersInFullPoolTest, AMigrationOfOwnersNeedsNoRoomForAMarkBesideEachEntry) {
  using Lines = std::vector<UniqueField<int>>;
  using Orders = HashMap<int, Lines>;
  constexpr int kOrders = 1000;
  for (int key = 0; key < kOrders; ++key) {
    Lines lines(100);
    for (UniqueField<int>& line : lines) line = make_unique<int>(heap(), key);
    heap().root<Orders>("orders").put(key, lines);
  }
  auto ballast = heap().root<HashMap<std::uint64_t, std::array<char, 1000>>>("ballast");
  migrate_root<Orders, Orders>(heap(), "orders", 1, [&](Orders& old, Orders& fresh) {
    for (const auto& [key, lines] : old) fresh.put(key, lines);
    fill([&](std::uint64_t key) { ballast.put(key, {}); });
    for (std::uint64_t key = 0; key < 3000; ++key) ballast.discard(key);
    heap().flush();
  });
  EXPECT_EQ(heap().objects().count(), 100U * kOrders);
  close_heap();
  heap().root<Orders>("orders").clear();
  heap().flush();
  EXPECT_EQ(heap().objects().count(), 0U);
}

// Like a list of owners that finds no room for its first record.
struct NeverMade {
  explicit NeverMade(const ObjectSpace& /*space*/) { throw PoolFull("injected"); }
  static void drop_values(const ObjectSpace& space) { const NeverMade again(space); }
  static std::string type_tag() { return "NeverMade"; }
};

TEST_F(ContainersInFullPoolTest, ATemporaryThatIsRefusedLeavesNothingToFree) {
  EXPECT_THROW(heap().temporary<NeverMade>(), PoolFull);
  EXPECT_NO_THROW(heap().flush());
}

TEST_F(ContainersInFullPoolTest, KeepWhatTheyAcceptedAndCanBeEmptied) {
  using Row = std::array<std::uint64_t, 64>;
  using Rows = Cache<std::uint64_t, Row>;
  auto vector = heap().root<Vector<Row>>("vector");
  auto list = heap().root<List<Row>>("list");
  auto cache = heap().root<Rows>("cache", 1U << 30);
  list.push_back({});
  cache.put(UINT64_MAX, {});
  const std::uint64_t pushed = fill([&](std::uint64_t number) { vector.push_back({number}); });
  const std::uint64_t linked = fill([&](std::uint64_t number) { list.push_back({number}); }) + 1;
  const std::uint64_t cached = fill([&](std::uint64_t number) { cache.put(number, {number}); }) + 1;
  close_heap();

  vector = heap().root<Vector<Row>>("vector");
  list = heap().root<List<Row>>("list");
  cache = heap().root<Rows>("cache", 1U << 30);
  ASSERT_EQ(vector.size(), pushed);
  EXPECT_EQ(vector.back().load().front(), pushed - 1);
  EXPECT_EQ(list.size(), linked);
  EXPECT_EQ(cache.size(), cached);
  list.clear();
  cache.clear();
  vector.clear();
  heap().flush();
  vector.resize(pushed / 2);
  EXPECT_EQ(vector.size(), pushed / 2);
}

TEST_F(ContainersInFullPoolTest, ACacheWhoseLineHasNoRoomStillOverwrites) {
  auto cache = heap().root<Cache<std::string, int>>("cache", 1U << 30);
  // Keys this long fill a segment of the line every few puts, so that is what the pool refuses.
  const std::uint64_t cached =
      fill([&](std::uint64_t number) { cache.put(pattern(number, 1000), 1); });
  for (std::uint64_t number = 0; number < cached; number += 100) {
    cache.put(pattern(number, 1000), 2);
    ASSERT_EQ(cache.get(pattern(number, 1000)), 2);
  }
  EXPECT_EQ(cache.size(), cached);
}

TEST_F(ContainersInFullPoolTest, OwnersAreSharedMovedAndFreed) {
  struct Holder {
    SharedField<int> first;
    SharedField<int> second;
    UniqueField<int> unique;
  };
  std::vector<Ptr<Holder>> holders(3000);
  std::ranges::generate(holders, [&] {
    return heap().make<Holder>(make_shared<int>(heap(), 1), SharedPtr<int>(),
                               make_unique<int>(heap(), 2));
  });
  for (const std::size_t bytes : {16'000, 200, 0}) {
    fill([&](std::uint64_t) { heap().make<std::string>(bytes, 'x'); });
  }
  close_heap();
  heap();

  for (std::size_t i = 1; i < holders.size(); ++i) {
    auto before = holders[i - 1].write();
    auto holder = holders[i].write();
    holder->second.reset(before->first.share());
    holder->unique.reset(before->unique.exchange(holder->unique.exchange(nullptr)));
  }
  for (const Ptr<Holder>& holder : holders) {
    const auto unique = holder.load().unique.get();
    const auto second = holder.load().second.get();
    holder.update(
        [](Holder& value) { value.first.reset(), value.second.reset(), value.unique.reset(); });
    ASSERT_FALSE(unique.exists() || (second && second.exists()));
  }
}

TEST_F(ContainersInFullPoolTest, ASortWithNoRoomForItsCopyChangesNothing) {
  auto numbers = heap().root<Vector<std::uint64_t>>("numbers");
  const std::uint64_t size = fill([&](std::uint64_t number) { numbers.push_back(number); }) * 2 / 3;
  numbers.resize(size);
  EXPECT_THROW(numbers.sort(std::greater()), PoolFull);
  EXPECT_TRUE(std::ranges::equal(numbers.scan(), std::views::iota(std::uint64_t{0}, size)));
  numbers.resize(size / 2);
  numbers.sort(std::greater());
  EXPECT_EQ(numbers.back().load(), 0U);
}

void fill_pool(Heap& heap) {
  fill([&](std::uint64_t) { heap.make<std::string>(16'000, 'x'); });
  for (int shards = 0; shards < 20; ++shards) fill([&](std::uint64_t) { heap.make<char>(); });
}

class SortInFillingPoolTest : public ContainersInFullPoolTest {
 protected:
  template <class T>
  void sort_while_the_pool_fills(const std::vector<T>& values) {
    auto far = heap().root<Vector<T>>("far");
    far.append(values);
    const PauseAction full("undo.recorded", [&] { fill_pool(heap()); });
    EXPECT_NO_THROW(far.sort());
  }
  template <class T>
  void expect_sorted(std::vector<T> model) {
    std::ranges::sort(model);
    EXPECT_TRUE(std::ranges::equal(heap().root<Vector<T>>("far").scan(), model));
    close_heap();
    EXPECT_TRUE(std::ranges::equal(heap().root<Vector<T>>("far").scan(), model));
  }
};

std::vector<std::string> texts_in_reverse() {
  std::vector<std::string> texts;
  for (std::size_t i = 0; i < 400; ++i) {
    texts.push_back(std::to_string(999 - i) + pattern(i, i < 200 ? 10 : 20'000));
  }
  return texts;
}

TEST_F(SortInFillingPoolTest, EndsOnceItHasItsCopyOfElementsThatVaryInSize) {
  const auto texts = heap().root<Vector<std::string>>("far");
  std::jthread reader;
  const PauseAction read("undo.emptied", [&] {
    reader = std::jthread([&] { EXPECT_EQ(texts.at(0).load().substr(0, 3), "600"); });
  });
  sort_while_the_pool_fills(texts_in_reverse());
  ASSERT_TRUE(reader.joinable());
  reader.join();
  expect_sorted(texts_in_reverse());
}

const VictimRole kSorter("sorter", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto texts = heap.root<Vector<std::string>>("far");
  texts.append(texts_in_reverse());
  const PauseAction full("undo.recorded", [&] { fill_pool(heap); });
  const PauseAction stop("undo.emptied", [&] {
    progress.flushed = 1;
    while (true) pause();
  });
  texts.sort();
});

TEST_F(SortInFillingPoolTest, KeepsEveryElementThroughACrash) {
  Victim(kSorter, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  const auto far = heap().root<Vector<std::string>>("far");
  EXPECT_TRUE(std::ranges::is_permutation(std::vector(far.begin(), far.end()), texts_in_reverse()));
}

TEST_F(SortInFillingPoolTest, EndsOnceItHasItsCopyOfPackedElements) {
  std::vector<std::uint64_t> numbers(500'000);
  std::ranges::generate(numbers, Dice(1));
  sort_while_the_pool_fills(numbers);
  expect_sorted(numbers);
}

TEST_F(ContainersInFullPoolTest, ARearrangementIsUndoneThoughThePoolFilledMeanwhile) {
  auto texts = heap().root<Vector<std::string>>("texts");
  std::vector<std::string> model;
  for (std::size_t i = 0; i < 200; ++i) model.push_back(pattern(i, i < 100 ? 20'000 : 10));
  texts.append(model);
  const auto reverse_and_fill = [&](auto elements) {
    std::reverse(elements.begin(), elements.end());
    while (true) heap().make<std::string>(16'000, 'x');
  };
  EXPECT_THROW(texts.rearrange(reverse_and_fill), PoolFull);
  EXPECT_TRUE(std::ranges::equal(texts.scan(), model));
}

// Keys of many lengths make merged nodes grow, and the pool is filled again after every erasure.
TEST_F(ContainersInFullPoolTest, GroupsEmptyAnOrderedMap) {
  constexpr std::uint64_t kEntries = 150;
  const auto key_of = [](std::uint64_t number) {
    return std::to_string(1000 + number) + pattern(number, number * 389 % 1000);
  };
  auto queue = heap().root<OrderedMap<std::string, std::string>>("queue");
  for (std::uint64_t number = 0; number < kEntries; ++number) {
    queue.put(key_of(number), pattern(number, 1000 + (number * 7919 % 20'000)));
  }
  fill([&](std::uint64_t) { heap().make<std::array<char, 4000>>(); });
  for (std::uint64_t number = 0; number < kEntries; ++number) {
    fill([&](std::uint64_t) { heap().make<std::array<char, 200>>(); });
    ASSERT_TRUE(heap().atomically(
        [&](Group& group) { return group.erase(queue, key_of(number * 7 % kEntries)); }));
  }
  EXPECT_TRUE(queue.empty());
  heap().flush();
  EXPECT_LE(queue.space().count(), 3U) << "the root, the summary and its mark";
}

}  // namespace
}  // namespace farheap::testing
