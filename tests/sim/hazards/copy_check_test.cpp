// Orders of answers that the comparison of a restarted copy must not be misled by.
#include "server/replica/copy_check.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "coordinator/state/spans.hpp"
#include "protocol/disk_id.hpp"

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

/// The verdict of `accept-loss` on a substitute with no write, whose span is 7 to 10.
CopyCheck::Verdict judge_empty_substitute(const protocol::Extent& of_member) {
  protocol::Shard shard;
  shard.epoch = 20;
  shard.members = {{1, 10}, {3, 12}};
  shard.ousted = {{1, 0, 7}, {2, 7, 10}};
  CopyCheck check(shard, 2, {.extent = {.since = 7, .sure_in = 7}}, 19);
  check.hear(1, {of_member, of_member.last_saved, of_member.last_saved, true});
  check.waive();
  return check.verdict();
}

TEST(SubstitutesCheck, APulledWatermarkCountsOnlyIfItWasSavedInTheSpan) {
  for (const auto& [saved_in, verdict] :
       {std::pair(6U, CopyCheck::Verdict::kSound), std::pair(7U, CopyCheck::Verdict::kBehind)}) {
    protocol::Extent member;
    member.note_page({1, 5}, 10, {saved_in, protocol::Version{1, 5}});
    EXPECT_EQ(judge_empty_substitute(member), verdict);
  }
}

/// A source of 0.4 sends no date.
constexpr protocol::SaveDate kNoDate{.epoch = UINT64_MAX};

/// A member that has joined again in epoch 10, and had taken writes up to that one before epoch 7.
protocol::Extent rejoined_with(std::uint64_t newest) {
  return {.since = 10,
          .through = {1, newest},
          .last_saved = {1, 4},
          .saved_in = 6,
          .written_in = 6,
          .earlier_newest = {1, newest}};
}

constexpr std::array kVerdictsByNewest{std::pair(5U, CopyCheck::Verdict::kSound),
                                       std::pair(4U, CopyCheck::Verdict::kBehind)};

TEST(SubstitutesCheck, AnUndatedWatermarkCountsOnlyIfNoOtherSpanHasItsWrite) {
  for (const auto& [newest, verdict] : kVerdictsByNewest) {
    protocol::Extent member = rejoined_with(newest);
    member.note_page({1, 5}, 10, kNoDate);
    EXPECT_EQ(judge_empty_substitute(member), verdict);
  }
}

TEST(SubstitutesCheck, SoDoesAWatermarkForAWriteInTheSourcesTail) {
  for (const auto& [newest, verdict] : kVerdictsByNewest) {
    protocol::Extent member = rejoined_with(newest);
    member.note_page({1, 4}, 10, {6, protocol::Version{1, 4}, true});
    member.note_watermark({1, 5}, 10);
    EXPECT_EQ(judge_empty_substitute(member), verdict);
  }
}

/// A whole copy whose fill brought an owner's first write. It took those next, with no watermark.
/// The owner's stream starts with the second, so without that one the copy has missed the start.
protocol::Extent filled_and_sent(std::initializer_list<std::uint64_t> numbers) {
  protocol::Extent own{.since = 0, .sure_in = 17, .earlier_newest = {2, 1}};
  own.note_page({1, 93}, 16, {1, protocol::Version{1, 93}, true});
  for (const std::uint64_t number : numbers) {
    if (number == 2) own.note_start({2, number});
    own.note_sent(2, 17);
    own.note_writes({2, number}, {2, number});
  }
  return own;
}

/// Its twin's substitute, which hears that so many of that owner's writes were saved before it
/// came.
protocol::Extent substitute_after(std::uint64_t saved) {
  protocol::Extent substitute{.since = 21};
  substitute.note_watermark({2, saved}, 21);
  substitute.set_idle_start(true);
  return substitute;
}

/// The verdict of `accept-loss` on that copy, once the check has pulled the substitute's tail.
CopyCheck::Verdict judge_last_copy(const protocol::Extent& own, const protocol::Extent& substitute,
                                   CopyCheck::Trust trust = CopyCheck::Trust::kRecent) {
  CopyCheck check({.epoch = 30, .members = {{1}, {2, 21}}}, 1, {own, own.last_saved, {2, 11}}, 29);
  const protocol::CopyState state{substitute, substitute.last_saved, {2, 11}, true};
  check.hear(2, state);
  if (check.wanted_tail(2)) {
    check.note_pulled(2);
    check.hear(2, state);
  }
  check.set_trust(trust);
  check.waive();
  return check.verdict();
}

TEST(LastCopysCheck, CountsTheWritesThatFollowedItsFillThoughNoWatermarkDid) {
  EXPECT_EQ(judge_last_copy(filled_and_sent({2}), substitute_after(2)), CopyCheck::Verdict::kSound);
}

TEST(LastCopysCheck, CountsNoPulledTailAndNoWriteAfterAGap) {
  EXPECT_EQ(judge_last_copy(filled_and_sent({}), substitute_after(2)), CopyCheck::Verdict::kBehind);
  EXPECT_EQ(judge_last_copy(filled_and_sent({3}), substitute_after(2)),
            CopyCheck::Verdict::kBehind);
}

void expect_kept_for_a_clone(const protocol::Extent& own, const protocol::Extent& substitute) {
  EXPECT_NE(judge_last_copy(own, substitute), CopyCheck::Verdict::kOld);
  EXPECT_EQ(judge_last_copy(own, substitute, CopyCheck::Trust::kSealed),
            CopyCheck::Verdict::kSound);
}

TEST(LastCopysCheck, CountsTheWritesAfterAFirstWatermarkThatLags) {
  protocol::Extent own = filled_and_sent({2, 3});
  own.note_watermark({2, 2}, 17);
  own.note_writes({2, 4}, {2, 4});
  EXPECT_EQ(judge_last_copy(own, substitute_after(3)), CopyCheck::Verdict::kSound);
  expect_kept_for_a_clone(own, substitute_after(5));
  EXPECT_EQ(judge_last_copy(own, substitute_after(5)), CopyCheck::Verdict::kBehind);
  EXPECT_EQ(judge_last_copy(own, substitute_after(4)), CopyCheck::Verdict::kSound);
}

// The write is saved once the substitute has it too.
TEST(LastCopysCheck, CountsAWriteThatWasSavedAfterTheSubstituteCame) {
  protocol::Extent own = filled_and_sent({2});
  own.sure_in = 21;
  protocol::Extent substitute{.since = 21};
  substitute.note_sent(2, 21);
  substitute.note_writes({2, 2}, {2, 2});
  substitute.note_watermark({2, 2}, 21);
  expect_kept_for_a_clone(own, substitute);
  EXPECT_EQ(judge_last_copy(own, substitute), CopyCheck::Verdict::kSound);
}

// Expected to fail: journal/bugs/accept-loss-passes-a-disk-that-has-forgotten-its-fill.md.
TEST(LastCopysCheck, KnownBugPassesACopyThatHasForgottenItsFill) {
  const CopyCheck::Verdict verdict = judge_last_copy({}, {.since = 21});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(verdict, CopyCheck::Verdict::kSound), "verdict");
}

TEST(SealedCheck, OfTwoUnfinishedFillsThatProveEachOtherBehindOneIsKept) {
  const auto unfinished = [](std::uint64_t saved) {
    protocol::CopyState state = state_with(saved, saved);
    state.extent.since = state.extent.sure_in = state.extent.saved_in = 5;
    state.is_checked = false;
    return state;
  };
  const auto judge = [](protocol::ServerId self, const protocol::CopyState& own,
                        const protocol::CopyState& other) {
    CopyCheck check({.epoch = 20, .members = {{1}, {2}}}, self, own, 20);
    check.hear(3 - self, other);
    check.set_trust(CopyCheck::Trust::kSealed);
    check.waive();
    return check.verdict();
  };
  protocol::CopyState further = unfinished(6);
  EXPECT_EQ(judge(1, further, unfinished(5)), CopyCheck::Verdict::kSound);
  EXPECT_EQ(judge(2, unfinished(5), further), CopyCheck::Verdict::kBehind);
  further.is_checked = true;
  EXPECT_EQ(judge(2, unfinished(5), further), CopyCheck::Verdict::kOld);
}

/// The check of that substitute, when a second came after it, and then the member.
CopyCheck check_first_of_two_substitutes(const protocol::Extent& of_member) {
  const protocol::ServerId second = protocol::id_with_disk(0);
  CopyCheck check({.epoch = 20,
                   .members = {{1, 13}, {3, 15}},
                   .ousted = {{1, 0, 7}, {2, 7, 10}, {second, 10, 13}}},
                  2, {.extent = {.since = 7, .sure_in = 7}}, 19);
  check.hear(1, {of_member, of_member.last_saved, of_member.through, true});
  check.waive();
  return check;
}

TEST(SubstitutesCheck, AnUndatedWatermarkShowsAnOldDiskThoughAnotherSpanCameAfterIt) {
  for (const auto& [newest, verdict] : kVerdictsByNewest) {
    protocol::Extent member{.since = 13};
    member.note_page({1, 5}, 13, kNoDate);
    CopyCheck check = check_first_of_two_substitutes(member);
    EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
    check.hear(protocol::id_with_disk(0), {.extent = {.since = 10}, .newest = {1, newest}});
    EXPECT_EQ(check.verdict(), verdict);
  }
}

TEST(SubstitutesCheck, AnUndatedWatermarkWaitsForAHolderWithNoDiskToo) {
  protocol::Extent member{.since = 13};
  member.note_page({1, 5}, 13, kNoDate);
  CopyCheck check(
      {.epoch = 20, .members = {{1, 13}, {3, 15}}, .ousted = {{1, 0, 7}, {2, 7, 10}, {4, 10, 13}}},
      2, {.extent = {.since = 7, .sure_in = 7}}, 19);
  check.hear(1, {member, member.last_saved, member.through, true});
  check.waive();
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
  check.hear(4, {.extent = {.since = 10}, .newest = {1, 4}});
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kBehind);
}

TEST(SubstitutesCheck, AWaiverWaitsForAHolderWithNoDiskWhoseLinkBreaks) {
  CopyCheck check({.epoch = 20, .members = {{1, 10}, {3, 12}}, .ousted = {{1, 0, 7}, {2, 7, 10}}},
                  2, {.extent = {.since = 7, .sure_in = 7}}, 19);
  check.await(1);
  check.waive();
  check.note_broken_link(1);
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
  protocol::Extent member;
  member.note_page({1, 5}, 10, {7, protocol::Version{1, 5}});
  check.hear(1, {member, member.last_saved, member.last_saved, true});
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kBehind);
}

TEST(SubstitutesCheck, AnUndatedPageLeavesAKnownDateAlone) {
  protocol::Extent member{.since = 13};
  member.note_page({1, 5}, 13, {.epoch = 8, .is_exact = true});
  member.note_page({1, 5}, 13, kNoDate);
  EXPECT_EQ(check_first_of_two_substitutes(member).verdict(), CopyCheck::Verdict::kBehind);
}

TEST(SubstitutesCheck, ANewOwnersLevellingDoesNotDateTheLastOwnersWatermark) {
  protocol::Extent member = rejoined_with(4);
  member.note_sent(2, 10);
  member.note_page({1, 5}, 10, {.epoch = 8, .is_exact = true});
  EXPECT_EQ(judge_empty_substitute(member), CopyCheck::Verdict::kBehind);
}

TEST(SubstitutesCheck, TheSourcesDateDoesNotCoverItsTail) {
  protocol::Extent member;
  member.note_watermark({1, 6}, 10);
  member.note_page({1, 5}, 10, {6, protocol::Version{1, 5}});
  EXPECT_EQ(judge_empty_substitute(member), CopyCheck::Verdict::kBehind);
}

TEST(CopyCheck, AWatermarkThatAPageBringsFirstStillShowsAnOldDisk) {
  protocol::CopyState puller = state_with(5, 6);
  puller.extent.written_in = 2;
  puller.extent.note_page({1, 6}, 2, {1});
  protocol::CopyState old = state_with(5, 5);
  old.extent.sure_in = 2;
  CopyCheck check({.epoch = 3, .members = {{1}, {2}}}, 1, old, 3);
  check.hear(2, puller);
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOld);
}

/// The verdict of `accept-loss` on server 1, whose disk remembers joining in epoch 15.
CopyCheck::Verdict judge_rejoined_disk(const protocol::Shard& shard) {
  protocol::CopyState state = state_with(5, 5);
  state.extent.saved_in = state.extent.written_in = 13;
  const protocol::CopyState twin = state;
  state.extent.since = state.extent.sure_in = 15;
  CopyCheck check(shard, 1, state, shard.epoch);
  check.hear(2, twin);
  check.waive();
  return check.verdict();
}

TEST(CopyCheck, ASpanThatIdleEpochsLengthenedIsNoForgottenFill) {
  EXPECT_EQ(judge_rejoined_disk(
                {.epoch = 20, .members = {{1, 15}, {3, 20}}, .ousted = {{1, 13, 17}, {2, 0, 17}}}),
            CopyCheck::Verdict::kSound);
  EXPECT_EQ(judge_rejoined_disk({.epoch = 20,
                                 .members = {{4, 20}, {3, 20}},
                                 .ousted = {{1, 13, 17}, {2, 0, 17}, {1, 15, 20}}}),
            CopyCheck::Verdict::kSound);
}

TEST(CopyCheck, AFillAfterALentSpanMustBeRemembered) {
  EXPECT_EQ(judge_rejoined_disk({.epoch = 20,
                                 .members = {{1, 18}, {3, 20}},
                                 .ousted = {{1, 15, 17}, {1, 13, 17}, {2, 0, 17}}}),
            CopyCheck::Verdict::kBehind);
}

TEST(CopyCheck, WithNoCompleteMemberAFillingOneMergesAnOustedTail) {
  protocol::Shard shard{.epoch = 9, .members = {{1, 5}, {2, 6}}, .ousted = {{3, 0, 6}}};
  protocol::CopyState ousted = state_with(5, 6);
  ousted.extent.written_in = 5;
  const auto compare = [&] {
    CopyCheck check(shard, 1, {}, 9);
    check.hear(2, {});
    check.hear(3, ousted);
    return check;
  };
  CopyCheck check = compare();
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
  ASSERT_TRUE(check.wanted_tail(3));
  check.note_pulled(3);
  check.hear(3, ousted);
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kSound);

  shard.ousted[0].phase = protocol::CopyPhase::kRollingBack;
  EXPECT_FALSE(compare().wanted_tail(3));
}

TEST(CopyCheck, AnOustedCopyMergesAMembersTailUnlessACompleteOneHasPassed) {
  protocol::Shard shard{.epoch = 9, .members = {{2, 4}, {3, 6}}, .ousted = {{1, 0, 6}}};
  protocol::CopyState own = state_with(5, 5);
  protocol::CopyState member = state_with(5, 6);
  own.extent.sure_in = member.extent.written_in = 4;
  const auto compare = [&] {
    CopyCheck check(shard, 1, own, 9);
    check.hear(2, member);
    return check;
  };
  CopyCheck check = compare();
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kOpen);
  ASSERT_TRUE(check.wanted_tail(2));
  check.note_pulled(2);
  check.hear(2, member);
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kSound);

  shard.members[0].since = 0;
  EXPECT_FALSE(compare().wanted_tail(2));
}

TEST(CopyCheck, AnEmptyCopyPassesIfNothingHadEverBeenSaved) {
  CopyCheck check({.epoch = 9, .members = {{2, 2}, {3, 4}}, .ousted = {{1, 0, 2}}}, 1,
                  {.extent = {.since = 0, .sure_in = 1}}, 9);
  protocol::CopyState substitute = state_with(5, 5);
  substitute.extent.note_watermark({1, 0}, 2);
  check.hear(2, substitute);
  EXPECT_EQ(check.verdict(), CopyCheck::Verdict::kSound);
}

constexpr protocol::ServerId kRejoined = protocol::id_with_disk(0);

/// The verdict of `accept-loss` on a disk that has joined again in epoch 9, and heard no more.
CopyCheck::Verdict judge_unaware_disk(protocol::Shard shard) {
  protocol::CopyState own = state_with(5, 5);
  own.extent.since = own.extent.sure_in = 9;
  shard.epoch = 20;
  CopyCheck check(shard, kRejoined, own, 20);
  check.hear(1, state_with(5, 5));
  check.hear(3, {});
  check.waive();
  return check.verdict();
}

TEST(CopyCheck, ADiskFromBeforeTheEndOfItsFillIsOld) {
  EXPECT_EQ(judge_unaware_disk({.members = {{1}, {kRejoined}}}), CopyCheck::Verdict::kOld);
  EXPECT_EQ(judge_unaware_disk({.members = {{1}, {kRejoined, 5}}, .ousted = {{kRejoined, 0, 5}}}),
            CopyCheck::Verdict::kOld);
}

TEST(CopyCheck, ADiskPassesThoughItsSourcesSpansWereJoinedAfterItsFill) {
  protocol::Shard shard{.members = {{kRejoined, 12, 1}, {3, 12}},
                        .ousted = {{1, 0, 5}, {1, 9, 12}}};
  const protocol::Epoch recorded = shard.reach_with_source(shard.members[0]);
  coordinator::bridge_idle_epochs(shard, 5, 15);
  coordinator::finish_fill(shard, kRejoined, 12, 1, 15, recorded);
  EXPECT_EQ(coordinator::held_since(shard, shard.members[0]), 0U);
  EXPECT_EQ(judge_unaware_disk(shard), CopyCheck::Verdict::kSound);
}

TEST(CopyCheck, ALentSpanThatIdleEpochsLengthenedIsNoForgottenFill) {
  EXPECT_EQ(judge_rejoined_disk({.epoch = 20,
                                 .members = {{1, 15}, {3, 20}},
                                 .ousted = {{1, 13, 17}, {1, 13, 17}, {2, 0, 17}}}),
            CopyCheck::Verdict::kSound);
}

}  // namespace
}  // namespace farheap::server
