// A recovery must take no heap from an owner that is only silent.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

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
  }

  void set_holders(ModelServer::State state) { server(1).state = server(2).state = state; }

  Verdict owner_returns() {
    const protocol::Ownership shown{heap, held.owner_epoch, held.owner_token, held.epoch, held.id};
    return insist(protocol::Watch{.owner = shown}).verdict;
  }

  HeapId heap = 0;
  HeapRecord held;
};

// See journal/bugs/recovery-fences-a-silent-owner.md.
TEST_P(SilentThroughARecovery, KnownBugTheOwnerIsFenced) {
  const Verdict verdict = owner_returns();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(verdict, Verdict::kFenced), "verdict");
}

INSTANTIATE_TEST_SUITE_P(Forced, SilentThroughARecovery, ::testing::Bool());

}  // namespace
}  // namespace farheap::coordinator
