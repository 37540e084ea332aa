// Restarted copies in shards that have no complete member.
#include <gtest/gtest.h>

#include "server/replica/copy_check.hpp"

namespace farheap::server {
namespace {

/// A copy that has taken the first owner's writes up to that one, and has then been away.
protocol::CopyState away_since(protocol::Epoch sure_in, std::uint64_t newest) {
  const protocol::Version last{1, newest};
  return {{.since = 0,
           .sure_in = sure_in,
           .through = last,
           .last_saved = last,
           .saved_in = 1,
           .written_in = 1},
          last,
          last};
}

/// A checked copy on which the second owner has saved writes in that epoch.
protocol::CopyState in_use_since(protocol::Epoch since, protocol::Epoch saved_in) {
  const protocol::Version last{2, 9};
  return {{.since = since,
           .sure_in = 20,
           .through = last,
           .last_saved = last,
           .saved_in = saved_in,
           .written_in = saved_in},
          last,
          last,
          true};
}

TEST(StuckCheck, AFillingMemberThatNobodyCanVouchForIsRefilledIfTheOthersSuffice) {
  protocol::Shard shard{.epoch = 20, .members = {{1, 11, 3}, {2, 5}}};
  shard.ousted = {{1, 0, 5}, {3, 0, 12}, {4, 0, 2}};
  CopyCheck check(shard, 1, away_since(1, 87), 14);
  check.hear(2, in_use_since(5, 5));
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
  check.hear(3, in_use_since(0, 5));
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
  check.note_broken_link(4);
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOld);
}

TEST(StuckCheck, AnOustedCopyNeedsNoWordOnEpochsThatCanOnlyBePulledFromTheMembers) {
  for (const auto& [saved_in, verdict] :
       {std::pair(8U, CopyCheck::Verdict::kSound), std::pair(7U, CopyCheck::Verdict::kOpen)}) {
    protocol::Shard shard{.epoch = 20, .members = {{2, 6}, {3, 6}}};
    shard.ousted = {{1, 0, 8}};
    CopyCheck check(shard, 1, away_since(6, 87), 14);
    check.hear(2, in_use_since(6, saved_in));
    EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
    check.hear(3, in_use_since(6, saved_in));
    EXPECT_EQ(check.verdict(), verdict);
  }
}

TEST(StuckCheck, AnAcceptedLossKeepsACopyWhoseFillBroughtTheLastSavedWrite) {
  for (const auto& [pulled, verdict] :
       {std::pair(18U, CopyCheck::Verdict::kSound), std::pair(17U, CopyCheck::Verdict::kBehind)}) {
    protocol::Shard shard{.epoch = 20, .members = {{1, 15}, {2, 13}}};
    shard.ousted = {{1, 0, 15}};
    protocol::CopyState own = away_since(8, 15);
    own.newest = own.extent.earlier_newest = {1, pulled};
    protocol::Extent other{.since = 13};
    other.note_watermark({1, 18}, 15);
    other.set_idle_start(true);
    CopyCheck check(shard, 1, own, 19);
    check.hear(2, {other, {1, 18}, {}, true});
    check.waive();
    EXPECT_EQ(check.verdict(), verdict);
  }
}

}  // namespace
}  // namespace farheap::server
