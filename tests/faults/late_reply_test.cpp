// Replies and write-backs that are overtaken by what the program does next.
#include <future>
#include <numeric>
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class LateReply : public FaultTest {
 protected:
  static constexpr auto kDelay = 400ms;
  static constexpr Keys kFew{0, 48};

  /// Runs `ask`, whose replies then stay in the network while later traffic passes them.
  void delay_replies_to(FunctionRef<void()> ask) {
    network().delay("server-*", kMe, kDelay);
    ask();
    network().heal();
  }
};

TEST_F(LateReply, NeverReplacesANewerWriteEvenOneThatWasEvicted) {
  start(2);
  open_with(kFew);
  std::vector<std::uint32_t> keys(kFew.size());
  std::iota(keys.begin(), keys.end(), 0);
  delay_replies_to([&] { table().map().prefetch(keys); });

  table().write({0, 32}, 2);
  table().write({32, 48}, kAbsent);
  table().push_out({16, 40});
  const Tally expected{{2, 32}, {kAbsent, 16}};
  std::this_thread::sleep_for(kDelay);
  EXPECT_EQ(table().tally(kFew), expected);
  table().push_out(kFew);
  EXPECT_EQ(table().tally(kFew), expected);
}

TEST_F(LateReply, OnANetworkThatTurnsSlowReadsSoonStopBeingRepeated) {
  start(2);
  open_with(kKeys);
  EXPECT_EQ(table().tally(kFirstHalf), all(kFirstHalf, 1));
  network().delay("server-*", kMe, 40ms);
  const auto repeats_in = [&](Keys keys) {
    const std::uint64_t before = heap().stats().hedged_reads;
    for (std::uint32_t key = keys.begin; key < keys.end; ++key) EXPECT_EQ(table().read(key), 1);
    return heap().stats().hedged_reads - before;
  };
  repeats_in({1000, 1040});
  EXPECT_LT(repeats_in({1040, 1080}), 20U);
}

TEST_F(LateReply, ToAWaitingThreadDoesNotUndoAnotherThreadsWrite) {
  start(2);
  open_with(kFew);
  network().delay("server-*", kMe, kDelay);
  auto reader = std::async(std::launch::async, [&] { return table().read(kFew); });
  std::this_thread::sleep_for(kDelay / 4);
  table().write(kFew, 2);
  EXPECT_THAT(reader.get(), ::testing::Each(::testing::AnyOf(1, 2)));
  EXPECT_EQ(table().tally(kFew), all(kFew, 2));
}

TEST_F(LateReply, ForAFreedObjectNeverFillsAnother) {
  start(2);
  open();
  const auto make_all = [&](Version version) {
    std::vector<Ptr<std::string>> made;
    made.reserve(kFew.size());
    for (std::uint32_t key = 0; key < kFew.end; ++key)
      made.push_back(heap().make<std::string>(table().value(key, version)));
    return made;
  };
  const auto old = make_all(1);
  for (const auto& pointer : old) pointer.evict();
  delay_replies_to([&] { prefetch(old); });

  for (const auto& pointer : old) pointer.free();
  const auto fresh = make_all(2);
  heap().flush();
  std::this_thread::sleep_for(kDelay);
  for (std::uint32_t key = 0; key < kFew.end; ++key) {
    EXPECT_FALSE(old[key].exists());
    EXPECT_EQ(fresh[key].load(), table().value(key, 2));
  }
}

using WriteBackInFlight = FaultTest;

TEST_F(WriteBackInFlight, IsNotReadFromTheCopyThatLags) {
  start(2);
  open_with(kManyKeys);
  const Ptr<int> freed = heap().make<int>(1);
  heap().flush();

  network().block(kMe, "server-1");
  table().write(kKeys, 2);
  freed.store(2);
  auto flush = std::async(std::launch::async, [&] { heap().flush(); });
  std::this_thread::sleep_for(100ms);
  table().write({0, 500}, 3);
  table().write({500, 1000}, kAbsent);
  freed.free();
  // Reading twice the budget evicts all that may be evicted.
  const Keys rest{kKeys.end, kManyKeys.end};
  EXPECT_EQ(table().tally(rest), all(rest, 1));
  EXPECT_EQ(flush.wait_for(0s), std::future_status::timeout);

  stage().kill(server(0));
  const Tally expected{{3, 500}, {kAbsent, 500}, {2, 1000}};
  EXPECT_EQ(table().tally(kKeys), expected);
  EXPECT_FALSE(freed.exists());

  stage().heal();
  flush.get();
  table().push_out(kKeys);
  EXPECT_EQ(table().tally(kKeys), expected);
  EXPECT_FALSE(freed.exists());
}

}  // namespace
}  // namespace farheap::faults
