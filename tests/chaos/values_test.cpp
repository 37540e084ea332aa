// The checker accepts every history that the promises allow, and names what is wrong with others.
#include <gmock/gmock.h>

#include <utility>

#include "chaos/script.hpp"

namespace farheap::chaos {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CheckValues : public ::testing::Test, public Script {};

TEST_F(CheckValues, AReadOfAnOverwrittenValueIsStale) {
  const Token old = put();
  read(put());
  EXPECT_THAT(violations(), IsEmpty());
  read(old);
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

TEST_F(CheckValues, AMissingValueIsStale) {
  put();
  read(kAbsent);
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

TEST_F(CheckValues, AnErasedValueMayNotComeBack) {
  const Token value = put();
  call(Call::kErase);
  read(kAbsent);
  read(value);
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

TEST_F(CheckValues, AReadMaySeeEitherSideOfAWriteThatItOverlaps) {
  const Token old = put();
  const Position first = begin(Call::kRead);
  const Position second = begin(Call::kRead);
  const Token fresh = put();
  end(first, fresh);
  end(second, old);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckValues, OverlappingWritesSettleOnOneOrder) {
  const Position one = begin(Call::kPut);
  const Token other = put();
  end(one);
  read(other);
  EXPECT_THAT(violations(), IsEmpty());
  read(one);
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

TEST_F(CheckValues, TwoUpdatesMayNotStartFromOneValue) {
  const Token start = put();
  const Position slow = begin(Call::kUpdate);
  call(Call::kUpdate, start);
  end(slow, start);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostUpdate));
}

TEST_F(CheckValues, AWriteThatThrewIsNeverSeen) {
  read(call(Call::kPut, kAbsent, Outcome::kUnavailable));
  EXPECT_EQ(violations().size(), 1);
}

TEST_F(CheckValues, TornForeignAndDanglingValuesAreNamed) {
  const Token of_another_key = put();
  key.index = 1;
  read(of_another_key);
  read(kTorn);
  read(kDangling);
  EXPECT_THAT(violations(), ElementsAre(Violation::kTornValue, Violation::kTornValue,
                                        Violation::kDanglingPointer));
}

TEST_F(CheckValues, AnIdIsNotReusedAfterARestart) {
  call(Call::kMake, 7);
  restart();
  call(Call::kMake, 7);
  EXPECT_THAT(violations(), ElementsAre(Violation::kReusedId));
}

TEST_F(CheckValues, ARestartMaySeeAnyWriteSinceTheLastSave) {
  for (key.index = 0; key.index < 3; ++key.index) {
    const Token flushed = put();
    flush();
    const std::array choices{flushed, put(), begin(Call::kPut)};
    restart();
    read(choices.at(key.index));
  }
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckValues, ARestartKeepsWhatAFlushOrAnEvictionSaved) {
  for (const Call save : {Call::kFlush, Call::kSave}) {
    const Token old = put();
    put();
    call(save);
    restart();
    restart();
    read(old);
    ++key.index;
  }
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave, Violation::kLostSave));
}

TEST_F(CheckValues, AFlushCoversNeitherLaterWritesNorItsOwnFailure) {
  const Token old = put();
  const Position slow = begin(Call::kFlush);
  put();
  end(slow);
  call(Call::kFlush, kAbsent, Outcome::kUnavailable);
  begin(Call::kFlush);
  restart();
  read(old);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckValues, WhatOneRestartFetchedBindsTheNext) {
  for (const bool saw_newer : {false, true}) {
    const Token older = put();
    const Token newer = put();
    restart();
    read(saw_newer ? newer : older);
    restart();
    read(saw_newer ? older : newer);
    ++key.index;
  }
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave, Violation::kLostSave));
}

TEST_F(CheckValues, AFencedOwnerKeepsItsOwnViewAndReachesNobodyElse) {
  restart();
  owner = 1;
  const Token late = put();
  read(late);
  EXPECT_THAT(violations(), IsEmpty());
  owner = 2;
  read(late);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave));
}

TEST_F(CheckValues, AFencedOwnerIsNotToldThatAWriteIsSaved) {
  restart();
  owner = 1;
  put();
  flush();
  EXPECT_THAT(violations(), ElementsAre(Violation::kFencedOwnerSaved));
}

TEST_F(CheckValues, AFlushThatEndsAfterATakeoverBindsTheNewOwner) {
  put();
  const Position slow = begin(Call::kFlush);
  restart();
  read(kAbsent);
  end(slow);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave));
}

TEST_F(CheckValues, ADeposedOwnersEraseMayCountAsSavedOnlyIfItChangedNothing) {
  const auto erase_late = [&] {
    const Owner deposed = owner;
    restart();
    const Owner successor = std::exchange(owner, deposed);
    call(Call::kErase);
    call(Call::kSave);
    owner = successor;
  };
  const Token value = put();
  call(Call::kErase);
  erase_late();
  EXPECT_THAT(violations(), IsEmpty());
  read(value);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave));

  key.index = 1;
  put();
  erase_late();
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave, Violation::kFencedOwnerSaved));
}

TEST_F(CheckValues, AWriteOfUnknownOutcomeIsSettledByTheNextRead) {
  const Token old = put();
  call(Call::kUpdate, kAbsent, Outcome::kUnknown);
  read(old);
  const Token fresh = call(Call::kUpdate, kAbsent, Outcome::kUnknown);
  read(fresh);
  EXPECT_THAT(violations(), IsEmpty());
  read(old);
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

TEST_F(CheckValues, ASortIsSavedWhenItReturns) {
  call(Call::kSort);
  restart();
  read(kAbsent);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave));
}

TEST_F(CheckValues, ACrashMayLeaveASortInAnyOrderButNotARearrangement) {
  call(Call::kRearrange);
  begin(Call::kSort);
  restart();
  read(kAbsent);
  call(Call::kRearrange);
  begin(Call::kRearrange);
  restart();
  EXPECT_THAT(violations(), IsEmpty());
  read(kAbsent);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLostSave));
}

TEST_F(CheckValues, ARearrangementThatItsCallerAbandonsIsNeverSeen) {
  put();
  read(call(Call::kRearrange, kAbsent, Outcome::kDeclined));
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

}  // namespace
}  // namespace farheap::chaos
