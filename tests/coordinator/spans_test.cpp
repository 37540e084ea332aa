// What a shard's copies add up to, when servers come and go in the middle of a repair.
#include "coordinator/state/spans.hpp"

#include <gtest/gtest.h>

namespace farheap::coordinator {
namespace {

using namespace protocol;

bool any(ServerId /*server*/) { return true; }

TEST(Spans, AServerThatIsAdmittedAgainKeepsTheSpanThatBridgesAGap) {
  Shard shard{.members = {{3, 6}, {2, 0}}, .ousted = {{1, 0, 4}, {3, 0, 5}, {1, 5, 6}}};
  oust(shard, 2, 1, 8);
  EXPECT_TRUE(covered(shard, [](ServerId id) { return id != 2; }));
}

TEST(Spans, AServerThatComesAndGoesKeepsEverySpan) {
  Shard shard{.members = {{1, 0}, {2, 0}}};
  for (Epoch epoch = 2; epoch < 100; ++epoch) {
    oust(shard, shard.members[1].server, 2 + ((epoch + 1) % 2), epoch);
  }
  EXPECT_TRUE(covered(shard, [](ServerId id) { return id != 1; }));
  EXPECT_EQ(*shard.find_ousted(2), (OustedCopy{2, 0, 2}));
}

TEST(Spans, AFillIsNotCreditedWithWhatItsSourceGainedMeanwhile) {
  // Server 2 pulls from the ousted copy of server 1, which is itself still pulling from server 3.
  Shard shard{.members = {{1, 13, 3}, {2, 14, 1}}, .ousted = {{3, 0, 13}, {1, 13, 14}}};
  finish_fill(shard, 1, 13, 3, 15);
  ASSERT_TRUE(shard.members[0].complete());
  finish_fill(shard, 2, 14, 1, 16);
  Member& late = shard.members[1];
  ASSERT_FALSE(late.complete());
  EXPECT_FALSE(covered(shard, [](ServerId id) { return id == 2; }));
  late.source = best_source(shard, late, any);
  finish_fill(shard, 2, late.since, 1, 17);
  EXPECT_TRUE(late.complete());
}

}  // namespace
}  // namespace farheap::coordinator
