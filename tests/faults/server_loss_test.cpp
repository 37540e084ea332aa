// Servers that die, come back empty or wake up late.
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

using ServerLoss = FaultTest;

TEST_F(ServerLoss, AnUnnoticedEmptyRestartNeverAnswersNotFound) {
  start(2);
  open_with(kKeys, {.timeout = kShortDeadline});
  stage().pause(kCoordinator);
  stage().restart(server(0));
  EXPECT_EQ(table().tally(kFirstHalf), all(kFirstHalf, 1));
  stage().pause(server(1));
  EXPECT_EQ(table().tally(kSecondHalf), all(kSecondHalf, kUnreachable));

  stage().heal();
  wait_until_whole();
  lose_server(1, kKeys);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(ServerLoss, AnIncompleteMemberAnswersNoRead) {
  start(2);
  open_with(kKeys, {.timeout = kShortDeadline});
  hold_repairs();
  stage().restart(server(0));
  insist([&] { table().write(kFirstHalf, 2); });
  insist([&] { table().push_out(kKeys); });
  EXPECT_EQ(table().tally(kFirstHalf), all(kFirstHalf, 2));
  network().partition(kMe, "server-1");
  EXPECT_EQ(table().tally(kSecondHalf), all(kSecondHalf, kUnreachable));
}

TEST_F(ServerLoss, AnOustedCopyFinishesTheRepairWhenTheSurvivorDies) {
  start(2);
  open_with(kKeys);
  hold_repairs();
  stage().pause(server(0));
  wait_for_servers(1);
  pool().add_server();
  table().write({0, 500}, 2);
  table().write({500, 1000}, kAbsent);
  table().push_out(kKeys);

  stage().kill(server(1));
  stage().resume(server(0));
  network().heal();
  const Tally expected{{2, 500}, {kAbsent, 500}, {1, 1000}};
  EXPECT_EQ(table().tally(kKeys), expected);
  pool().wait_until_healthy();
  lose_server(2, kKeys);
  EXPECT_EQ(table().tally(kKeys), expected);
}

TEST_F(ServerLoss, OfTheLastCompleteMemberKeepsNoReadWaitingForTheRepair) {
  start(2);
  open_with(kKeys, {.timeout = 5s});
  hold_repairs();
  stage().pause(server(0));
  wait_for_servers(1);
  pool().add_server();
  insist([&] { table().write({0, 4}, 2); });
  table().write({4, 8}, kAbsent);
  insist([&] { table().push_out(kKeys); });

  stage().kill(server(1));
  // The repair now takes a long round trip for each of 64 shards, a few at a time.
  network().heal();
  network().delay("server-*", "server-*", 400ms);
  stage().resume(server(0));
  const Tally expected{{2, 4}, {kAbsent, 4}, {1, 4}};
  EXPECT_EQ(table().tally({0, 12}), expected);
  network().heal();
}

TEST_F(ServerLoss, OfBothCopiesIsDataLostWhileOtherShardsWork) {
  start(3);
  open_with(kKeys);
  hold_repairs();
  stage().kill(server(0));
  stage().kill(server(1));
  const std::vector<Version> found = table().read(kKeys);
  EXPECT_THAT(table().tally(kKeys), ElementsAre(Key(1), Key(kLost)));

  // Empty servers at the old addresses do not turn the loss into "not found".
  stage().heal();
  wait_for_servers(3);
  table().push_out(kKeys);
  EXPECT_TRUE(table().read(kKeys) == found);
  EXPECT_GT(pool().status().lost_shards, 0);
}

TEST_F(ServerLoss, WithOneLeftNothingIsSavedUntilAnotherJoins) {
  start(2);
  open_with(kKeys, {.timeout = kShortDeadline});
  stage().kill(server(0));
  wait_for_servers(1);
  table().write({0, 100}, 2);
  EXPECT_THROW(heap().flush(), Unavailable);
  EXPECT_THROW(table().map().ref(0).evict(), Unavailable);
  EXPECT_EQ(table().count_local({0, 100}), 100);
  const Tally expected{{2, 100}, {1, 1900}};
  EXPECT_EQ(table().tally(kKeys), expected);

  pool().add_server();
  pool().wait_until_healthy();
  lose_server(1, kKeys);
  EXPECT_EQ(table().tally(kKeys), expected);
}

TEST_F(ServerLoss, WithEtcdDownAndEverythingDirtyMissesStillSucceed) {
  start(2);
  open_with(kManyKeys, {.timeout = kShortDeadline});
  stage().kill(kEtcd);
  stage().kill(server(0));
  const Keys fresh{kManyKeys.end, 3 * kManyKeys.end};
  EXPECT_THROW(table().write(fresh, 2), Unavailable);
  const Keys sample{0, 8000};
  EXPECT_EQ(table().tally(sample), all(sample, 1));
  // These lie in the reserve for read misses. A write to one would wait, so they are not local.
  std::size_t resident_but_not_local = 0;
  for (std::uint32_t key = sample.end; key < 2 * sample.end; ++key) {
    const ReadGuard<std::string> pinned = table().map().find(key);
    resident_but_not_local += table().map().ref(key).is_local() ? 0 : 1;
  }
  EXPECT_GT(resident_but_not_local, 0);

  stage().heal();
  insist([&] { heap().flush(); });
  EXPECT_EQ(table().read(fresh.begin), 2);
}

TEST_F(ServerLoss, WithEtcdDownAndEverythingDirtyEveryContainerCanStillBeRead) {
  start(2);
  open_with(kKeys, {.timeout = kShortDeadline});
  auto cache = heap().root<Cache<std::uint32_t, std::string>>("cache", 64 * kMiB);
  auto vector = heap().root<Vector<std::string>>("vector");
  auto numbers = heap().root<Vector<std::uint32_t>>("numbers");
  auto list = heap().root<List<std::string>>("list");
  for (std::uint32_t key = 0; key < kKeys.end; ++key) {
    cache.put(key, table().value(key, 1));
    vector.push_back(table().value(key, 1));
    list.push_back(table().value(key, 1));
    numbers.append(std::vector(100, key));
  }
  heap().flush();
  table().write(kManyKeys, 2);
  heap().flush();
  stage().kill(kEtcd);
  stage().kill(server(0));
  EXPECT_THROW(table().write({kManyKeys.end, 3 * kManyKeys.end}, 2), Unavailable);

  auto node = std::as_const(list).begin();
  for (std::uint32_t key = 0; key < kKeys.end; ++key, ++node) {
    const std::string expected = table().value(key, 1);
    ASSERT_EQ(cache.get(key), expected);
    ASSERT_EQ(std::as_const(vector)[key], expected);
    ASSERT_EQ(std::as_const(numbers)[(100 * key) + 99], key);
    ASSERT_EQ(*node, expected);
  }
  stage().heal();
  wait_until_whole();  // The heap's last flush has only the short timeout.
}

// The flush fetches hundreds of entries, to mark the hits that found no room in the outage.
TEST_F(ServerLoss, AFlushAfterAnOutageGoesOnWhileItsMissesAreAnswered) {
  start(2);
  open_with(kKeys, {.timeout = kShortDeadline});
  auto cache = heap().root<Cache<std::uint32_t, std::string>>("cache", 64 * kMiB);
  for (std::uint32_t key = 0; key < kKeys.end; ++key) cache.put(key, table().value(key, 1));
  heap().flush();
  table().write(kManyKeys, 2);
  heap().flush();
  stage().kill(kEtcd);
  stage().kill(server(0));
  EXPECT_THROW(table().write({kManyKeys.end, 3 * kManyKeys.end}, 2), Unavailable);
  for (std::uint32_t key = 0; key < kKeys.end; ++key) {
    ASSERT_EQ(cache.get(key), table().value(key, 1));
  }
  stage().heal();
  wait_until_whole();

  network().delay(kMe, "server-*", 10ms);
  EXPECT_NO_THROW(heap().flush());
}

}  // namespace
}  // namespace farheap::faults
