// Whether a drain is admitted, and what it costs tenants while it runs.
#include <gmock/gmock.h>

#include <set>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using Drain = ModelPool;

TEST_F(Drain, IsRefusedIfItsFailureDomainCannotHoldItsCopies) {
  for (const char* rack : {"a", "a", "b", "b"}) add_server(rack, 128 * kMiB);
  start(0);
  const HeapId heap = open("a", 9 * kMiB / 4);
  run_for(1s);
  EXPECT_EQ(call("server.drain", {{"server", "server-1"}}).verdict, Verdict::kPoolFull);
  sizes[heap] = kMiB;
  run_for(1s);
  EXPECT_EQ(call("server.drain", {{"server", "server-1"}}).verdict, Verdict::kOk);
}

TEST_F(Drain, IsRefusedIfItWouldLeaveOneFailureDomain) {
  for (const char* rack : {"a", "a", "b"}) add_server(rack);
  start(0);
  open("a", kMiB);
  run_for(1s);
  EXPECT_EQ(call("server.drain", {{"server", "server-3"}}).verdict, Verdict::kPoolFull);
  EXPECT_EQ(call("server.drain", {{"server", "server-1"}}).verdict, Verdict::kOk);
}

TEST_F(Drain, OutlastsALongStallOfTheStoreInWhichItsTargetDies) {
  policy.rebalance = false;
  start(3);
  const HeapId heap = open("a", kMiB);
  const ServerId target = add_server();
  run_for(1s);
  for (ModelServer& model : servers) model.fills = protocol::FillState::kRunning;
  call("server.drain", {{"server", "server-1"}});
  run_for(1s);
  ASSERT_TRUE(members(heap).contains(target));
  nodes[0].reaches_store = false;
  kill(target);
  run_for(kExpectedBackFor + 10s);
  nodes[0].reaches_store = true;
  for (ModelServer& model : servers) model.fills = protocol::FillState::kDone;
  run_for(1min);
  EXPECT_THAT(members(heap), ::testing::ElementsAre(2, 3));
}

TEST_F(Drain, PullsAllButOneShardFromTheMembersThatStay) {
  policy.rebalance = false;
  start(3);
  open("a", kMiB);
  run_for(1s);
  for (ModelServer& model : servers) model.fills = protocol::FillState::kRunning;
  constexpr ServerId kLeaver = 2;
  ASSERT_EQ(call("server.drain", {{"server", hex_id(kLeaver)}}).verdict, Verdict::kOk);
  run_for(1s);
  std::multiset<ServerId> sources;
  for (const ModelServer& model : servers) {
    for (const protocol::FillReport& fill : model.fills_held()) sources.insert(fill.source);
  }
  EXPECT_GT(sources.size(), 8);
  EXPECT_LE(sources.count(kLeaver), 1);
}

TEST_F(Drain, TakesNothingFromAQuotaWithItsThirdCopies) {
  start(3);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 150 * kMiB}});
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  for (ModelServer& model : servers) {
    model.fills = protocol::FillState::kRunning;
    model.fills_take_space = true;
  }
  call("server.drain", {{"server", "server-1"}});
  run_for(1s);
  ASSERT_GT(status().used_bytes, 150 * kMiB);
  const protocol::ReportFull refusal{.owner = owner(heap), .server = 2, .bytes = 4096};
  EXPECT_EQ(insist(refusal).verdict, Verdict::kRetry);
  sizes[heap] = 5 * kMiB / 4;
  run_for(1s);
  EXPECT_EQ(insist(refusal).verdict, Verdict::kPoolFull);
}

}  // namespace
}  // namespace farheap::coordinator
