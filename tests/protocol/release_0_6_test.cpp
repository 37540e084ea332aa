// The translator, against frames that release 0.6.0 encoded.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "frames_of_0_6.hpp"
#include "protocol/control_codec.hpp"

namespace farheap::protocol {
namespace {

namespace old = frames_of_0_6;
using ::testing::ElementsAre;

class Release06Frames : public ::testing::Test {
 protected:
  /// A leader's age is asked only in a link's first frame.
  void SetUp() override { written(OwnerPing{}); }

  std::vector<std::string> written(const ControlMessage& message) {
    std::vector<std::string> frames = translator(encode_control(message), kRelease06);
    for (std::string& frame : frames) frame = absl::BytesToHexString(frame);
    return frames;
  }
  void expect_read(std::string_view frame, const ControlMessage& meaning) {
    const auto read = decoder.decode(absl::HexStringToBytes(std::string(frame)));
    ASSERT_TRUE(read) << frame;
    EXPECT_EQ(absl::BytesToHexString(encode_control(*read)),
              absl::BytesToHexString(encode_control(meaning)))
        << frame;
  }
  void expect_both_ways(std::string_view frame, const ControlMessage& meaning) {
    expect_read(frame, meaning);
    EXPECT_THAT(written(meaning), ElementsAre(frame));
  }

  ControlDecoder decoder;
  ControlTranslator translator;
  const HeapRecord record{.heap = 10, .name = "a", .shards = {{.members = {{77}, {78}}}}};
  const Ownership owner{10, 2};
};

TEST_F(Release06Frames, AHeartbeatsNotesAreFields) {
  expect_both_ways(old::kJoin, Join{77, "h:1", "rack", 1000, 4, kRelease06});
  Heartbeat beat{1,
                 2,
                 3,
                 4,
                 5,
                 6,
                 {{10, 11, 12, 13, {{1, 14}}, true, false}},
                 {{10, 1, 15, 78, FillState::kStalled}}};
  beat.copies[{10, 1}].recorded_since = 16;
  beat.copies[{10, 2}].awaits_mend = true;
  beat.copies[{10, 3}].is_unchecked = true;
  beat.copies[{10, 4}].missing = {.since = 17, .may_load = false};
  beat.copies[{10, 5}].missing = {.since = 18, .may_load = true};
  beat.copies[{10, 6}].is_out_of_room = true;
  beat.copies[{10, 7}].idle_since = 19;
  beat.copies[{10, 8}].rollback = {.is_whole = true, .level_through = 20};
  beat.copies[{10, 9}].rollback = {.is_whole = false, .level_through = 21};
  beat.is_restarting = beat.is_short_of_tombstone_room = beat.is_forwarded = true;
  beat.drop_count = 22;
  beat.run = 23;
  beat.unreached = {{79, true}, {80, false}};
  expect_both_ways(old::kHeartbeat, beat);
  expect_read(old::kHeartbeatWithARelease, Heartbeat{});
}

TEST_F(Release06Frames, AnAllowancesInventedTenantsAreFieldsAlsoOnADisk) {
  const Allowance allowance{.limit_bytes = 1,
                            .tenants = {{"blue", 2}},
                            .heap_limit_bytes = {{0xab, 3}},
                            .ended_owners = {{0xcd, 4}},
                            .counted_drops = 5};
  expect_both_ways(old::kAllowance, allowance);
  const std::string stored = absl::HexStringToBytes(std::string(old::kAllowance.substr(2)));
  EXPECT_EQ(compat::encode_stored_allowance(allowance), stored);
  EXPECT_EQ(compat::decode_stored_allowance(stored), allowance);
}

TEST_F(Release06Frames, AServersOtherMessagesGoBothWays) {
  expect_both_ways(old::kWantRecord, WantRecord{10});
  expect_both_ways(old::kWantNoRecord, Nudge{});
  expect_both_ways(old::kRecordUpdate, RecordUpdate{record});
  expect_both_ways(old::kWantDigest, WantDigest{10, 1});
  expect_both_ways(old::kDigest, Digest{10, 1, true, 2, 3, 4, 5, 6});
  expect_both_ways(old::kRoll, Roll{1, 2, {{77, "h:1"}}, {{Roll::Note::kGeneration, 3}}});
  expect_both_ways(old::kLoadReport, LoadReport{1, 2, {{10, 3}}});
  expect_both_ways(old::kTrafficReport, TrafficReport{{{10, {1, 2, 3}}}});
  expect_both_ways(old::kBriefing, Briefing{{{10, 1}}});
  expect_both_ways(old::kWaiveCheck, WaiveCheck{10, 1, 2});
}

TEST_F(Release06Frames, ACoordinatorAsksForTrafficWithItsKeyNews) {
  EXPECT_THAT(written(KeyUpdate{"{}"}), ElementsAre(old::kWantNoRecord, old::kKeys));
  written(Join{.server = 77});
  expect_both_ways(old::kKeys, KeyUpdate{"{}"});
}

TEST_F(Release06Frames, OnlyAServerTakesAnOperatorsReplyForARefusal) {
  expect_both_ways(old::kOperatorCall, OperatorCall{"status", "{}"});
  expect_both_ways(old::kDenied, OperatorReply{Verdict::kDenied, "why"});
  decoder = ControlDecoder::at_server();
  expect_both_ways(old::kDenied, RefuseServer{.reason = "why"});
  expect_both_ways(old::kFenced, RefuseServer{.reason = "why", .is_replaced = true});
}

TEST_F(Release06Frames, AProgramsRequestsGoBothWays) {
  expect_both_ways(old::kWatch, Watch{1, owner});
  expect_both_ways(old::kReportUnreachable, ReportUnreachable{1, owner, 77});
  expect_both_ways(old::kReportSlow, ReportSlow{1, owner, 77});
  expect_both_ways(old::kReportBadPath, ReportBadPath{1, owner, 77, true});
  expect_both_ways(old::kReportFull, ReportFull{1, owner, 77, 3, 4});
  expect_both_ways(old::kSetAside, SetAside{1, owner, {{3, 4, {5, 6}, 7}}});
  expect_both_ways(old::kSavedNothing, SavedNothing{1, owner, {{3, 4, 5}}});
  expect_both_ways(old::kCloseHeap, CloseHeap{1, owner, true});
  expect_both_ways(old::kFindHeap, FindHeap{1, "a", 10, "b"});
  expect_both_ways(old::kStillReading, StillReading{1, 10});
  expect_both_ways(old::kNameHeap, NameHeap{1, owner, "a"});
  expect_both_ways(old::kHandingOver, HandingOver{0, owner});
  expect_both_ways(old::kOwnerPing, OwnerPing{owner});
  expect_both_ways(old::kHeapReply,
                   HeapReply{.request = 1, .record = record, .release = kRelease06});
}

TEST_F(Release06Frames, ALabelsSignIsAField) {
  OpenHeap open{.request = 1, .name = "a", .token = 3, .label = "host:1", .release = kRelease06};
  expect_both_ways(old::kBareOpen, open);
  open.release = make_release(0, 3, 0);
  expect_read(old::kOpenOf03, open);
  open.release = kRelease06;
  open.create = false;
  open.take_over = open.is_keeper = true;
  expect_both_ways(old::kKeepersOpen, open);
}

TEST_F(Release06Frames, AProgramsDisguisedMessagesAreMessagesOfTheirOwn) {
  expect_both_ways(old::kHandoverRequest, RequestHandover{1, "a"});
  expect_both_ways(old::kHandoverNotice, HandoverNotice{});
  expect_both_ways(old::kCreditRecall, RecallCredit{});
  expect_both_ways(old::kOwnersHeartbeat, OwnerHeartbeat{1, owner});
  expect_both_ways(old::kFarewell, Farewell{0, owner});
  expect_read(old::kReadersWatch, StillReading{.request = 1});
}

TEST_F(Release06Frames, AReplysSignalsAreFields) {
  for (auto [frame, reply] : {std::pair(old::kOwnerIsAsked, HeapReply::asking_owner()),
                              std::pair(old::kUncounted, HeapReply::room_uncounted())}) {
    reply.request = 1;
    reply.release = kRelease06;
    expect_read(frame, reply);
    reply.message = "in other words";
    EXPECT_THAT(written(reply), ElementsAre(frame));
  }
}

TEST_F(Release06Frames, AKindOfMessageThatItLacksIsNotSent) {
  EXPECT_THAT(written(UnknownMessage{}), ElementsAre());
}

TEST_F(Release06Frames, ALaterPeerGetsAFrameAsItIs) {
  const std::string frame = encode_control(Nudge{});
  EXPECT_THAT(translator(frame, kThisRelease), ElementsAre(frame));
}

TEST_F(Release06Frames, AnEarlierServerCountsNoDrops) {
  expect_read(old::kHeartbeatOf05, PeerIsTooOld{});
}

TEST_F(Release06Frames, AnEarlierLeaderTellsAServerOfNoKeys) {
  decoder = ControlDecoder::at_server();
  expect_read(old::kRoll, PeerIsTooOld{});
  expect_read(old::kKeys, KeyUpdate{"{}"});
  expect_read(old::kRoll, Roll{1, 2, {{77, "h:1"}}, {{Roll::Note::kGeneration, 3}}});
}

TEST_F(Release06Frames, AnEarlierLeaderAnswersAProgramsFarewell) {
  translator = {};
  EXPECT_THAT(written(Watch{1, owner}), ElementsAre(old::kFarewellOfNoHeap, old::kWatch));
  EXPECT_THAT(written(Watch{1, owner}), ElementsAre(old::kWatch));
  expect_read(old::kAnswerOf05ToAFarewell, PeerIsTooOld{});
}

}  // namespace
}  // namespace farheap::protocol
