// Several coordinators over one store, which may be out of reach, old or empty.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;
using Store = ModelPool;

TEST_F(Store, AStandbyTakesOverAndTheOldLeaderCanChangeNothing) {
  start(4, 3);
  const HeapId heap = open("a");
  Node& old = leader();
  old.paused = true;
  kill(1);
  run_for(3500ms);
  ASSERT_NE(&leader(), &old);
  EXPECT_TRUE(status().healthy());
  const HeapRecord repaired = record(heap);
  old.paused = false;
  run_for(1s);
  EXPECT_FALSE(old.machine->status(now).leading);
  EXPECT_EQ(record(heap), repaired);
}

TEST_F(Store, ALeaderCutOffFromTheServersGivesWayToOneThatHearsThem) {
  start(4, 2);
  const HeapId heap = open("a");
  Node& old = leader();
  old.cut_off = {1, 2, 3, 4};
  run_for(5s);
  EXPECT_NE(&leader(), &old);
  EXPECT_EQ(record(heap).epoch, 1U);
}

TEST_F(Store, NoRecordIsSeenBeforeItIsStored) {
  start(4);
  const HeapId heap = open("a");
  nodes[0].reaches_store = false;
  kill(1);
  run_for(5s);
  EXPECT_EQ(server(2).records.at(heap).epoch, 1U);
  EXPECT_EQ(ask(Watch{.owner = owner(heap)}).verdict, Verdict::kNotLeader);
  nodes[0].reaches_store = true;
  run_for(1s);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Store, AWriteWhoseAnswerWasLostHappensOnce) {
  start(4);
  lose_store_replies = true;
  send(OpenHeap{.name = "a", .token = 5});
  run_for(500ms);
  lose_store_replies = false;
  run_for(100ms);
  EXPECT_EQ(transactions_with_writes, 1U);
  EXPECT_EQ(std::get<HeapReply>(inboxes[kClient].back()).record.value().owner_epoch, 1U);
}

TEST_F(Store, ANewLeaderLoadsEveryPage) {
  policy.shard_count = 2;
  start(4);
  for (std::uint64_t i = 1; i <= 2 * kStorePageEntries; ++i) {
    send(OpenHeap{.name = std::to_string(i), .token = i});
  }
  run_for(kTickInterval);
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  restart_coordinator(0);
  run_for(kTickInterval);
  EXPECT_EQ(status().heaps, 2 * kStorePageEntries);
}

TEST_F(Store, AnEmptyStoreIsRebuiltFromTheServers) {
  has_hasty_operator = true;
  start(4);
  const HeapId heap = open("a", kMiB);
  const HeapRecord before = record(heap);
  store = {};
  restart_coordinator(0);
  run_for(kTickInterval);
  EXPECT_EQ(open("a"), heap);
  EXPECT_EQ(record(heap).shards, before.shards);
  EXPECT_EQ(record(heap).owner_epoch, before.owner_epoch + 1);
}

TEST_F(Store, AnOldStoreNeitherUndoesARepairNorRevivesAHeap) {
  has_hasty_operator = true;
  policy.rebalance = false;
  start(5);
  const HeapId heap = open("a", kMiB);
  const HeapId doomed = open("b");
  const testing::MemoryStore backup = store;
  kill(1);
  ASSERT_EQ(ask(CloseHeap{.owner = owner(doomed), .destroy = true}).verdict, Verdict::kOk);
  run_for(1s);
  const HeapRecord repaired = record(heap);
  store = backup;
  run_for(4s);
  EXPECT_EQ(record(heap), repaired);
  EXPECT_TRUE(record(doomed).removed);
  EXPECT_TRUE(status().healthy());
}

TEST_F(Store, ChangesWaitUntilTheServersHaveVouchedForTheRecord) {
  start(3);
  const HeapId heap = open("a");
  restart_coordinator(0);
  nodes[0].cut_off = {1};
  run_for(1s);
  EXPECT_EQ(ask(OpenHeap{.name = "a", .take_over = true, .token = 99}).verdict, Verdict::kRetry);
  nodes[0].cut_off.clear();
  EXPECT_EQ(open("a"), heap);
}

TEST_F(Store, AForkedHistoryWaitsForAnOperatorWhoseChoiceFencesBothOwners) {
  start(3);
  const HeapId heap = open("a");
  HeapRecord fork = record(heap);
  ASSERT_EQ(ask(OpenHeap{.name = "a", .take_over = true, .token = 77}).verdict, Verdict::kOk);
  const HeapRecord real = record(heap);
  fork.ancestors = {fork.id};
  fork.epoch = fork.owner_epoch = 2;
  fork.id = fork.owner_token = 12345;
  std::ranges::reverse(fork.shards);
  store.entries["heap1/" + hex_id(heap)] = encode(fork);
  restart_coordinator(0);
  run_for(1s);
  EXPECT_EQ(record(heap), fork);
  EXPECT_EQ(insist(OpenHeap{.name = "a", .take_over = true, .token = 78}).verdict, Verdict::kRetry);
  EXPECT_EQ(insist_on("heap.adopt", {{"heap", "a"}}).verdict, Verdict::kInvalid);
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "a"}, {"server", "server-1"}}).verdict, Verdict::kOk);
  const HeapRecord joined = record(heap);
  EXPECT_EQ(joined.owner_epoch, 3U);
  for (std::size_t i = 0; i < real.shards.size(); ++i) {
    EXPECT_EQ(joined.shards[i].members, real.shards[i].members);
  }
  for (const ModelServer& model : servers) EXPECT_EQ(model.records.at(heap), joined);
}

TEST_F(Store, ARecoveryLeavesTheChoiceToAnOperatorIfAServerHoldsTheStoresFork) {
  has_hasty_operator = true;
  start(3);
  const HeapId heap = open("a");
  HeapRecord fork = record(heap);
  const testing::MemoryStore backup = store;
  ASSERT_EQ(ask(OpenHeap{.name = "a", .take_over = true, .token = 77}).verdict, Verdict::kOk);
  server(1).records.at(heap) = fork;
  fork.ancestors = {fork.id};
  fork.epoch = fork.owner_epoch = 2;
  fork.id = fork.owner_token = 12345;
  server(1).obey(RecordUpdate{fork});
  store = backup;
  store.entries["heap1/" + hex_id(heap)] = encode(fork);
  restart_coordinator(0);
  run_for(5s);
  EXPECT_EQ(status().standstill, "");
  EXPECT_EQ(status().disputed_heaps, 1U);
  EXPECT_EQ(record(heap), fork);
}

TEST_F(Store, AServerThatSleptThroughARemovalDoesNotUndoIt) {
  start(3);
  const HeapId heap = open("a");
  server(1).state = ModelServer::State::kPaused;
  run_for(5s);
  ask(CloseHeap{.owner = owner(heap), .destroy = true});
  restart_coordinator(0);
  server(1).state = ModelServer::State::kRunning;
  run_for(1s);
  EXPECT_EQ(status().heaps, 0U);
  EXPECT_TRUE(server(1).records.at(heap).removed);
}

TEST_F(Store, AnEntryFromALaterVersionStopsTheCoordinator) {
  store.entries["heap2/0123"] = "new";
  EXPECT_THROW(start(2), std::runtime_error);
}

TEST(Lineage, TellsLateRecordsFromForks) {
  const HeapRecord first{.epoch = 1, .id = 10};
  const HeapRecord third{.epoch = 3, .id = 30, .ancestors = {20, 10}};
  const HeapRecord rival{.epoch = 2, .id = 21, .ancestors = {10}};
  EXPECT_EQ(lineage_of(third, first), Lineage::kDescendant);
  EXPECT_EQ(lineage_of(first, third), Lineage::kAncestor);
  EXPECT_EQ(lineage_of(third, third), Lineage::kSame);
  EXPECT_EQ(lineage_of(rival, third), Lineage::kFork);
  EXPECT_EQ(lineage_of(third, rival), Lineage::kFork);
}

}  // namespace
}  // namespace farheap::coordinator
