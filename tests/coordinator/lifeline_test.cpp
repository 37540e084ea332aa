// What passes for proof that a server has ended, on real sockets.
#include "coordinator/lifeline.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <filesystem>
#include <optional>

#include "transport/listener.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

class LifelineTest : public ::testing::Test {
 protected:
  void SetUp() override {
    listener.emplace(loop, transport::Endpoint::parse("127.0.0.1:0"), secret,
                     [this](auto connection) { accepted = std::move(connection); });
    lifeline.emplace(
        loop, listener->endpoint(), secret, [] { return false; }, [this] { ended = true; });
    ASSERT_TRUE(run_until([&] { return accepted != nullptr; }));
  }

  bool run_until(const std::function<bool()>& reached) {
    for (const Instant end = Clock::now() + 30s; !reached() && Clock::now() < end;) {
      loop.run_once(10ms);
    }
    return reached();
  }

  /// Makes every socket send a reset when it is closed.
  static void reset_on_close() {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const linger at_once{.l_onoff = 1, .l_linger = 0};
      setsockopt(std::stoi(entry.path().filename()), SOL_SOCKET, SO_LINGER, &at_once,
                 sizeof at_once);
    }
  }

  transport::EventLoop loop;
  const transport::Credentials secret = transport::Credentials::generate_pool_secret();
  std::unique_ptr<transport::Connection> accepted;
  std::optional<transport::Listener> listener;
  std::optional<Lifeline> lifeline;
  bool ended = false;
};

TEST_F(LifelineTest, AnOrderlyCloseAndAClosedPortAreProof) {
  accepted.reset();
  listener.reset();
  EXPECT_TRUE(run_until([&] { return ended; }));
}

TEST_F(LifelineTest, AResetAndAClosedPortAreNotSinceAFirewallGivesBoth) {
  reset_on_close();
  accepted.reset();
  listener.reset();
  ASSERT_TRUE(run_until([&] { return lifeline->finished(); }));
  EXPECT_FALSE(ended);
}

TEST_F(LifelineTest, AServerThatHangsUpAndLivesIsDialledAgain) {
  accepted.reset();
  ASSERT_TRUE(run_until([&] { return accepted != nullptr; }));
  EXPECT_FALSE(ended);
}

}  // namespace
}  // namespace farheap::coordinator
