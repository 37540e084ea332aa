// A stand-in, iterator or scan that outlasts its container works, or throws.
#include <gmock/gmock.h>

#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::ended_containers {
namespace {

class EndedContainerTest : public SmallHeapTest {
 protected:
  /// `end` ends the container, and another of its type then gets its memory.
  template <class Container>
  void expect_refusals(std::optional<Container> container, const auto& end) {
    using T = typename Container::value_type;
    container->push_back(T());
    auto copy = container->front();
    auto&& reference = container->front();
    const auto first = container->begin();
    const auto constant = container->cbegin();
    container.reset();
    end();

    for (int round = 0; round < 2; ++round) {
      EXPECT_THROW(copy.load(), UsageError);
      EXPECT_THROW(reference.load(), UsageError);
      EXPECT_THROW(reference.prefetch(), UsageError);
      EXPECT_THROW((*first).load(), UsageError);
      EXPECT_THROW(*first = T(), UsageError);
      EXPECT_THROW(static_cast<void>(*constant), UsageError);
      auto successor = heap().temporary<Container>();
      successor.push_back(T());
      successor.front() = T();
      successor.pop_back();
    }
  }
  template <class Container>
  void expect_refusals_after_each_end() {
    expect_refusals<Container>(heap().temporary<Container>(), [] {});
    expect_refusals<Container>(heap().root<Container>("root"), [&] { heap().remove_root("root"); });
    expect_refusals<Container>(heap().root<Container>("root"), [&] { close_heap(); });
    heap().remove_root("root");
  }
};

TEST_F(EndedContainerTest, WhatOutlastsItThrows) {
  expect_refusals_after_each_end<Vector<int>>();
  expect_refusals_after_each_end<Queue<std::string>>();
  expect_refusals_after_each_end<List<std::string>>();
}

TEST_F(EndedContainerTest, ACopyThatHasItsValueKeepsIt) {
  std::optional numbers = heap().temporary<Vector<int>>();
  numbers->append({9, 8, 7});
  numbers->front().evict();
  for (int i = 0; i < 9; ++i) numbers->at(i % 3);
  auto cached = numbers->front();
  const auto constant = numbers->front();
  std::optional names = heap().temporary<List<std::string>>();
  names->push_back("Ada");
  auto read = names->front();
  ASSERT_EQ(read.load(), "Ada");
  numbers.reset();
  names.reset();
  close_heap();

  EXPECT_EQ(cached.load(), 9);
  EXPECT_EQ(read.load(), "Ada");
  EXPECT_THROW(std::move(constant).load(), UsageError);  // NOLINT(*-move-const-arg)
}

TEST_F(EndedContainerTest, ARootNeedsNoHandle) {
  heap().root<Vector<std::string>>("names").push_back("Ada");
  auto name = heap().root<Vector<std::string>>("names")[0];
  const auto first = heap().root<Vector<std::string>>("names").cbegin();
  EXPECT_EQ(name.load(), "Ada");
  EXPECT_EQ(*first, "Ada");
}

TEST_F(EndedContainerTest, AScanKeepsATemporary) {
  const auto ones = [&] {
    auto numbers = heap().temporary<Vector<int>>();
    numbers.append(std::vector(100'000, 1));
    return numbers;
  };
  auto scan = ones().scan();
  for (int i = 0; i < 20; ++i) heap().temporary<Vector<int>>().push_back(2);
  heap().flush();
  int sum = 0;
  for (const int one : scan) sum += one;
  EXPECT_EQ(sum, 100'000);
}

TEST_F(EndedContainerTest, ACopyMayBeReadWhileAnotherThreadEndsIt) {
  for (int round = 0; round < 100; ++round) {
    std::optional names = heap().temporary<Vector<std::string>>();
    names->push_back(std::to_string(round));
    auto name = names->front();
    names->front().evict();
    const std::jthread ender([&] { names.reset(); });
    try {
      EXPECT_EQ(name.load(), std::to_string(round));
    } catch (const UsageError&) {  // NOLINT(bugprone-empty-catch): the other thread came first.
    }
  }
}

}  // namespace
}  // namespace farheap::testing::ended_containers
