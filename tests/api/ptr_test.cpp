// `Ptr` and its guards, under constant eviction.
#include "farheap/ptr.hpp"

#include <map>
#include <set>

#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using PtrTest = SmallHeapTest;

struct Link {
  Ptr<Link> next;
  std::uint64_t number = 0;
  std::array<char, 1000> padding{};
};

class PtrStreamTest : public SmallHeapTest {
 protected:
  static constexpr std::size_t kObjects = 6000;

  std::vector<Ptr<std::uint64_t>> make_numbers() {
    std::vector<Ptr<std::uint64_t>> numbers;
    numbers.reserve(kObjects);
    for (std::uint64_t i = 0; i < kObjects; ++i) numbers.push_back(heap().make<std::uint64_t>(i));
    return numbers;
  }
  static bool arrives(Ptr<std::uint64_t> number) {
    for (int ms = 0; ms < 5000 && !number.is_local(); ++ms) sleep_for(std::chrono::milliseconds(1));
    return number.is_local();
  }
  void reopen() {
    close_heap();
    heap();
  }
};

TEST_F(PtrStreamTest, ObjectsUsedInTheOrderOfTheirMakingAreFetchedAhead) {
  on_new_thread([&] {
    const auto numbers = make_numbers();
    reopen();
    for (std::size_t i = 0; i < kObjects / 2; ++i) ASSERT_EQ((*numbers[i].write())++, i);
    EXPECT_TRUE(arrives(numbers[kObjects / 2]));
    reopen();
    for (std::size_t i = kObjects / 2; i > 300; i -= 3) ASSERT_EQ(numbers[i - 1].load(), i);
    EXPECT_TRUE(arrives(numbers[299]));
    EXPECT_FALSE(numbers[298].is_local());
    EXPECT_LT(heap().stats().total.misses, kObjects / 4);
  });
}

TEST_F(PtrStreamTest, AFewMissesAmongObjectsMadeTogetherFetchTheRest) {
  on_new_thread([&] {
    const auto numbers = make_numbers();
    reopen();
    for (const std::size_t i : {645, 671, 650, 699}) ASSERT_EQ(numbers[i].load(), i);
    EXPECT_TRUE(arrives(numbers[660]));
    EXPECT_LE(heap().stats().total.misses, 70U);
  });
}

TEST_F(PtrStreamTest, RandomAccessesFetchLittleElse) {
  on_new_thread([&] {
    auto numbers = make_numbers();
    reopen();
    Dice dice(1);
    for (int i = 0; i < 1000; ++i) numbers[dice.below(kObjects)].load();
    EXPECT_LT(heap().stats().total.misses, 1050U);
  });
}

TEST_F(PtrStreamTest, ACallerWhoAsksWhereObjectsAreIsLeftAlone) {
  const auto numbers = make_numbers();
  reopen();
  for (const auto& number : std::span(numbers).first(200)) {
    ASSERT_FALSE(number.is_local());
    number.load();
  }
}

TEST_F(PtrStreamTest, LargeObjectsBeyondAStreamOfSmallOnesAreNotFetched) {
  constexpr std::size_t kLargeBytes = 500'000;
  const auto numbers = make_numbers();
  std::array<Ptr<std::string>, 20> large;
  for (auto& each : large) each = heap().make<std::string>(pattern(1, kLargeBytes));
  reopen();
  for (const auto& number : numbers) number.load();
  EXPECT_EQ(large[0].load(), pattern(1, kLargeBytes));
  EXPECT_LT(heap().stats().bytes_received, 8 * kLargeBytes);
  for (const auto& each : large) EXPECT_EQ(each.load(), pattern(1, kLargeBytes));
}

TEST_F(PtrTest, FollowsAModel) {
  Dice dice(1);
  std::vector<std::pair<Ptr<std::string>, std::string>> live;
  std::set<ObjectId> issued;
  for (int step = 0; step < 30'000 && !HasFailure(); ++step) {
    if (step == 20'000) close_heap();
    const std::string fresh = pattern(step, dice.scaled(15));
    if (live.empty() || dice.one_in(4)) {
      live.emplace_back(heap().make<std::string>(fresh), fresh);
      EXPECT_TRUE(issued.insert(live.back().first.id()).second);
    }
    heap();
    std::swap(live[dice.below(live.size())], live.back());
    auto& [pointer, value] = live.back();
    switch (dice.below(12)) {
      case 0:
        pointer.free();
        EXPECT_FALSE(pointer.exists());
        EXPECT_THROW(pointer.load(), NotFound);
        live.pop_back();
        break;
      case 1:
        pointer.store(value = fresh);
        break;
      case 2: {
        auto guard = pointer.write();
        guard.resize(fresh.size());
        value.resize(fresh.size());
        if (!value.empty()) (*guard).back() = value.back() = 'z';
        break;
      }
      case 3:
        pointer.update([](std::string& text) { text += "more"; });
        value += "more";
        break;
      case 4:
        dice.one_in(10) ? pointer.evict() : pointer.prefetch();
        break;
      default:
        const auto guard = pointer.read();
        EXPECT_TRUE(*guard == value);
    }
  }
  std::map<ObjectId, std::string> expected;
  for (const auto& [pointer, value] : live) expected[pointer.id()] = value;
  std::map<ObjectId, std::string> listed;
  heap().for_each_object([&](ObjectId id, std::string_view bytes) { listed[id] = bytes; });
  EXPECT_EQ(listed.size(), expected.size());
  EXPECT_TRUE(listed == expected);
}

TEST_F(PtrTest, StoredPointersWorkAfterReopening) {
  constexpr std::uint64_t kLinks = 15'000;
  const auto head = heap().root<Ptr<Link>>("head");
  for (std::uint64_t number = 1; number <= kLinks; ++number) {
    head.store(heap().make<Link>(head.load(), number));
  }
  close_heap();
  EXPECT_THROW(head.load(), UsageError);
  std::uint64_t expected = kLinks;
  for (Ptr<Link> at = heap().root<Ptr<Link>>("head").load(); at; at = at.load(&Link::next)) {
    ASSERT_EQ(at.load(&Link::number), expected--);
  }
  EXPECT_EQ(expected, 0U);
}

TEST_F(PtrTest, EvictSavesAndDrops) {
  const auto person = heap().make<Person>("Ada", 36U);
  EXPECT_TRUE(person.is_local());
  person.update([](Person& value) { ++value.number; });
  person.evict();
  EXPECT_FALSE(person.is_local());
  EXPECT_EQ(person.load(&Person::number), 37U);
  EXPECT_EQ(person.load(&Person::name), "Ada");
  EXPECT_TRUE(person.is_local());

  person.free();
  person.free();
  EXPECT_THROW(person.store(Person{}), NotFound);
  EXPECT_THROW(Ptr<Person>().load(), UsageError);
}

TEST_F(PtrTest, AGuardKeepsItsObjectInPlaceThroughEviction) {
  const auto pinned = heap().make<std::string>(pattern(1, 5000));
  const auto guard = pinned.read();
  std::vector<Ptr<std::string>> others;
  others.reserve(6000);
  for (int i = 0; i < 6000; ++i) others.push_back(heap().make<std::string>(pattern(i, 5000)));
  heap().flush();
  EXPECT_TRUE(pinned.is_local());
  EXPECT_EQ(*guard, pattern(1, 5000));

  prefetch(std::span(others).first(100));
  for (int i = 0; i < 100; ++i) EXPECT_EQ(others[i].load(), pattern(i, 5000));
}

TEST_F(PtrTest, GuardsThatPinTheWholeBudgetGetAnError) {
  std::vector<Ptr<std::string>> pointers;
  pointers.reserve(200);
  for (int i = 0; i < 200; ++i) pointers.push_back(heap().make<std::string>(pattern(i, 100'000)));
  std::vector<ReadGuard<std::string>> guards;
  EXPECT_THROW(for (const auto& pointer : pointers) guards.push_back(pointer.read()),
               BudgetExceeded);
  guards.clear();
  EXPECT_EQ(pointers.back().load(), pattern(199, 100'000));
}

TEST_F(PtrTest, MisuseOfGuardsIsAnErrorAndNotAHang) {
  const auto text = heap().make<std::string>("text");
  {
    const auto guard = text.write();
    EXPECT_EQ(text.load(), "text");
    EXPECT_THROW(heap().flush(), UsageError);
    EXPECT_THROW(text.write(), UsageError);
  }
  const auto guard = text.read();
  EXPECT_THROW(text.free(), UsageError);
  EXPECT_EQ(text.load(), "text");
  text.store(std::string(1000, 'x'));
  EXPECT_EQ(text.load(), std::string(1000, 'x'));
  EXPECT_EQ(*guard, "text");
}

}  // namespace
}  // namespace farheap::testing
