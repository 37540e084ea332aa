// What the next owner finds after a crash.
#include <set>
#include "farheap/queue.hpp"
#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"

namespace farheap::faults {
namespace {

using ::testing::AnyOf;
using ::testing::Each;

using Restart = FaultTest;

TEST_F(Restart, FindsWhatWasEvictedWithNoFlush) {
  start(3);
  OtherOwner other(pool());
  other.run({"write 0 200 1", "evict 0 200"});
  other.kill();
  stage().kill(server(0));
  open();
  EXPECT_EQ(table().tally({0, 200}), all({0, 200}, 1));
}

TEST_F(Restart, WithAServerDoesNotWaitForTheRepair) {
  start(3);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  hold_repairs();
  other.kill();
  stage().kill(server(0));
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
  table().write(kKeys, 2);
  table().push_out(kKeys);
  EXPECT_FALSE(pool().status().healthy);

  network().heal();
  stage().restart(server(0));
  wait_until_whole();
  lose_server(1, kKeys);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
}

TEST_F(Restart, BesideAPausedServerLosesNothingWhenTheSurvivorDies) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  hold_repairs();
  stage().pause(server(0));
  other.kill();
  pool().add_server();
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
  table().write(kFirstHalf, 2);
  table().push_out(kKeys);

  stage().kill(server(1));
  stage().resume(server(0));
  network().heal();
  const Tally expected{{2, 1000}, {1, 1000}};
  EXPECT_EQ(table().tally(kKeys), expected);
  pool().wait_until_healthy();
  lose_server(2, kKeys);
  EXPECT_EQ(table().tally(kKeys), expected);
}

TEST_F(Restart, ListsObjectsThatNoRootReaches) {
  start(2);
  OtherOwner other(pool());
  other.run({"make 0 500", "flush"});
  other.kill();
  open();
  std::set<std::uint32_t> values;
  std::set<ObjectId> ids;
  heap().for_each_object([&](ObjectId id, std::string_view /*bytes*/) { ids.insert(id); });
  for (const ObjectId id : ids) values.insert(Ptr<std::uint32_t>(id).load());
  EXPECT_EQ(values.size(), 500);
  for (int i = 0; i < 1000; ++i) ASSERT_FALSE(ids.contains(heap().make<int>(i).id()));
}

TEST_F(Restart, KeepsIdsAndPositionsPast32Bits) {
  start(2);
  constexpr std::uint64_t kLow = 7;
  constexpr std::uint64_t kHigh = (std::uint64_t{1} << 32) + kLow;
  using Pointers = HashMap<std::uint64_t, Ptr<std::uint64_t>>;
  for (const std::uint64_t key : {kLow, kHigh}) {
    open();
    heap().root<Pointers>("pointers").put(key, heap().make<std::uint64_t>(key));
    // A queue's positions start in the middle of the 64-bit range, and this one grows across it.
    heap().root<Queue<std::uint64_t>>("queue").push_front(key);
    heap().root<Queue<std::uint64_t>>("queue").push_back(key);
  }
  open();
  const auto pointers = heap().root<Pointers>("pointers");
  EXPECT_GT(pointers.get(kHigh)->id().number, UINT32_MAX);
  for (const std::uint64_t key : {kLow, kHigh}) EXPECT_EQ(pointers.get(key)->load(), key);
  const auto queue = heap().root<Queue<std::uint64_t>>("queue");
  EXPECT_EQ(std::vector(queue.begin(), queue.end()), (std::vector{kHigh, kLow, kLow, kHigh}));
}

TEST_F(Restart, AfterAKillAtAnyInstantKeepsTheLastBarrier) {
  start(3);
  for (int round = 0; round < 8; ++round) {
    OtherOwner other(pool(), "client-" + std::to_string(round));
    other.run({"write 0 2000 1", "flush"});
    other.start("churn 0 2000");
    ASSERT_TRUE(eventually([&] { return other.output().back().starts_with("saved"); }));
    std::this_thread::sleep_for(round * 700us);
    other.kill();
    const Version saved =
        std::stoull(other.output().back().substr(std::string_view("saved ").size()));
    Heap next = open_heap();
    EXPECT_THAT(Table(next).read(kKeys), Each(AnyOf(saved, saved + 1)));
  }
}

/// The link that is blocked stops a flush at one of its steps.
struct Step {
  const char* name;
  const char* from;
  const char* to;
};

void PrintTo(const Step& step, std::ostream* out) { *out << step.name; }

class CrashInFlush : public FaultTest, public ::testing::WithParamInterface<Step> {};

TEST_P(CrashInFlush, LeavesBothCopiesAlike) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  network().block(GetParam().from, GetParam().to);
  other.run({"write 0 1000 2", "write 1000 1500 0"});
  other.start("flush");
  std::this_thread::sleep_for(200ms);
  other.kill();
  ASSERT_EQ(other.output().size(), 4) << "the flush ended without both acknowledgements";

  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  const std::vector<Version> first = table().read(kKeys);
  EXPECT_THAT(std::span(first).first(1000), Each(AnyOf(1, 2)));
  EXPECT_THAT(std::span(first).subspan(1000, 500), Each(AnyOf(1, kAbsent)));
  EXPECT_THAT(std::span(first).last(500), Each(1));
  EXPECT_TRUE(read_without(0, kKeys) == first);
  EXPECT_TRUE(read_without(1, kKeys) == first);
}

INSTANTIATE_TEST_SUITE_P(
    , CrashInFlush,
    ::testing::Values(Step{"NothingArrived", "client-other", "server-*"},
                      Step{"OnlyTheFirstCopyHasIt", "client-other", "server-1"},
                      Step{"OnlyTheSecondCopyHasIt", "client-other", "server-0"},
                      Step{"NoAcknowledgementArrived", "server-*", "client-other"}),
    ::testing::PrintToStringParamName());

}  // namespace
}  // namespace farheap::faults
