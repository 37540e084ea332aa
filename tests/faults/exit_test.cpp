// A program never ends in success with writes lost that it was not told of.
#include <sysexits.h>

#include <nlohmann/json.hpp>

#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"

namespace farheap::faults {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

class Exit : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    owner_.emplace(pool(), "client-other", kShortDeadline);
    owner().run({"write 0 2000 1", "push 0 1", "flush"});
  }

  OtherOwner& owner() { return *owner_; }
  void cut_off_owner() { network().block("client-other", "server-*"); }
  void expect_failure_from(const std::string& ending) {
    EXPECT_EQ(owner().end_with(ending), EX_IOERR);
    EXPECT_THAT(owner().output(), Contains(HasSubstr("writes to heap \"test\"")));
  }
  void expect_success_from(const std::string& ending) {
    EXPECT_EQ(owner().end_with(ending), 0);
    EXPECT_THAT(owner().output(), Not(Contains(HasSubstr("farheap:"))));
  }

 private:
  std::optional<OtherOwner> owner_;
};

TEST_F(Exit, ComesWithTheProgramsLastThread) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer may have a thread of its own, which never ends";
#endif
  expect_success_from("leave 0 2000 2");
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
}

TEST_F(Exit, LeavesNoCreditThoughTheHeapIsNotClosed) {
  const auto holds_none = [&] {
    return nlohmann::json::parse(pool().status().json).at("credit_bytes") == 0;
  };
  ASSERT_TRUE(eventually([&] { return !holds_none(); }));
  expect_success_from("exit");
  EXPECT_TRUE(eventually(holds_none));
}

TEST_F(Exit, BesideAHalfWrittenObjectSavesAllElseHoweverLongThatTakes) {
  constexpr Keys kMany{0, 8000};
  owner().run({"write 0 8000 2", "flush", "write 0 8000 3"});
  network().delay("client-other", "server-*", 300ms);
  expect_failure_from("exit-half-written");
  open();
  EXPECT_EQ(table().tally(kMany), all(kMany, 3));
}

class ExitBesideAStuckUpdate : public Exit, public ::testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Endings, ExitBesideAStuckUpdate,
                         ::testing::Values("exit", "exit-half-written"), [](const auto& ending) {
                           return ending.index == 0 ? "plain" : "half_written";
                         });

TEST_P(ExitBesideAStuckUpdate, EndsAndSavesAllElseThoughOtherSavesGoOn) {
  owner().run({"push 1 2", "stick", "write 0 2000 2"});
  network().delay("client-other", "server-*", 50ms);  // So one of those is always on its way.
  // An exit gives the update up. A destructor that runs before it cannot.
  GetParam() == "exit" ? expect_success_from("exit") : expect_failure_from(GetParam());
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
  if (GetParam() != "exit") return;
  EXPECT_EQ(heap().root<Vector<std::uint32_t>>("numbers").size(), 2U);
}

TEST_P(ExitBesideAStuckUpdate, OfAMapSavesItsEarlierWriteAndAllElse) {
  owner().run({"push 1 2", "stick-in-map", "write 0 2000 2"});
  network().delay("client-other", "server-*", 50ms);
  GetParam() == "exit" ? expect_success_from("exit") : expect_failure_from(GetParam());
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
  EXPECT_EQ((heap().root<HashMap<int, std::uint32_t>>("stuck").get(0)), 0U);
}

/// The heap ends with its scope, as a static, or never.
class AnyExit : public Exit, public ::testing::WithParamInterface<std::string> {
 protected:
  std::string prepare_ending() {
    if (GetParam() != "static") return GetParam();
    owner().run({"static"});
    return "return";
  }
};

INSTANTIATE_TEST_SUITE_P(Endings, AnyExit, ::testing::Values("return", "static", "exit"),
                         [](const auto& ending) { return ending.param; });

TEST_P(AnyExit, SavesTheLastWrites) {
  owner().run({"write 0 2000 2"});
  expect_success_from(prepare_ending());
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
}

TEST_P(AnyExit, FailsIfThePoolDoesNotSaveThem) {
  cut_off_owner();
  owner().run({"write 0 2000 2"});
  expect_failure_from(prepare_ending());
}

TEST_P(AnyExit, FailsIfATakeoverLostThem) {
  owner().run({"write 0 10 2"});
  const std::string ending = prepare_ending();
  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  expect_failure_from(ending);
}

TEST_P(AnyExit, SucceedsAfterATakeoverThatLostNothing) {
  const std::string ending = prepare_ending();
  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  expect_success_from(ending);
}

TEST_F(Exit, FailsIfATakeoverLostAPush) {
  owner().run({"push 1 2"});
  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  expect_failure_from("return");
}

TEST_F(Exit, SucceedsIfTheProgramWasThrownFenced) {
  owner().run({"write 0 10 2"});
  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  owner().start("write 0 10 3");
  EXPECT_EQ(owner().answer(), "fenced");
  expect_success_from("return");
}

TEST_F(Exit, SucceedsWithoutThePoolIfAllIsSaved) {
  cut_off_owner();
  expect_success_from("return");
}

TEST_F(Exit, SucceedsIfCloseHasThrown) {
  cut_off_owner();
  owner().run({"write 0 10 2"});
  owner().start("close");
  EXPECT_EQ(owner().answer(), "unavailable");
  expect_success_from("return");
}

TEST_F(Exit, FailsIfTheProgramWroteMoreAfterCloseHadThrown) {
  cut_off_owner();
  owner().run({"write 0 10 2"});
  owner().start("close");
  EXPECT_EQ(owner().answer(), "unavailable");
  owner().run({"write 0 10 3"});
  expect_failure_from("return");
}

TEST_F(Exit, FailsIfTheProgramClearedAMapAfterCloseHadThrown) {
  owner().run({"evict 0 1"});
  cut_off_owner();
  owner().run({"write 1 10 2"});
  owner().start("close");
  EXPECT_EQ(owner().answer(), "unavailable");
  owner().run({"clear"});
  expect_failure_from("return");
}

TEST_F(Exit, FailsIfTheShardsOfItsWritesAreLost) {
  owner().run({"write 0 2000 2"});
  pool().restart(NodeKind::kServer, 0);
  pool().restart(NodeKind::kServer, 1);
  expect_failure_from("return");
}

using LostShard = FaultTest;

TEST_F(LostShard, MakesTheNextFlushThrowIfAWriteWentToIt) {
  start(2);
  open_with(kKeys);
  table().write(kKeys, 2);
  pool().restart(NodeKind::kServer, 0);
  pool().restart(NodeKind::kServer, 1);
  EXPECT_THROW(insist([&] { heap().flush(); }), DataLost);
  heap().flush();
}

}  // namespace
}  // namespace farheap::faults
