// A call that throws a plain `Unavailable` has changed nothing. One that may have says so.
#include <array>
#include <ranges>
#include <string>
#include <vector>

#include "farheap/farheap.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults::outcome_unknown {
namespace {

enum class Told { kNothing, kUnavailable, kOutcomeUnknown };

Told told_by(FunctionRef<void()> call) try {
  call();
  return Told::kNothing;
} catch (const OutcomeUnknown&) {
  return Told::kOutcomeUnknown;
} catch (const Unavailable&) {
  return Told::kUnavailable;
}

class CutOffCall : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    open({.timeout = kShortDeadline});
  }
  void pause_servers() {
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
};

TEST_F(CutOffCall, ABatchSaysWhetherItHadBegun) {
  auto map = heap().root<HashMap<int, int>>("map");
  constexpr int kLocal = 1;
  constexpr int kRemote = 2;
  std::string scratch;
  for (const int key : {kLocal, kRemote}) map.put(key, 0);
  map.space().evict(Stored<int>::bytes(kRemote, scratch));
  pause_servers();
  const auto increment = [&](std::array<int, 2> keys) {
    return told_by([&] { map.update_many(keys, [](std::size_t, int& value) { ++value; }); });
  };
  EXPECT_EQ(increment({kRemote, kLocal}), Told::kUnavailable);
  EXPECT_EQ(map.get(kLocal), 0);
  EXPECT_EQ(increment({kLocal, kRemote}), Told::kOutcomeUnknown);
  EXPECT_EQ(map.get(kLocal), 1);
  stage().heal();
}

TEST_F(CutOffCall, SoDoesABatchOfErasures) {
  auto map = heap().root<HashMap<int, int>>("map");
  constexpr int kLocal = 1;
  constexpr int kRemote = 2;
  std::string scratch;
  for (const int key : {kLocal, kRemote}) map.put(key, 0);
  map.space().evict(Stored<int>::bytes(kRemote, scratch));
  pause_servers();
  const auto erase = [&](std::array<int, 2> keys) {
    return told_by([&] { map.erase_many(keys); });
  };
  EXPECT_EQ(erase({kRemote, kLocal}), Told::kUnavailable);
  EXPECT_TRUE(map.contains(kLocal));
  EXPECT_EQ(erase({kLocal, kRemote}), Told::kOutcomeUnknown);
  EXPECT_FALSE(map.contains(kLocal));
  stage().heal();
  insist([&] { EXPECT_TRUE(map.contains(kRemote)); });
}

TEST_F(CutOffCall, SoDoesABatchOfPuts) {
  using Texts = HashMap<int, std::string>;
  auto map = heap().root<Texts>("map");
  map.put(1, "old");
  const Texts::value_type local{1, "new"};
  const Texts::value_type beyond_credit{2, std::string(kMiB, 'x')};
  pause_servers();
  const auto put = [&](std::array<Texts::value_type, 2> entries) {
    return told_by([&] { map.put_many(entries); });
  };
  EXPECT_EQ(put({beyond_credit, local}), Told::kUnavailable);
  EXPECT_EQ(map.get(1), "old");
  EXPECT_EQ(put({local, beyond_credit}), Told::kOutcomeUnknown);
  EXPECT_EQ(map.get(1), "new");
  stage().heal();
  insist([&] { EXPECT_FALSE(map.contains(2)); });
}

// The program's own step stands for a far read that it makes.
TEST_F(CutOffCall, EveryLoopOfChangesDoes) {
  int steps_left = 0;
  const auto step = [&] {
    if (steps_left-- == 0) throw Unavailable("planted");
  };
  const auto expect_told = [&](FunctionRef<void()> call) {
    steps_left = 0;
    EXPECT_EQ(told_by(call), Told::kUnavailable);
    steps_left = 1;
    EXPECT_EQ(told_by(call), Told::kOutcomeUnknown);
  };
  auto texts = heap().root<Vector<std::string>>("texts");
  const auto make_text = [&](int) {
    step();
    return std::string("text");
  };
  expect_told([&] { texts.append(std::views::iota(0, 2) | std::views::transform(make_text)); });
  EXPECT_EQ(texts.size(), 1U);

  auto ints = heap().root<Vector<int>>("ints");
  ints.resize(2 * Vector<int>::kChunkElements);
  expect_told([&] {
    ints.update_chunks([&](std::span<int> chunk) {
      step();
      ++chunk[0];
    });
  });
  EXPECT_EQ(ints.at(0), 1);

  auto list = heap().root<List<int>>("list");
  for (const int element : {1, 2}) list.push_back(element);
  expect_told([&] {
    list.remove_if([&](int) {
      step();
      return true;
    });
  });
  EXPECT_EQ(list.size(), 1U);
}

TEST_F(CutOffCall, ARearrangementThatNeverReachedItsLastStepMayBeRepeated) {
  auto ints = heap().root<Vector<int>>("ints");
  ints.append({1, 2});
  const auto reverse = [&](auto elements) {
    pause_servers();
    std::ranges::reverse(elements);
  };
  EXPECT_EQ(told_by([&] { ints.rearrange(reverse); }), Told::kUnavailable);
  stage().heal();
}

TEST_F(CutOffCall, ADestroyThatIsNotAnsweredMayHaveHappened) {
  Heap doomed = open_heap({.timeout = kShortDeadline}, "doomed");
  stage().pause(kCoordinator);
  EXPECT_EQ(told_by([&] { doomed.destroy(); }), Told::kOutcomeUnknown);
  stage().heal();
}

}  // namespace
}  // namespace farheap::faults::outcome_unknown
