// A recovery takes no heap from an owner that is only silent.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using ::testing::HasSubstr;

/// The parameter says whether the recovery is forced, with the heap's servers away.
class SilentThroughARecovery : public ModelPool, public ::testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    policy.rebalance = false;
    start(2);
    heap = open("a", kMiB);
    for (int count = 0; count < 3; ++count) add_server();
    run_for(2s);
    held = insist(protocol::Watch{.owner = owner(heap), .has_lifeline = true}).record.value();
    run_for(1s);
    // The newest roll has a record that no server has.
    protocol::Roll later = server(3).rolls.held().value();
    ++later.number;
    later.notes[protocol::Roll::Note::kDigest] ^= 1;
    server(3).rolls.offer(later);
    if (GetParam()) set_holders(ModelServer::State::kPaused);
    restart_coordinator(0);
    run_for(2s);
    ASSERT_EQ(recover(/*force=*/GetParam()).verdict, Verdict::kOk);
    run_for(2s);
    set_holders(ModelServer::State::kRunning);
    run_for(1min);
    ASSERT_EQ(record(heap), held);
  }

  void set_holders(ModelServer::State state) { server(1).state = server(2).state = state; }

  Verdict owner_returns() {
    const protocol::Ownership shown{heap, held.owner_epoch, held.owner_token, held.epoch, held.id};
    return insist(protocol::Watch{.owner = shown}).verdict;
  }

  void expect_that_it_goes_on() {
    run_for(2s);
    EXPECT_TRUE(status().healthy());
    EXPECT_TRUE(protocol::lists_ancestor(server(1).records.at(heap), held));
  }

  HeapId heap = 0;
  HeapRecord held;
};

TEST_P(SilentThroughARecovery, TheOwnerKeepsItsHeap) {
  const protocol::HeapReply reply = insist(protocol::OpenHeap{.name = "a", .token = 99}, kRival);
  EXPECT_EQ(reply.verdict, Verdict::kInUse);
  EXPECT_THAT(reply.message, HasSubstr("heap release"));
  EXPECT_THAT(call("heap.accept_loss", {{"heap", "a"}}).body, HasSubstr("heap release"));
  restart_coordinator(0);
  run_for(1min);
  EXPECT_EQ(record(heap), held);
  EXPECT_EQ(owner_returns(), Verdict::kOk);
  expect_that_it_goes_on();
  EXPECT_EQ(owner_returns(), Verdict::kOk);
}

TEST_P(SilentThroughARecovery, TheHeapIsRepairedThoughAServerFailsWhileItWaits) {
  EXPECT_EQ(status().frozen_for_owners, 1U);
  server(1).state = ModelServer::State::kPaused;
  restart_coordinator(0);
  run_for(10s);
  EXPECT_EQ(owner_returns(), Verdict::kOk);
  run_for(10s);
  EXPECT_EQ(status().frozen_heaps, 0U);
  EXPECT_FALSE(members(heap).contains(1));
  EXPECT_EQ(owner_returns(), Verdict::kOk);
}

TEST_P(SilentThroughARecovery, TheHeapGoesOnOnceTheOwnerHasEnded) {
  server(1).ended_owner = held.owner_token;
  expect_that_it_goes_on();
  EXPECT_EQ(insist(protocol::OpenHeap{.name = "a", .token = 99}, kRival).verdict, Verdict::kOk);
}

TEST_P(SilentThroughARecovery, AnOperatorCanReleaseTheHeap) {
  EXPECT_EQ(insist_on("heap.release", {{"heap", "a"}, {"owner_epoch", held.owner_epoch}}).verdict,
            Verdict::kOk);
  expect_that_it_goes_on();
  EXPECT_EQ(owner_returns(), Verdict::kFenced);
}

TEST_P(SilentThroughARecovery, AnOpenerThatAsksToReplacesTheOwner) {
  protocol::OpenHeap request{.name = "a", .token = 99};
  request.replace_after_ms = 0;
  EXPECT_EQ(insist(request, kRival).verdict, Verdict::kOk);
  expect_that_it_goes_on();
  EXPECT_EQ(owner_returns(), Verdict::kFenced);
}

TEST_P(SilentThroughARecovery, ATakeoverFencesTheOwnerInTheFirstNewRecord) {
  const protocol::OpenHeap request{.name = "a", .take_over = true, .token = 99};
  const HeapRecord taken = insist(request, kRival).record.value();
  EXPECT_EQ(taken.epoch, held.epoch + 1);
  EXPECT_EQ(taken.owner_epoch, held.owner_epoch + 1);
  expect_that_it_goes_on();
  EXPECT_EQ(owner_returns(), Verdict::kFenced);
}

TEST_P(SilentThroughARecovery, AnOwnerThatALostOpenHadReplacedIsNotWaitedFor) {
  const protocol::Ownership later{heap, held.owner_epoch + 1, 99, held.epoch + 1, held.id + 2};
  insist(protocol::Watch{.owner = later}, kRival);
  run_for(5s);
  expect_that_it_goes_on();
  EXPECT_EQ(owner_returns(), Verdict::kFenced);
}

INSTANTIATE_TEST_SUITE_P(Forced, SilentThroughARecovery, ::testing::Bool());

class WithALostRecord : public SilentThroughARecovery {
 protected:
  Verdict owner_shows_it() {
    restart_coordinator(0);
    run_for(5s);
    held.epoch += 2;
    held.id += 2;
    owner_returns();
    run_for(2s);
    return owner_returns();
  }
};
using WithALostRecordAndEveryServer = WithALostRecord;
using WithALostRecordAndServersAway = WithALostRecord;

TEST_P(WithALostRecordAndEveryServer, TheOwnerGoesOn) {
  EXPECT_EQ(owner_shows_it(), Verdict::kOk);
  EXPECT_EQ(protocol::lineage_of(record(heap), held), protocol::Lineage::kDescendant);
  expect_that_it_goes_on();
}

// See journal/bugs/recovery-fences-a-silent-owner.md.
TEST_P(WithALostRecordAndServersAway, KnownBugTheOwnerIsFenced) {
  const Verdict verdict = owner_shows_it();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(verdict, Verdict::kFenced), "verdict");
}

INSTANTIATE_TEST_SUITE_P(Forced, WithALostRecordAndEveryServer, ::testing::Values(false));
INSTANTIATE_TEST_SUITE_P(Forced, WithALostRecordAndServersAway, ::testing::Values(true));

}  // namespace
}  // namespace farheap::coordinator
