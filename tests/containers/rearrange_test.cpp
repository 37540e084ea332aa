// sort() and rearrange() lose no element, whatever cuts them short.
#include <numeric>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "farheap/queue.hpp"
#include "farheap/vector.hpp"

namespace farheap::testing::rearrange {
namespace {

struct Wide {
  std::uint64_t number = 0;
  std::array<std::uint64_t, 31> padding{};

  friend auto operator<=>(const Wide&, const Wide&) = default;
};

// Either kind makes about twice the local budget.
constexpr std::uint64_t kWides = 60'000;
constexpr std::uint64_t kTexts = 3000;

template <class T>
T element(std::uint64_t number) {
  if constexpr (std::is_same_v<T, Wide>) {
    return {number * 0x9E3779B97F4A7C15ULL};
  } else {
    return pattern(number, 8 + number * 7919 % 10'000);
  }
}

template <class Far>
auto contents(const Far& far) {
  std::vector<typename Far::value_type> all;
  for (const auto& value : far.scan()) all.push_back(value);
  return all;
}

// Each step adds an element that no flush covers, and turns the order round.
template <class T>
void play(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto far = heap.root<Vector<T>>("sequence");
  const PauseAction count("undo.written", [&] { ++progress.started; });
  for (bool up = round % 2 == 0;; up = !up) {
    far.push_back(element<T>(far.size()));
    far.sort([up](const T& a, const T& b) { return up ? a < b : b < a; });
    far.rearrange([&] {
      for (std::uint64_t i = 0; i < 200; ++i, ++progress.started) {
        swap(far[i], far[far.size() - 1 - i * (far.size() / 400)]);
        far.evict(i);
      }
    });
  }
}
const VictimRole kSortWides("sort-wides", play<Wide>);
const VictimRole kSortTexts("sort-texts", play<std::string>);

class RearrangeTest : public SmallHeapTest {
 protected:
  template <class T>
  void check_crashes(const VictimRole& role, std::uint64_t size) {
    const std::uint64_t chunks = size / Vector<T>::kChunkElements + 1;
    for (std::uint64_t i = 0; i < size; ++i) open<T>().push_back(element<T>(i));
    // In a sort, at its end, in a rearrangement, and while the next copy is made.
    for (const std::uint64_t steps : {chunks * 3 / 4, chunks, chunks + 100, chunks + 201}) {
      SCOPED_TRACE(steps);
      close_heap();
      Victim(role, steps).kill_when([&](const Progress& now) { return now.started >= steps; });
      std::vector<T> found = contents(open<T>());
      ASSERT_GE(found.size(), size);
      std::vector<T> model;
      while (model.size() < found.size()) model.push_back(element<T>(model.size()));
      std::ranges::sort(found);
      std::ranges::sort(model);
      ASSERT_TRUE(found == model);
      EXPECT_LE(open<T>().space().count(), found.size() / Vector<T>::kChunkElements + 2);
    }
  }
  template <class T>
  Vector<T> open() {
    return heap().root<Vector<T>>("sequence");
  }
};

TEST_F(RearrangeTest, ACrashLosesNoPackedElement) { check_crashes<Wide>(kSortWides, kWides); }
TEST_F(RearrangeTest, ACrashLosesNoSeparateElement) {
  check_crashes<std::string>(kSortTexts, kTexts);
}

TEST_F(RearrangeTest, AWriteAfterASortIsNotUndone) {
  auto far = open<int>();
  far.append({3, 1, 2});
  far.sort();
  far[0] = 7;
  far.evict(0);
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_EQ(contents(successor.root<Vector<int>>("sequence")), (std::vector{7, 2, 3}));
}

TEST_F(RearrangeTest, TheCopyThatACrashLeftInFormatTwoIsWrittenBack) {
  const auto bytes = [](const auto& numbers) {
    return std::string(reinterpret_cast<const char*>(&numbers), sizeof numbers);
  };
  const std::vector<std::string> copied{"first", "", pattern(1, 100'000)};
  open<std::string>().append({"half", "half", "sorted"});
  const ObjectSpace space = open<std::string>().space();
  for (std::uint64_t i = 0; i < copied.size(); ++i) space.put('\1' + bytes(i), copied[i]);
  space.put("u", bytes(std::array<std::uint64_t, 3>{0, copied.size(), 1}));
  close_heap();
  EXPECT_TRUE(contents(open<std::string>()) == copied);
  EXPECT_EQ(open<std::string>().space().count(), copied.size() + 1);
}

TEST_F(RearrangeTest, ElementsOfAnyLengthComeBackFromTheCopy) {
  std::vector<std::string> model{"", pattern(0, 3 * kMaxChunkBytes), ""};
  for (std::size_t less = 0; less < 12; ++less)
    model.push_back(pattern(less, kMaxChunkBytes - less));
  auto far = open<std::string>();
  far.append(model);
  const auto reverse_and_throw = [&](auto elements) {
    std::reverse(elements.begin(), elements.end());
    throw std::runtime_error("cut short");
  };
  EXPECT_THROW(far.rearrange(reverse_and_throw), std::runtime_error);
  EXPECT_TRUE(contents(far) == model);
  far.sort();
  std::ranges::sort(model);
  EXPECT_TRUE(contents(far) == model);
}

TEST_F(RearrangeTest, AnExceptionLosesNoElement) {
  std::vector<int> model(1'000'000);
  std::iota(model.begin(), model.end(), 0);
  auto far = heap().temporary<Vector<int>>();
  far.append(model);
  const auto rotate_and_nest = [&](auto all) {
    std::rotate(all.begin(), all.begin() + 10, all.begin() + 10'000);
    far.sort();
  };
  EXPECT_THROW(far.rearrange(rotate_and_nest), UsageError);
  EXPECT_TRUE(contents(far) == model);

  const auto greater_until_merging = [&](int a, int b) {
    if (std::max(a, b) == 900'000 && std::min(a, b) < 600'000)
      throw std::runtime_error("cut short");
    return a > b;
  };
  EXPECT_THROW(far.sort(greater_until_merging), std::runtime_error);
  int written = 0;
  const PauseAction count("undo.written", [&] {
    if (++written == 21) throw std::runtime_error("cut short");
  });
  EXPECT_THROW(far.sort(std::greater()), std::runtime_error);
  far.sort();
  EXPECT_TRUE(contents(far) == model);
}

TEST_F(RearrangeTest, AnUndoThatFailsIsFinishedByTheNextCall) {
  std::vector<int> model(100'000);
  std::iota(model.begin(), model.end(), 0);
  auto far = open<int>();
  far.append(model);
  {
    const PauseAction fail("undo.written", [] { throw Unavailable("planted"); });
    const auto reverse_and_throw = [&](auto elements) {
      std::reverse(elements.begin(), elements.end());
      throw std::runtime_error("cut short");
    };
    EXPECT_THROW(far.rearrange(reverse_and_throw), Unavailable);
    EXPECT_THROW(far.at(50'000), Unavailable);
  }
  EXPECT_EQ(far.at(50'000), 50'000);
  EXPECT_TRUE(contents(far) == model);
}

TEST_F(RearrangeTest, SortsAnyElementsInSeveralPasses) {
  const auto check = [&](auto far, auto model) {
    far.append(model);
    far.sort();
    std::sort(model.begin(), model.end());
    EXPECT_TRUE(contents(far) == model);
    EXPECT_LE(far.space().count(), model.size() + 1);
  };
  Dice dice(1);
  // Only two of these runs fit in memory at once.
  std::vector<std::string> large(45);
  std::ranges::generate(large, [&] { return pattern(dice(), dice.below(500'000)); });
  check(heap().root<Vector<std::string>>("large"), large);
  std::vector<Person> people(50'000);
  std::ranges::generate(people, [&] { return Person{std::to_string(dice.below(999)), dice()}; });
  check(heap().root<Vector<Person>>("people"), people);
  check(heap().root<Vector<bool>>("flags"), std::vector{true, false, true, false});

  auto queue = heap().root<Queue<std::uint64_t>>("queue");
  for (int i = 0; i < 1234; ++i) queue.push_back(0), queue.pop_front();
  std::vector<std::uint64_t> numbers(300'000);
  std::ranges::generate(numbers, std::ref(dice));
  check(queue.share(), numbers);
}

}  // namespace
}  // namespace farheap::testing::rearrange
