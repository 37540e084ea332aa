// The leader's part in published heaps. sim/hazards/published_test.cpp has real readers.
#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class Versions : public ModelPool {
 protected:
  protocol::HeapReply publish(HeapId heap, std::uint32_t read_width = 0) {
    protocol::Ownership ownership = owner(heap);
    ownership.token = record(heap).owner_token;
    return insist(
        protocol::PublishHeap{.owner = ownership, .name = "table", .read_width = read_width});
  }
  protocol::HeapReply open_to_read(LinkId link = kClient) {
    return insist(protocol::OpenPublished{.name = "table", .reader = {7, "reader"}}, link);
  }
  /// The most copies that one server has, less the fewest.
  std::size_t unevenness(HeapId heap) const {
    std::map<ServerId, std::size_t> copies;
    for (const protocol::Shard& shard : record(heap).shards) {
      for (const protocol::Member& member : shard.members) ++copies[member.server];
    }
    const auto [least, most] = std::ranges::minmax(copies | std::views::values);
    return most - least;
  }
  void expect_calm() {
    const std::size_t before = transactions_with_writes;
    run_for(90s);
    EXPECT_EQ(transactions_with_writes, before);
  }
};

TEST_F(Versions, NoReaderCanActAsAnOwnerAndNoOtherTenantCanRead) {
  start(3);
  const HeapId heap = open("draft");
  ASSERT_EQ(publish(heap).verdict, Verdict::kOk);
  EXPECT_EQ(ask(protocol::CloseHeap{.owner = owner(heap), .destroy = true}).verdict,
            Verdict::kFenced);
  EXPECT_EQ(open_to_read(kStranger).verdict, Verdict::kNotFound);
  EXPECT_FALSE(ask(protocol::RenewLease{.heap = heap}, kStranger).record);
  EXPECT_EQ(open_to_read().verdict, Verdict::kOk);
}

TEST_F(Versions, ANumberIsNeverUsedAgain) {
  start(3);
  publish(open("one"));
  const HeapId second = open("two");
  publish(second);
  ASSERT_EQ(insist_on("heap.remove", {{"heap", "table@2"}, {"force", true}}).verdict, Verdict::kOk);
  // A new leader takes removals in the order of their IDs, and these come after.
  HeapRecord removed{.tenant = "default", .name = "scratch", .epoch = 2};
  removed.removed = true;
  for (removed.heap = UINT64_MAX; removed.heap > UINT64_MAX - 10'100; --removed.heap)
    store.entries["heap1/" + hex_id(removed.heap)] = protocol::encode(removed);
  for (int life = 0; life < 2; ++life) {
    restart_coordinator(0);
    run_for(2s);
  }
  EXPECT_EQ(protocol::shown_name(publish(open("three")).record.value()), "table@3");
}

TEST_F(Versions, ANumberIsNotUsedAgainThoughEtcdHasLostItsRemoval) {
  start(3);
  publish(open("one"));
  const testing::MemoryStore backup = store;
  publish(open("two"));
  ASSERT_EQ(insist_on("heap.remove", {{"heap", "table@2"}, {"force", true}}).verdict, Verdict::kOk);
  restart_coordinator(0);
  run_for(2s);
  store = backup;
  restart_coordinator(0);
  run_for(2s);
  ASSERT_EQ(recover().verdict, Verdict::kOk);
  restart_coordinator(0);
  run_for(2s);
  EXPECT_EQ(protocol::shown_name(publish(open("three")).record.value()), "table@3");
}

TEST_F(Versions, ASilentServersReleasedCopiesHoldNothingUp) {
  start(3);
  const HeapId first = open("one", kMiB);
  publish(first);
  ASSERT_EQ(open_to_read().verdict, Verdict::kOk);
  const HeapId second = open("two", kMiB);
  publish(second);
  const HeapId draft = open("draft", kMiB);
  ASSERT_EQ(insist(protocol::CloseHeap{.owner = owner(draft)}).verdict, Verdict::kOk);
  run_for(1s);
  const std::set<ServerId> holders = members(draft);
  const auto silent = std::ranges::find_first_of(holders, members(second));
  ASSERT_NE(silent, holders.end());
  server(*silent).state = ModelServer::State::kPaused;
  run_for(protocol::RenewLease::kLeaseTime + 10s);
  ASSERT_FALSE(settled(second));
  ASSERT_FALSE(settled(draft));
  EXPECT_TRUE(record(first).removed);
  EXPECT_THAT(call("server.show", {{"server", hex_id(*silent)}}).body,
              ::testing::HasSubstr(R"("awaits_return":true)"));
  ASSERT_EQ(open("draft"), draft);
  EXPECT_EQ(publish(draft).verdict, Verdict::kOk);
  EXPECT_TRUE(settled(draft));
}

TEST_F(Versions, AnOldOneStaysWhileTheNextIsOutOfReach) {
  policy.rebalance = false;
  start(2);
  const HeapId first = open("one", kMiB);
  publish(first);
  ASSERT_EQ(open_to_read().verdict, Verdict::kOk);
  publish(open("two", kMiB));
  server(1).state = ModelServer::State::kPaused;
  run_for(2 * protocol::RenewLease::kLeaseTime);
  EXPECT_FALSE(record(first).removed);
  server(1).state = ModelServer::State::kRunning;
  run_for(10s);
  EXPECT_TRUE(record(first).removed);
}

TEST_F(Versions, NoLeaseRunsOutWhileEtcdIsAway) {
  start(3);
  const HeapId first = open("one");
  publish(first);
  ASSERT_EQ(open_to_read().verdict, Verdict::kOk);
  publish(open("two"));
  nodes[0].reaches_store = false;
  run_for(2 * protocol::RenewLease::kLeaseTime);
  nodes[0].reaches_store = true;
  run_for(protocol::RenewLease::kLeaseTime - 5s);
  EXPECT_FALSE(record(first).removed);
  run_for(15s);
  EXPECT_TRUE(record(first).removed);
}

TEST_F(Versions, TheCurrentOneComesBackToAnEmptyEtcd) {
  start(3);
  publish(open("one"));
  const HeapId second = open("two");
  publish(second);
  run_for(1s);
  store = {};
  restart_coordinator(0);
  run_for(5s);
  recover();
  const protocol::HeapReply reply = open_to_read();
  ASSERT_TRUE(reply.record);
  EXPECT_EQ(protocol::shown_name(reply.record.value_or(HeapRecord{})), "table@2");
}

TEST_F(Versions, TheCurrentOneComesBackToAnEmptyEtcdWithItsWidth) {
  start(12);
  const HeapId heap = open("draft", kMiB);
  publish(heap, 12);
  run_for(20s);
  store = {};
  restart_coordinator(0);
  run_for(5s);
  recover();
  run_for(90s);
  EXPECT_EQ(members(heap).size(), 12U);
}

TEST_F(Versions, OneIsSpreadEvenlyOverItsWidthAndStaysSo) {
  start(40);
  for (int other = 0; other < 10; ++other) open(std::to_string(other), (1 + other) * 100 * kKiB);
  const HeapId heap = open("draft", kMiB);
  ASSERT_LT(members(heap).size(), 12U);
  publish(heap, 32);
  run_for(60s);
  EXPECT_EQ(members(heap).size(), 32U);
  EXPECT_EQ(unevenness(heap), 0U);
  expect_calm();

  kill(*members(heap).begin());
  run_for(90s);
  EXPECT_GE(members(heap).size(), 32U);
  EXPECT_LE(unevenness(heap), 1U);
  EXPECT_TRUE(settled(heap));
  expect_calm();

  const HeapId next = open("draft", kMiB);
  publish(next);
  run_for(60s);
  EXPECT_EQ(members(next).size(), 32U);
}

TEST_F(Versions, AWidthBeyondThePoolTakesInEachServerThatJoins) {
  policy.rebalance = false;
  start(0);
  for (int i = 0; i < 12; ++i) add_server(i % 2 == 0 ? "left" : "right");
  run_for(5s);
  const HeapId heap = open("draft", kMiB);
  publish(heap, UINT32_MAX);
  run_for(30s);
  EXPECT_EQ(members(heap).size(), 12U);
  EXPECT_LE(unevenness(heap), 1U);
  add_server("left");
  run_for(30s);
  EXPECT_EQ(members(heap).size(), 13U);
  for (const protocol::Shard& shard : record(heap).shards)
    EXPECT_NE(shard.members[0].server % 2, shard.members[1].server % 2);
  expect_calm();
}

TEST_F(Versions, OneWhoseReadersKeepServersHotWidensUntilTheyAreNot) {
  constexpr double kCoresWanted = 12;
  start(64);
  const HeapId heap = open("draft", 16 * kKiB);
  publish(heap);
  double hottest = 0;
  run_for(120s, [&] {
    std::map<ServerId, double> cores;
    const HeapRecord now_stored = record(heap);
    for (const protocol::Shard& shard : now_stored.shards) {
      for (const protocol::Member& member : shard.members) {
        if (member.complete()) cores[member.server] += kCoresWanted / 2 / policy.shard_count;
      }
    }
    hottest = std::ranges::max(cores | std::views::values);
    for (ServerId id = 1; id <= servers.size(); ++id) {
      const auto percent = static_cast<std::uint32_t>(100 * std::min(cores[id], 1.0));
      server(id).busy_percent = percent;
      if (percent < protocol::kHotPercent || (now - Instant{}) % 250ms != 0ms) continue;
      leader().machine->receive(id, protocol::LoadReport{.heaps = {{heap, 10 * percent}}}, now);
    }
  });
  EXPECT_LT(100 * hottest, protocol::kHotPercent);
  EXPECT_LE(members(heap).size(), 40U);
}

TEST_F(Versions, ReadersAreBoundedAndCanAllOpenTheNextVersion) {
  policy.most_readers = 6;
  start(3);
  const auto open_as = [&](std::uint64_t token) {
    return insist(protocol::OpenPublished{.name = "table", .reader = {token}}).verdict;
  };
  const HeapId first = open("one");
  publish(first);
  for (const std::uint64_t token : {1, 2, 3, 3}) EXPECT_EQ(open_as(token), Verdict::kOk);
  EXPECT_EQ(open_as(4), Verdict::kPoolFull);
  publish(open("two"));
  for (const std::uint64_t token : {4, 5, 6}) EXPECT_EQ(open_as(token), Verdict::kOk);
  publish(open("three"));
  EXPECT_EQ(open_as(7), Verdict::kPoolFull);
  ask(protocol::RenewLease{.heap = first, .reader = {1}, .is_leaving = true});
  EXPECT_EQ(open_as(7), Verdict::kOk);
}

// Each kind is sent as the heap's owner would send it, so a kind that is added later is tried too.
TEST_F(Versions, AReadOnlyKeyOpensAndRenewsAndEveryOtherMessageIsRefused) {
  start(3);
  const HeapId version = open("draft");
  publish(version);
  const HeapId live = open("live");
  run_for(5s);
  const auto before = std::pair(record(version), record(live));
  std::size_t denied = 0;
  const auto try_kind = [&]<class Message>(Message message) {
    if constexpr (requires { message.owner.token; }) {
      message.owner = owner(live);
      message.owner.token = record(live).owner_token;
    }
    if constexpr (requires { message.name = "live"; }) message.name = "live";
    if constexpr (requires { message.destroy; }) message.destroy = true;
    if constexpr (requires { message.take_over; }) message.take_over = true;
    if constexpr (requires { message.heap = live; }) message.heap = live;
    const protocol::HeapReply reply = ask(message, kReadOnly);
    EXPECT_FALSE(reply.record) << typeid(Message).name();
    if constexpr (std::is_same_v<Message, protocol::OperatorCall>) {
      EXPECT_EQ(std::get<protocol::OperatorReply>(inboxes[kReadOnly].at(0)).verdict,
                Verdict::kDenied);
    } else if (!inboxes[kReadOnly].empty() && !std::is_same_v<Message, protocol::OpenPublished> &&
               !std::is_same_v<Message, protocol::RenewLease>) {
      EXPECT_EQ(reply.verdict, Verdict::kDenied) << typeid(Message).name();
      ++denied;
    }
  };
  [&]<class... Kind>(std::type_identity<std::variant<Kind...>>) {
    (try_kind(Kind{}), ...);
  }(std::type_identity<protocol::ControlMessage>{});
  EXPECT_GE(denied, 17U);
  run_for(5s);
  EXPECT_TRUE(before == std::pair(record(version), record(live)));
  EXPECT_EQ(status().heaps, 2U);
  EXPECT_TRUE(open_to_read(kReadOnly).record);
  EXPECT_TRUE(ask(protocol::RenewLease{.heap = version, .reader = {7}}, kReadOnly).record);
}

}  // namespace
}  // namespace farheap::coordinator
