// Replies and write-backs that are overtaken by what the program does next.
#include <absl/cleanup/cleanup.h>

#include <future>
#include <numeric>
#include <utility>

#include "base/pause_point.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class LateReply : public FaultTest {
 protected:
  static constexpr Keys kFew{0, 48};

  /// Runs `ask` on a thread that then stops, with its reply in hand, while `overtake` runs. False
  /// if the background thread took the reply instead, in which case `overtake` has not run.
  static bool overtake_reply(FunctionRef<void()> ask, FunctionRef<void()> overtake) {
    static constinit thread_local bool stops = false;
    std::promise<bool> stopped;
    std::promise<void> overtaken;
    const PauseAction hold("fetch.answered", [&] {
      if (!std::exchange(stops, false)) return;
      stopped.set_value(true);
      overtaken.get_future().wait();
    });
    auto asking = std::async(std::launch::async, [&] {
      stops = true;
      const absl::Cleanup report = [&] {
        if (std::exchange(stops, false)) stopped.set_value(false);
      };
      ask();
    });
    const bool is_held = stopped.get_future().get();
    {
      const absl::Cleanup release = [&] { overtaken.set_value(); };
      if (is_held) overtake();
    }
    asking.get();
    return is_held;
  }
};

TEST_F(LateReply, NeverReplacesANewerWriteEvenOneThatWasEvicted) {
  start(2);
  open_with(kFew);
  for (std::uint32_t key = 0; key < kFew.end; ++key) {
    const Keys one{key, key + 1};
    const Version newer = key < 32 ? 2 : kAbsent;
    const auto read = [&] { EXPECT_THAT(table().read(key), ::testing::AnyOf(1, newer)); };
    const auto write = [&] {
      table().write(one, newer);
      if (key >= 16 && key < 40) table().push_out(one);
    };
    while (!overtake_reply(read, write)) table().push_out(one);
  }
  const Tally expected{{2, 32}, {kAbsent, 16}};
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
  std::vector<std::uint32_t> keys(kFew.size());
  std::iota(keys.begin(), keys.end(), 0);
  const auto read = [&] {
    table().map().prefetch(keys);
    EXPECT_THAT(table().read(kFew), ::testing::Each(::testing::AnyOf(1, 2)));
  };
  while (!overtake_reply(read, [&] { table().write(kFew, 2); })) table().push_out(kFew);
  EXPECT_EQ(table().tally(kFew), all(kFew, 2));
}

TEST_F(LateReply, ForAFreedObjectNeverFillsAnother) {
  start(2);
  open();
  for (std::uint32_t key = 0; key < kFew.end; ++key) {
    const auto old = heap().make<std::string>(table().value(key, 1));
    Ptr<std::string> fresh;
    const auto replace = [&] {
      old.free();
      fresh = heap().make<std::string>(table().value(key, 2));
      heap().flush();
    };
    do {
      old.evict();
    } while (!overtake_reply([&] { static_cast<void>(old.exists()); }, replace));
    EXPECT_FALSE(old.exists());
    EXPECT_EQ(fresh.load(), table().value(key, 2));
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
  const std::uint64_t sent_before = heap().stats().total.write_backs;
  auto flush = std::async(std::launch::async, [&] { heap().flush(); });
  ASSERT_TRUE(eventually([&] { return heap().stats().total.write_backs > sent_before; }));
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
