// Slow calls and errors are violations unless the faults in force explain them.
#include <gmock/gmock.h>

#include "chaos/script.hpp"

namespace farheap::chaos {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr WallTime kSecond = 1'000'000;

class CheckOutcomes : public ::testing::Test, public Script {
 protected:
  void take(WallTime seconds, Call call, Outcome outcome = Outcome::kOk) {
    const Position began = begin(call);
    now_us += seconds * kSecond;
    end(began, kAbsent, outcome);
  }
};

TEST_F(CheckOutcomes, OneFailureDoesNotExcuseASlowMiss) {
  episodes = {{.end_us = 100 * kSecond, .faults = {"kill server-0"}}};
  take(4, Call::kRead);
  EXPECT_THAT(violations(), IsEmpty());
  take(6, Call::kRead);
  EXPECT_THAT(violations(), ElementsAre(Violation::kSlowMiss));
  EXPECT_EQ(check().longest_miss_us, 6 * kSecond);
}

TEST_F(CheckOutcomes, AnExcuseCoversOnlyItsOwnTime) {
  episodes = {{.begin_us = kSecond, .end_us = 20 * kSecond, .excuses_delay = true}};
  take(22, Call::kRead);
  EXPECT_THAT(violations(), IsEmpty());
  EXPECT_EQ(check().longest_miss_us, 2 * kSecond);
  take(10, Call::kFlush, Outcome::kUnavailable);
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnavailable));
}

TEST_F(CheckOutcomes, AnOwnerThatEndsLateAddsNothingToItsSuccessorsPeakRate) {
  restart();
  for (int i = 0; i < 10; ++i) take(1, Call::kFlush);
  owner = 1;
  take(1, Call::kRead, Outcome::kFenced);
  EXPECT_EQ(check().peak_operations_per_s, 1);
}

TEST_F(CheckOutcomes, APromptUnavailableNeedsAFaultInForce) {
  episodes = {{.begin_us = kSecond / 2, .end_us = kSecond / 2, .faults = {"kill server-0"}}};
  take(1, Call::kRead, Outcome::kUnavailable);
  take(1, Call::kRead, Outcome::kUnavailable);
  EXPECT_THAT(violations(), IsEmpty());
  episodes.push_back({.is_whole_log = true});
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnavailable));
}

TEST_F(CheckOutcomes, AHandoverSavesEveryWriteThatReturned) {
  for (const Token error : {kAbsent, kHandedOver}) {
    const Token flushed = put();
    flush();
    const Position last = begin(Call::kPut);
    call(Call::kRead, error, Outcome::kFenced);
    end(last);
    restart();
    read(flushed);
    EXPECT_EQ(check().counts[Violation::kLostSave], error == kHandedOver ? 1 : 0);
  }
}

TEST_F(CheckOutcomes, OnlyAnUnknownOutcomeLetsAFailedRearrangeShow) {
  read(call(Call::kRearrange, kAbsent, Outcome::kUnavailable));
  EXPECT_THAT(violations(), IsEmpty());
  read(call(Call::kRearrange, kChangedNothing, Outcome::kUnavailable));
  EXPECT_THAT(violations(), ElementsAre(Violation::kStaleRead));
}

TEST_F(CheckOutcomes, ACallThatNeverEndsIsAHang) {
  begin(Call::kPut);
  for (int i = 0; i < 100; ++i) take(1, Call::kFlush);
  EXPECT_THAT(violations(), ElementsAre(Violation::kHang));
}

TEST_F(CheckOutcomes, DataIsLostOnlyAfterEveryHolderOfThatHeapLostItsMemory) {
  episodes = {{.begin_us = 0, .lost_shards = {{"another", {3}}}},
              {.begin_us = 2 * kSecond, .lost_shards = {{"heap", {3}}}}};
  take(1, Call::kRead, Outcome::kDataLost);
  take(2, Call::kRead, Outcome::kDataLost);
  EXPECT_THAT(violations(), ElementsAre(Violation::kDataLost));
}

TEST_F(CheckOutcomes, ALostShardExcusesNoKeyOfAnother) {
  episodes = {{.lost_shards = {{"heap", {0, 3}}}}};
  for (const Token shard : {0, 3}) end(begin(Call::kRead), shard + 1, Outcome::kDataLost);
  EXPECT_THAT(violations(), IsEmpty());
  end(begin(Call::kRead), 2 + 1, Outcome::kDataLost);
  EXPECT_THAT(violations(), ElementsAre(Violation::kDataLost));
}

TEST_F(CheckOutcomes, AFlushMayNotOutlastTheTimeout) {
  take(29, Call::kFlush);
  EXPECT_THAT(violations(), IsEmpty());
  take(32, Call::kFlush);
  EXPECT_THAT(violations(), ElementsAre(Violation::kSlowFlush));
}

TEST_F(CheckOutcomes, AnOwnerIsFencedOnlyByAnother) {
  restart();
  owner = 1;
  take(0, Call::kRead, Outcome::kFenced);
  EXPECT_THAT(violations(), IsEmpty());
  owner = 2;
  take(0, Call::kRead, Outcome::kFenced);
  EXPECT_THAT(violations(), ElementsAre(Violation::kWronglyFenced));
}

TEST_F(CheckOutcomes, ErrorsWithNoCauseAreViolations) {
  take(0, Call::kPut, Outcome::kPoolFull);
  take(0, Call::kRead, Outcome::kOtherError);
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnexpectedError, Violation::kUnexpectedError));
  episodes = {{.may_fill = true}};
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnexpectedError));
}

TEST_F(CheckOutcomes, APoolThatWasFilledMustHaveRoomAgainAfterwards) {
  episodes = {{.end_us = 3 * kSecond, .filled_us = 2 * kSecond}};
  for (int second = 0; second < 5; ++second) take(1, Call::kPut, Outcome::kPoolFull);
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnexpectedError, Violation::kUnexpectedError));
}

TEST_F(CheckOutcomes, NoFaultExcusesAChildThatFails) {
  episodes = {{.end_us = 100 * kSecond, .excuses_delay = true}};
  call(Call::kFork, 0);
  EXPECT_THAT(violations(), IsEmpty());
  call(Call::kFork, 1);
  EXPECT_THAT(violations(), ElementsAre(Violation::kForkedChild));
}

TEST_F(CheckOutcomes, NoFaultExcusesAWaitForALocalObject) {
  episodes = {{.end_us = 100 * kSecond, .excuses_delay = true}};
  call(Call::kLocal, 20);
  EXPECT_THAT(violations(), IsEmpty());
  call(Call::kLocal, 800);
  EXPECT_THAT(violations(), ElementsAre(Violation::kLocalWait));
}

}  // namespace
}  // namespace farheap::chaos
