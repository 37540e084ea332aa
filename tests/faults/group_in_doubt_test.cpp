// An owner crashes while it saves a group, and so many servers go that its journal is not whole.
#include <future>
#include <vector>

#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults {
namespace {

class GroupInDoubt : public FaultTest {
 protected:
  using Texts = HashMap<std::uint64_t, std::string>;
  static constexpr std::uint64_t kEntries = 100;
  static constexpr std::size_t kServers = 8;
  // Two survivors can have every other shard between them, and so each piece or its twin.
  static constexpr std::size_t kForgotten = 7;

  void SetUp() override {
    start(kServers);
    crashed_ = Heap::open("heap", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
    const ObjectSpace space = crashed_->root_space("texts", Texts::type_tag());
    container_ = unwrap(space).id();
    crashed_->flush();
    journaled_.emplace("groups.journaled");
    crashed_->atomically([&, texts = Texts(space)](Group& group) mutable {
      for (std::uint64_t key = 0; key < kEntries; ++key) group.put(texts, key, value_);
    });
    unwrap(space).heap().start_flush();
    ASSERT_TRUE(eventually([&] { return journaled_->reached(); }));
    hold_repairs();
  }
  void TearDown() override {
    journaled_.reset();
    crashed_.reset();
    FaultTest::TearDown();
  }

  void forget_most_servers() { forget_servers(kForgotten); }

  void forget_servers(std::size_t count) {
    std::vector<std::string> addresses;
    for (std::size_t index = 0; index < count; ++index) {
      addresses.push_back(summary_of(index).address);
    }
    for (std::size_t index = 0; index < count; ++index) stage().pause(server(index));
    wait_for_servers(kServers - count);
    for (const std::string& address : addresses) {
      pool().call("server.forget", R"({"server": ")" + address + R"("})");
    }
    for (std::size_t up = kServers - count; up < 2; ++up) pool().add_server();
    pool().wait_until([](const cluster::ClusterStatus& status) { return status.lost_shards != 0; });
  }

  Heap open_next() {
    return open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)}, "heap");
  }

  void expect_no_opening() {
    for (int opening = 0; opening < 2; ++opening) {
      EXPECT_THAT([&] { open_next(); },
                  ::testing::ThrowsMessage<DataLost>(::testing::HasSubstr("accept-loss")));
    }
  }

  /// Expects the others to have the group's value.
  std::uint64_t count_lost_keys(const Heap& heap) {
    const Texts texts(unwrap(heap.objects()).heap().open_space(container_, "texts"));
    std::uint64_t lost = 0;
    for (std::uint64_t key = 0; key < kEntries; ++key) {
      lost += meets_loss([&] { EXPECT_TRUE(texts.get(key) == value_) << key; }) ? 1 : 0;
    }
    return lost;
  }

 private:
  const std::string value_ = std::string(30'000, 'v');  // About one piece of the journal.
  std::uint64_t container_ = 0;
  std::optional<Heap> crashed_;
  std::optional<PauseGate> journaled_;
};

TEST_F(GroupInDoubt, KeepsTheHeapClosedUntilItsServersReturn) {
  forget_most_servers();
  expect_no_opening();
  stage().heal();
  wait_until_whole();
  EXPECT_EQ(count_lost_keys(open_next()), 0);
}

TEST_F(GroupInDoubt, IsFinishedIfItsServersReturnDuringTheOpening) {
  forget_most_servers();
  PauseGate read("groups.journal_read");
  auto opening = std::async(std::launch::async, [&] { return open_next(); });
  read.wait_until_reached();
  stage().heal();
  wait_until_whole();
  read.release();
  EXPECT_EQ(count_lost_keys(opening.get()), 0);
}

TEST_F(GroupInDoubt, LeavesAHeapWithNoSoundShardUnusableUntilItIsOpenedAgain) {
  forget_servers(kServers);
  Heap unusable = open_next();
  EXPECT_THROW(unusable.root_names(), DataLost);
  stage().heal();
  wait_until_whole();
  EXPECT_THROW(unusable.objects(), DataLost);
  unusable.close();
  EXPECT_EQ(count_lost_keys(open_next()), 0);
}

TEST_F(GroupInDoubt, DoesNotKeepAProgramFromDestroyingAHeapWithNoSoundShard) {
  forget_servers(kServers);
  ::testing::internal::CaptureStderr();
  open_next();
  EXPECT_EQ(::testing::internal::GetCapturedStderr(), "");
  open_next().destroy();
  EXPECT_THAT(open_next().root_names(), ::testing::IsEmpty());
}

TEST_F(GroupInDoubt, OnceTheLossIsAcceptedTheHeapOpensAndNothingReturns) {
  forget_most_servers();
  expect_no_opening();
  const testing::Outcome accepted =
      testing::run(testing::farheap_with({"heap", "accept-loss", "heap", "--pool", pool().pool(),
                                          "--secret-file", pool().secret_file()}));
  ASSERT_EQ(accepted.status, 0) << accepted.output;
  const std::uint64_t lost = count_lost_keys(open_next());
  EXPECT_GT(lost, 0);
  EXPECT_LT(lost, kEntries);
  stage().heal();
  wait_for_servers(pool().count(cluster::NodeKind::kServer));
  EXPECT_EQ(count_lost_keys(open_next()), lost);
}

}  // namespace
}  // namespace farheap::faults
