// Who runs a runtime's event loop, as threads come to take turns, stall and go.
#include <gtest/gtest.h>

#include <array>
#include <future>
#include <thread>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "runtime/background.hpp"

namespace farheap::runtime {
namespace {

class StreamRolesTest : public testing::Test {
 protected:
  /// The turns are taken on the smallest stack that a task can have.
  std::jthread take_turns() {
    return std::jthread([this](const std::stop_token& stop) {
      TaskGroup(0).spawn([&] {
        while (!stop.stop_requested()) {
          const Instant now = Clock::now();
          if (roster_.attend(0, now).fills_cores) background_.streams().take_turn({.now = now});
        }
      });
    });
  }

  bool ask_in_loop(const std::function<bool()>& question) {
    const auto answer = std::make_shared<std::promise<bool>>();
    background_.loop().post([&question, answer] { answer->set_value(question()); });
    return answer->get_future().get();
  }
  bool is_loop_in_background() {
    return ask_in_loop([this] { return background_.is_this_thread(); });
  }
  void wait_until_relieved() {
    while (is_loop_in_background()) std::this_thread::yield();
  }
  bool is_chore_in_background() {
    const auto answer = std::make_shared<std::promise<bool>>();
    background_.spawn([this, answer] {
      yield();
      answer->set_value(background_.is_this_thread());
    });
    return answer->get_future().get();
  }

  Roster roster_{1, 1};
  Background background_{roster_};
};

TEST_F(StreamRolesTest, TheLoopGoesToAThreadThatTakesTurnsAndComesBack) {
  EXPECT_TRUE(is_loop_in_background());
  {
    const std::jthread thread = take_turns();
    wait_until_relieved();
    EXPECT_TRUE(is_chore_in_background());
    background_.call([this] { EXPECT_TRUE(background_.is_this_thread()); });
  }
  EXPECT_TRUE(is_loop_in_background());
}

TEST_F(StreamRolesTest, ACallbackHasMoreStackThanTheTaskThatRunsIt) {
  const std::jthread thread = take_turns();
  const auto goes_deep_in_a_turn = [this] {
    std::array<volatile char, 200 * kKiB> deep{};
    return deep.front() == 0 && !background_.is_this_thread();
  };
  while (!ask_in_loop(goes_deep_in_a_turn)) std::this_thread::yield();
}

TEST_F(StreamRolesTest, ChoresGoOnBesideAThreadThatHasStalledInTheLoop) {
  const std::jthread thread = take_turns();
  wait_until_relieved();
  PauseGate gate("streams.turn");
  while (!gate.reached()) background_.loop().wake();
  std::atomic<bool> has_run = false;
  background_.loop().post([&] { has_run = true; });
  EXPECT_TRUE(is_chore_in_background());
  EXPECT_FALSE(has_run);
  gate.release();
  background_.call([&] { EXPECT_TRUE(has_run); });
}

TEST_F(StreamRolesTest, ThreadsThatAttendButDoNoUpkeepRelieveNobody) {
  using namespace std::chrono_literals;
  Instant ahead = Clock::now() + 1h;  // So their attendance never lapses.
  while (!roster_.attend(0, ahead += 20us).fills_cores) {
  }
  for (int round = 0; round < 2; ++round) background_.call([] {});
  ASSERT_TRUE(roster_.fills_cores(Clock::now()));
  EXPECT_FALSE(background_.is_relieved());
}

TEST_F(StreamRolesTest, LongWorkIsLeftToTheBackgroundThread) {
  transport::EventLoop& loop = background_.loop();
  const std::jthread thread = take_turns();
  wait_until_relieved();
  std::promise<bool> was_in_background;
  std::optional<transport::Timer> timer;
  loop.post([&] {
    timer.emplace(loop, [&] {
      if (loop.puts_off_long_work()) return timer->start_at(Clock::now());
      was_in_background.set_value(background_.is_this_thread());
    });
    timer->start_at(Clock::now());
  });
  EXPECT_TRUE(was_in_background.get_future().get());
  background_.call([&] { timer.reset(); });
}

}  // namespace
}  // namespace farheap::runtime
