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
    auto&& reference = container->front();
    const auto unnamed = [&]() -> auto&& { return std::move(reference); };
    const auto first = container->begin();
    const auto constant = container->cbegin();
    container.reset();
    end();

    for (int round = 0; round < 2; ++round) {
      EXPECT_THROW(unnamed() = T(), UsageError);
      EXPECT_THROW(unnamed().update([](T&) {}), UsageError);
      EXPECT_THROW(static_cast<void>(*first), UsageError);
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
  numbers->evict(0);
  for (int i = 0; i < 9; ++i) numbers->at(i % 3);
  auto cached = numbers->front();
  const auto constant = *numbers->begin();
  std::optional names = heap().temporary<List<std::string>>();
  names->push_back("Ada");
  auto read = names->front();
  numbers.reset();
  names.reset();
  close_heap();

  EXPECT_EQ(std::move(cached).load(), 9);
  EXPECT_EQ(std::move(read).load(), "Ada");
  EXPECT_EQ(constant, 9);
}

TEST_F(EndedContainerTest, ARootNeedsNoHandle) {
  heap().root<Vector<std::string>>("names").push_back("Ada");
  auto name = heap().root<Vector<std::string>>("names")[0];
  const auto first = heap().root<Vector<std::string>>("names").cbegin();
  EXPECT_EQ(std::move(name).load(), "Ada");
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
    names->evict(0);
    const std::jthread ender([&] { names.reset(); });
    EXPECT_EQ(std::move(name).load(), std::to_string(round));
  }
}

}  // namespace
}  // namespace farheap::testing::ended_containers
