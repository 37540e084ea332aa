// Orders of answers that the comparison of a restarted copy must not be misled by.
#include "server/replica/copy_check.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace farheap::server {
namespace {

protocol::CopyState state_with(std::uint64_t saved, std::uint64_t newest) {
  return {.extent = {.since = 0,
                     .sure_in = 1,
                     .through = {1, newest},
                     .last_saved = {1, saved},
                     .saved_in = 1,
                     .written_in = 1},
          .saved = {1, saved},
          .newest = {1, newest},
          .is_checked = true};
}

TEST(CopyCheck, ATailCountsOnlyIfNoWatermarkHadShortenedIt) {
  for (const auto& [saved_afterwards, verdict] :
       {std::pair(5U, CopyCheck::Verdict::kSound), std::pair(6U, CopyCheck::Verdict::kOld)}) {
    CopyCheck check({.epoch = 2, .members = {{1}, {2}}}, 1, state_with(5, 5), 2);
    check.hear(2, state_with(5, 6));
    ASSERT_TRUE(check.wanted_tail(2));
    check.note_pulled(2);
    EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
    check.hear(2, state_with(saved_afterwards, 6));
    EXPECT_EQ(check.verdict(), verdict);
  }
}

// The substitute was sent nothing. The member dates what it pulled by its own joining.
TEST(SubstitutesCheck, KnownBugAPulledWatermarkMakesAnUnusedDiskSeemOld) {
  protocol::Shard shard;
  shard.epoch = 20;
  shard.members = {{1, 10}, {3, 12}};
  shard.ousted = {{1, 0, 7}, {2, 7, 10}};
  server::CopyCheck check(shard, 2, {.extent = {.since = 7, .sure_in = 7}}, 19);
  const protocol::Version pulled{1, 5};
  protocol::CopyState member{.saved = pulled, .newest = pulled, .is_checked = true};
  member.extent.note_page(pulled, 10);
  check.hear(1, member);
  check.waive();
  const bool passes = check.verdict() == server::CopyCheck::Verdict::kSound;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(passes), "passes");
}

}  // namespace
}  // namespace farheap::server
