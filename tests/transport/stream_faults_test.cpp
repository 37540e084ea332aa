// Injected faults on streams, and the rules that describe them.
#include <fstream>

#include "base/random_id.hpp"
#include "farheap/errors.hpp"
#include "link_fixture.hpp"
#include "transport/fault_rules.hpp"

namespace farheap::transport {
namespace {

using StreamFaultsTest = LinkTest;
using testing::ElementsAre;

TEST_F(StreamFaultsTest, DelayHoldsBytesInEachDirection) {
  auto [client, server] = open_link();
  faults.set_rules("to=server delay=20ms; round_trip=30ms");
  Instant start = Clock::now();
  client.connection->send("ping");
  run_until([&] { return !server.frames.empty(); });
  EXPECT_GE(Clock::now() - start, 20ms);
  start = Clock::now();
  server.connection->send("pong");
  run_until([&] { return !client.frames.empty(); });
  EXPECT_GE(Clock::now() - start, 30ms);
}

TEST_F(StreamFaultsTest, JitterAndLossKeepEveryByteInOrder) {
  faults.set_rules("jitter=2ms loss=0.2 duplicate=0.2 reorder=0.2");
  auto [client, server] = open_link();
  std::vector<std::string> frames;
  for (std::uint32_t i = 0; i < 200; ++i) {
    frames.push_back(random_bytes(std::size_t{i} * 500, i));
    client.connection->send(frames.back());
    server.connection->send(frames.back());
  }
  run_until([&] { return server.frames.size() > 50; });
  faults.set_rules("");
  run_until([&] { return client.frames.size() == 200 && server.frames.size() == 200; });
  EXPECT_TRUE(client.frames == frames && server.frames == frames);
}

TEST_F(StreamFaultsTest, WhatIsDelayedBehindAHandshakeIsNoPartOfIt) {
  faults.set_rules("to=server delay=100ms");
  listen();
  const End& client = connect(secret);
  run_until([&] { return client.connection->is_open(); });
  const std::string frame = random_bytes(30'000);
  client.connection->send(frame);
  run_until(
      [&] { return client.closed || (!accepted.empty() && !accepted.back().frames.empty()); });
  ASSERT_FALSE(client.closed);
  EXPECT_TRUE(accepted.back().frames.front() == frame);
}

TEST_F(StreamFaultsTest, AOneWayBlockHoldsOnlyThatWayUntilItHeals) {
  auto [client, server] = open_link();
  faults.set_rules("from=" + process_name() + " to=server block");
  client.connection->send("up");
  client.connection->flush();
  server.connection->send("down");
  run_until([&] { return !client.frames.empty(); });
  client.connection.reset();
  run_for(50ms);
  EXPECT_TRUE(server.frames.empty());
  EXPECT_FALSE(server.closed);
  faults.set_rules("");
  run_until([&] { return server.closed.has_value(); });
  EXPECT_THAT(server.frames, ElementsAre("up"));
}

TEST_F(StreamFaultsTest, ACloseDoesNotCrossAPartition) {
  auto [client, server] = open_link();
  faults.set_rules("from=server block");
  server.connection.reset();
  run_for(50ms);
  EXPECT_FALSE(client.closed);
  faults.set_rules("");
  run_until([&] { return client.closed.has_value(); });
}

TEST_F(StreamFaultsTest, NoConnectionOpensAcrossABlockInEitherDirection) {
  listen();
  for (const char* rule : {"from=server block", "to=server block"}) {
    faults.set_rules(rule);
    const End& client = connect(secret);
    run_for(50ms);
    EXPECT_FALSE(client.connection->is_open());
    faults.set_rules("between=server and=someone-else block");
    run_until([&] { return client.connection->is_open(); });
  }
}

TEST_F(StreamFaultsTest, RulesFollowAFile) {
  const std::string path = testing::TempDir() + "faults-" + std::to_string(random_id());
  faults.follow_file(path);
  EXPECT_EQ(faults.generation(), 0);
  const auto blocked = [&] { return faults.rules()->toward_listener("a", "server").blocked; };
  std::ofstream(path) << "from=a block\n";
  while (!blocked()) run_for(1ms);
  std::filesystem::remove(path);
  while (blocked()) run_for(1ms);
}

TEST(FaultRulesTest, RulesMatchNamesAndCombine) {
  const FaultRules rules(
      "between=server-* and=c1 delay=1ms loss=0.5\nto=server-2 loss=0.5;round_trip=10us");
  EXPECT_EQ(rules.toward_listener("c1", "server-2"), (Impairment{.delay = 1ms, .loss = 0.75}));
  EXPECT_EQ(rules.toward_client("c1", "server-2"), (Impairment{.delay = 1010us, .loss = 0.5}));
  EXPECT_EQ(rules.toward_listener("c10", "server-1"), Impairment{});
}

TEST(FaultRulesTest, AMisspeltRuleIsNamed) {
  for (const char* rule :
       {"dealy=1ms", "delay=1", "loss=2", "loss=nan", "from=", "seed=x", "block=no"}) {
    EXPECT_THROW(FaultRules{rule}, InvalidArgument) << rule;
  }
  EXPECT_THAT([] { FaultRules("dealy=1ms"); },
              testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr("dealy")));
}

}  // namespace
}  // namespace farheap::transport
