// What passes for proof that a server has ended, on real sockets.
#include "coordinator/io/lifeline.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/io/lifelines.hpp"
#include "transport/listener.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

class LifelineTest : public ::testing::Test {
 protected:
  void SetUp() override {
    listener.emplace(
        loop, transport::Endpoint::parse("127.0.0.1:0"), secret, [this](auto connection) {
          accepted = std::move(connection);
          accepted->set_handlers({.on_frame = [this](std::string_view) { greeted = true; }});
        });
    lifeline.emplace(
        loop, 1, 0, listener->endpoint(), [this] { return secret; }, [] { return false; },
        [this] { ended = true; }, [this](bool answered) { answers.push_back(answered); });
    ASSERT_TRUE(run_until([&] { return greeted; }));
  }

  void welcome(std::vector<protocol::ChannelOffer> seen) {
    accepted->send(protocol::encode(protocol::DataReply{0, protocol::Welcome{std::move(seen)}}));
    ASSERT_TRUE(run_until([&] { return accepted->queued_bytes() == 0; }));
  }

  void welcome_directly() {
    welcome({{accepted->segment_bytes(), accepted->peer().port()}});
    ASSERT_TRUE(run_until([&] { return lifeline->is_direct(); }));
  }

  /// Returns whether the lifeline took that for proof.
  bool close_connection_and_port() {
    accepted.reset();
    listener.reset();
    EXPECT_TRUE(run_until([&] { return lifeline->finished(); }));
    return ended;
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
  std::vector<bool> answers;
  bool greeted = false;
  bool ended = false;
};

TEST_F(LifelineTest, AnOrderlyCloseAndAClosedPortAreProof) {
  welcome_directly();
  EXPECT_TRUE(close_connection_and_port());
}

TEST_F(LifelineTest, TheyAreNotIfTheServerSawAProxysPort) {
  welcome({{accepted->segment_bytes(), listener->endpoint().port()}});
  EXPECT_FALSE(close_connection_and_port());
}

TEST_F(LifelineTest, TheyAreNotIfTheServerDoesNotSayWhatItSaw) {
  welcome({});
  EXPECT_FALSE(close_connection_and_port());
}

// The first connection ends at the proxy, and the second is the one that a server would see.
TEST_F(LifelineTest, TheyAreNotIfAProxyHasKeptThePort) {
  const auto onward = transport::Connection::connect(loop, listener->endpoint(), secret, {});
  auto first = std::exchange(accepted, nullptr);
  ASSERT_TRUE(run_until([&] { return accepted != nullptr; }));
  const std::uint32_t seen_bytes = std::exchange(accepted, std::move(first))->segment_bytes();
  welcome({{seen_bytes, accepted->peer().port()}});
  EXPECT_FALSE(close_connection_and_port());
}

TEST_F(LifelineTest, AResetAndAClosedPortAreNotSinceAFirewallGivesBoth) {
  welcome_directly();
  reset_on_close();
  EXPECT_FALSE(close_connection_and_port());
}

TEST_F(LifelineTest, AServerThatHangsUpAndLivesIsDialledAgain) {
  welcome_directly();
  accepted.reset();
  ASSERT_TRUE(run_until([&] { return accepted != nullptr; }));
  EXPECT_FALSE(ended);
}

TEST_F(LifelineTest, ShowsAServerWithinReachOnceItIsWelcomed) {
  EXPECT_TRUE(answers.empty());
  welcome_directly();
  EXPECT_EQ(answers, std::vector{true});
}

TEST_F(LifelineTest, DoesNotTakeAnotherServersAnswerForThat) {
  accepted->send(protocol::encode(
      protocol::DataReply{0, protocol::Refusal{.status = protocol::DataStatus::kWrongServer}}));
  ASSERT_TRUE(run_until([&] { return lifeline->finished(); }));
  EXPECT_EQ(answers, std::vector{false});
  EXPECT_FALSE(ended);
}

TEST_F(LifelineTest, NorThatOfAnotherProcessWithTheSameDisk) {
  accepted->send(protocol::encode(protocol::DataReply{0, protocol::Welcome::for_node({1, 1}, 7)}));
  ASSERT_TRUE(run_until([&] { return !answers.empty(); }));
  EXPECT_EQ(answers, std::vector{false});
}

TEST_F(LifelineTest, TwoServersThatGiveOneAddressEachGetAVerdict) {
  std::vector<std::unique_ptr<transport::Connection>> connections;
  listener.emplace(loop, transport::Endpoint::parse("127.0.0.1:0"), secret, [&](auto connection) {
    transport::Connection* peer = connections.emplace_back(std::move(connection)).get();
    peer->set_handlers({.on_frame = [peer](std::string_view frame) {
      const auto hello = protocol::encode(protocol::DataRequest{0, protocol::Hello{.server = 1}});
      const protocol::Refusal refusal{.status = protocol::DataStatus::kWrongServer};
      peer->send(frame == hello
                     ? protocol::encode(protocol::DataReply{
                           0, protocol::Welcome{std::vector<protocol::ChannelOffer>{{1, 1}}}})
                     : protocol::encode(protocol::DataReply{0, refusal}));
    }});
  });
  std::map<protocol::ServerId, bool> verdicts;
  Lifelines lifelines([](LinkId) { return true; });
  for (const protocol::ServerId id : {1, 2}) {
    lifelines.watch(id, {id, "shared"}, 0, [&](std::function<bool()> is_wanted) {
      return std::make_unique<Lifeline>(
          loop, id, 0, listener->endpoint(), [this] { return secret; }, std::move(is_wanted), [] {},
          [&verdicts, id](bool answered) { verdicts[id] = answered; });
    });
  }
  ASSERT_TRUE(run_until([&] { return verdicts.size() == 2; }));
  EXPECT_TRUE(verdicts[1]);
  EXPECT_FALSE(verdicts[2]);
}

}  // namespace
}  // namespace farheap::coordinator
