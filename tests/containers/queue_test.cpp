// A `Queue` between threads and tasks.
#include "farheap/queue.hpp"

#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using QueueTest = SmallHeapTest;

TEST_F(QueueTest, EachElementGoesToOneConsumerInOrder) {
  struct Message {
    std::uint64_t producer = 0;
    std::uint64_t number = 0;
    std::array<char, 80> body{};
  };
  constexpr unsigned kProducers = 3;
  constexpr std::uint64_t kEach = 100'000;
  auto queue = heap().root<Queue<Message>>("queue");
  std::atomic<std::uint64_t> taken = 0;
  std::atomic<std::uint64_t> sum = 0;
  const auto consume = [&] {
    std::array<std::uint64_t, kProducers> last{};
    while (taken < kProducers * kEach) {
      const std::optional<Message> message = queue.pop_front();
      if (!message) {
        sleep_for(std::chrono::microseconds(100));
        continue;
      }
      EXPECT_GT(message->number, std::exchange(last.at(message->producer), message->number));
      sum += message->number;
      ++taken;
    }
  };
  on_threads(kProducers, [&](unsigned thread) {
    TaskGroup tasks;
    for (std::uint64_t number = 1; number <= kEach; ++number) {
      queue.push_back({thread, number});
      if (number == kEach / 2) tasks.spawn(consume);
      if (number % 40'000 == 0) heap().flush();
    }
    consume();
    tasks.wait();
  });
  EXPECT_EQ(sum, kProducers * kEach * (kEach + 1) / 2);
  EXPECT_TRUE(queue.empty());
}

TEST_F(QueueTest, ConsumedChunksGoBackToThePoolWithoutAFlush) {
  start_pool({.server = {.capacity_bytes = 64U << 20}});
  using Page = std::array<std::uint64_t, 512>;
  auto queue = heap().root<Queue<Page>>("queue");
  // Four times the pool's size passes through.
  for (std::uint64_t number = 0; number < 4 * (64U << 20) / sizeof(Page); ++number) {
    queue.push_back({number});
    if (number >= 100) {
      ASSERT_EQ(queue.pop_front().value().front(), number - 100);
    }
  }
}

}  // namespace
}  // namespace farheap::testing
