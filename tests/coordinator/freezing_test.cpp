// A forced recovery gives no heap a second history, and `status` hides no heap that waits.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"
#include "protocol/sealed_heap.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::coordinator {
namespace {

using ::testing::HasSubstr;
using State = ModelServer::State;

class ForcedRecovery : public ModelPool {
 protected:
  void SetUp() override {
    policy.rebalance = false;
    start(2);
  }

  /// Three servers that hold nothing can then vouch for the newest roll.
  void add_witnesses() {
    for (int count = 0; count < 3; ++count) add_server();
    run_for(2s);
  }

  /// It gets nothing of what was sent to it meanwhile.
  void cut_off(std::initializer_list<ServerId> ids) {
    for (const ServerId id : ids) server(id).state = State::kPaused;
  }

  void bring_back(std::initializer_list<ServerId> ids) {
    for (const ServerId id : ids) server(id).state = State::kRunning;
    run_for(5s);
  }

  void force_recovery_from(const testing::MemoryStore& backup) {
    store = backup;
    restart_coordinator(0);
    run_for(2s);
    ASSERT_EQ(recover(/*force=*/true).verdict, Verdict::kOk);
    run_for(2s);
  }

  protocol::HeapReply take_over(const std::string& name = "a") {
    return insist(protocol::OpenHeap{.name = name, .take_over = true, .token = ++token});
  }

  void close(HeapId heap) {
    ASSERT_EQ(insist(protocol::CloseHeap{.owner = owner(heap)}).verdict, Verdict::kOk);
    run_for(1s);
  }

  void publish(HeapId heap) {
    protocol::Ownership ownership = owner(heap);
    ownership.token = record(heap).owner_token;
    ASSERT_EQ(insist(protocol::PublishHeap{.owner = ownership, .name = "table"}).verdict,
              Verdict::kOk);
    run_for(1s);
  }

  protocol::HeapReply read_table() {
    return insist(protocol::OpenPublished{.name = "table", .reader = {7, "reader"}});
  }

  /// Servers 1 and 2 alone have the heap's last records, and are missing.
  HeapId freeze_heap() {
    const HeapId heap = open("a", kMiB);
    add_witnesses();
    const testing::MemoryStore backup = store;
    for (int count = 0; count < 5; ++count) take_over();
    close(heap);
    cut_off({1, 2});
    force_recovery_from(backup);
    return heap;
  }

  /// Server 2 has slept since the heap's first owner. Only the missing 1 and 3 know of the others.
  HeapId freeze_heap_on_a_sleeper(int opens) {
    const HeapId heap = open("a", kMiB);
    run_for(1s);
    cut_off({2});
    add_server();
    run_for(10s);
    for (int count = 0; count < opens; ++count) take_over();
    close(heap);
    cut_off({1, 3});
    server(2).state = State::kRunning;
    add_server();
    noted_servers.clear();
    force_recovery_from({});
    return heap;
  }

  HeapId make_orphan() {
    const HeapId heap = open("a", kMiB);
    add_witnesses();
    cut_off({1, 2});
    force_recovery_from({});
    bring_back({1, 2});
    EXPECT_EQ(status().disputed_heaps, 1U);
    return heap;
  }

  std::uint64_t token = 100;
};

TEST_F(ForcedRecovery, MakesNoRecordOfAHeapUntilItsServersReturn) {
  const HeapId heap = freeze_heap();
  const HeapRecord last = server(1).records.at(heap);
  const HeapRecord old = record(heap);
  for (int life = 0; life < 2; ++life) {
    EXPECT_THAT(take_over().message, HasSubstr("frozen"));
    EXPECT_EQ(insist(protocol::FindHeap{.name = "a"}).verdict, Verdict::kRetry);
    EXPECT_EQ(ask(protocol::CloseHeap{.owner = owner(heap)}).verdict, Verdict::kRetry);
    EXPECT_EQ(status().frozen_heaps, 1U);
    EXPECT_FALSE(status().healthy());
    EXPECT_EQ(record(heap), old);
    restart_coordinator(0);
    run_for(2s);
  }
  bring_back({1});
  EXPECT_EQ(record(heap), last);
  bring_back({2});
  EXPECT_TRUE(protocol::lists_ancestor(record(heap), last));
  EXPECT_EQ(take_over().record.value().owner_epoch, last.owner_epoch + 1);
  EXPECT_TRUE(status().healthy());
}

TEST_F(ForcedRecovery, LetsAHeapGoOnWhoseServersAreAllHeard) {
  const HeapId missing = open("a", kMiB);
  add_witnesses();
  for (const char* name : {"server-1", "server-2"}) call("server.drain", {{"server", name}});
  const HeapId heard = open("b", kMiB);
  const testing::MemoryStore backup = store;
  cut_off({1, 2});
  protocol::Roll later = server(3).rolls.held().value();
  ++later.number;
  later.notes[protocol::Roll::Note::kDigest] ^= missing;
  server(3).rolls.offer(later);
  force_recovery_from(backup);
  EXPECT_EQ(take_over("b").record.value().heap, heard);
}

TEST_F(ForcedRecovery, TakesNoSleepersCopyForTheLatest) {
  const HeapId heap = freeze_heap_on_a_sleeper(40);
  const HeapRecord last = server(1).records.at(heap);
  EXPECT_THAT(take_over().message, HasSubstr("frozen"));
  bring_back({1, 3});
  EXPECT_EQ(take_over().record.value().owner_epoch, last.owner_epoch + 1);
  EXPECT_EQ(members(heap), (std::set<ServerId>{1, 3}));
}

TEST_F(ForcedRecovery, ALongHistoryDoesNotUnsealAHeap) {
  const HeapId heap = freeze_heap_on_a_sleeper(80);
  const HeapRecord last = server(1).records.at(heap);
  ASSERT_EQ(insist_on("heap.accept_loss", {{"heap", "a"}}).verdict, Verdict::kOk);
  EXPECT_THAT(take_over().message, HasSubstr("is sealed"));
  EXPECT_EQ(insist(protocol::FindHeap{.name = "a", .clone_name = "b"}).verdict, Verdict::kOk);
  bring_back({1, 3});
  EXPECT_TRUE(protocol::is_sealed(record(heap)));
  EXPECT_EQ(status().disputed_heaps, 1U);
  EXPECT_EQ(server(1).records.at(heap), last);
}

TEST_F(ForcedRecovery, AdoptionEmptiesTheCopiesOfTheOtherHistory) {
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  HeapRecord fork = record(heap);
  take_over();
  fork.ancestors = {fork.id};
  fork.epoch = fork.owner_epoch = 2;
  fork.id = fork.owner_token = 12345;
  server(2).records.at(heap) = fork;
  add_server();
  run_for(2s);
  ASSERT_EQ(status().disputed_heaps, 1U);
  cut_off({2});
  restart_coordinator(0);
  store.entries["heap1/" + hex_id(heap)] = protocol::encode(fork);
  run_for(5s);
  ASSERT_EQ(call("server.forget", {{"server", "server-2"}}).verdict, Verdict::kOk);
  for (ModelServer& model : servers) model.fills = protocol::FillState::kRunning;
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "a"}, {"server", "server-1"}}).verdict, Verdict::kOk);
  for (const protocol::Shard& shard : record(heap).shards)
    EXPECT_GT(earliest_held(shard, 2), fork.epoch);
}

TEST_F(ForcedRecovery, DoesNotTakeAFinishedImportForAnAbandonedOne) {
  const HeapId heap = open(protocol::unfinished_name(1), kMiB);
  const testing::MemoryStore backup = store;
  ASSERT_EQ(insist(protocol::NameHeap{.owner = owner(heap), .name = "a"}).verdict, Verdict::kOk);
  close(heap);
  add_witnesses();
  cut_off({1, 2});
  force_recovery_from(backup);
  bring_back({1, 2});
  run_for(10s);
  EXPECT_EQ(take_over().record.value().heap, heap);
}

TEST_F(ForcedRecovery, KeepsAVersionWhoseDraftsNameIsUsedAgain) {
  const HeapId version = open("draft", kMiB);
  add_witnesses();
  const testing::MemoryStore backup = store;
  publish(version);
  open("draft", kMiB);
  run_for(1s);
  cut_off({1, 2});
  force_recovery_from(backup);
  bring_back({1, 2});
  ASSERT_FALSE(server(1).records.at(version).removed);
  EXPECT_THAT(read_table().message, HasSubstr("heap adopt"));
  EXPECT_EQ(insist_on("heap.adopt", {{"heap", "table@1"}}).verdict, Verdict::kOk);
  EXPECT_EQ(read_table().record.value().heap, version);
}

TEST_F(ForcedRecovery, AVersionThatThawsIsOlderThanOneMadeSince) {
  const HeapId oldest = open("first", kMiB);
  const HeapId older = open("second", kMiB);
  add_witnesses();
  const testing::MemoryStore backup = store;
  publish(oldest);
  publish(older);
  cut_off({1, 2});
  force_recovery_from(backup);
  restart_coordinator(0);
  run_for(2s);
  const HeapId newest = open("third", kMiB);
  publish(newest);
  bring_back({1, 2});
  run_for(2 * protocol::RenewLease::kLeaseTime);
  EXPECT_FALSE(record(newest).removed);
  EXPECT_EQ(read_table().record.value().heap, newest);
}

TEST_F(ForcedRecovery, AnAdoptedVersionIsOlderThanOneMadeSince) {
  publish(open("first", kMiB));
  publish(open("second", kMiB));
  add_witnesses();
  cut_off({1, 2});
  force_recovery_from({});
  const HeapId newest = open("third", kMiB);
  publish(newest);
  bring_back({1, 2});
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "table@2"}}).verdict, Verdict::kOk);
  run_for(2 * protocol::RenewLease::kLeaseTime);
  EXPECT_FALSE(record(newest).removed);
  EXPECT_EQ(read_table().record.value().heap, newest);
}

TEST_F(ForcedRecovery, KeepsNoRoomForAFrozenHeapWhoseServersAreGivenUp) {
  freeze_heap();
  open("b");
  run_for(5s);
  ASSERT_EQ(status().frozen_heaps, 1U);
  for (const ServerId id : {3, 4, 5}) EXPECT_GT(server(id).allowance.limit_bytes, kGiB / 4);
}

TEST_F(ForcedRecovery, AnImportWhoseNameHasBeenGivenAwayReturnsAsAnOrphan) {
  const HeapId import = open(protocol::unfinished_name(1), kMiB);
  const testing::MemoryStore backup = store;
  ASSERT_EQ(insist(protocol::NameHeap{.owner = owner(import), .name = "a"}).verdict, Verdict::kOk);
  close(import);
  add_witnesses();
  cut_off({1, 2});
  force_recovery_from(backup);
  const HeapId namesake = open("a", kMiB);
  bring_back({1, 2});
  EXPECT_EQ(status().disputed_heaps, 1U);
  const protocol::HeapReply opened = take_over();
  ASSERT_EQ(opened.verdict, Verdict::kOk) << opened.message;
  EXPECT_EQ(opened.record.value().heap, namesake);
  ASSERT_EQ(insist_on("heap.adopt", {{"id", hex_id(import)}, {"name", "b"}}).verdict, Verdict::kOk);
  run_for(2s);
  EXPECT_EQ(take_over("b").record.value().heap, import);
  EXPECT_TRUE(status().healthy());
}

TEST_F(ForcedRecovery, MakesNoEmptyCopyOnADrainedServerThatHasForgottenTheHeap) {
  const HeapId heap = open("a", kMiB);
  run_for(1s);
  const testing::MemoryStore backup = store;
  add_server();
  add_server();
  run_for(1s);
  for (const char* name : {"server-1", "server-2"}) call("server.drain", {{"server", name}});
  run_for(20s);
  ASSERT_EQ(members(heap), (std::set<ServerId>{3, 4}));
  for (const ServerId id : {1, 2}) {
    ModelServer forgetful;
    forgetful.about = server(id).about;
    forgetful.rolls = server(id).rolls;
    server(id) = forgetful;
  }
  cut_off({3, 4});
  force_recovery_from(backup);
  EXPECT_EQ(take_over().verdict, Verdict::kRetry);
  EXPECT_FALSE(server(1).records.contains(heap));
  ASSERT_EQ(insist_on("heap.accept_loss", {{"heap", "a"}}).verdict, Verdict::kOk);
  for (const protocol::Shard& shard : record(heap).shards) EXPECT_TRUE(shard.lost);
}

TEST_F(ForcedRecovery, AnOwnerThatShowsItsRecordOutlastsTheThaw) {
  const HeapId heap = open("a", kMiB);
  add_witnesses();
  const testing::MemoryStore backup = store;
  const HeapRecord held = take_over().record.value();
  const protocol::Watch watch{
      .owner = {heap, held.owner_epoch, held.owner_token, held.epoch, held.id}};
  run_for(1s);
  cut_off({1, 2});
  force_recovery_from(backup);
  for (const ServerId id : {1, 2}) server(id).state = State::kRunning;
  run_for(1s);
  ask(watch);
  run_for(5s);
  EXPECT_EQ(status().frozen_heaps, 0U);
  EXPECT_EQ(ask(watch).verdict, Verdict::kOk);
}

TEST_F(ForcedRecovery, AFrozenHeapIsRemovedOnlyByForceAndThenForGood) {
  const HeapId heap = freeze_heap();
  EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}}).verdict, Verdict::kInUse);
  ASSERT_EQ(insist_on("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
  bring_back({1, 2});
  EXPECT_TRUE(server(1).records.at(heap).removed);
  EXPECT_TRUE(status().healthy());
}

TEST_F(ForcedRecovery, DropsNoQuotaThatOnlyMissingServersKnow) {
  open("a", kMiB);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 500 * kMiB}});
  call("tenant.quota", {{"tenant", "other"}, {"bytes", 100 * kMiB}});
  cut_off({1, 2});
  add_server();
  add_server();
  force_recovery_from({});
  call("tenant.quota", {{"tenant", "other"}, {"bytes", 200 * kMiB}});
  restart_coordinator(0);
  run_for(2s);
  bring_back({1, 2});
  ASSERT_EQ(status().tenants.size(), 2U);
  EXPECT_EQ(status().tenants[0].quota_bytes, 500 * kMiB);
  EXPECT_EQ(status().tenants[1].quota_bytes, 200 * kMiB);
}

TEST_F(ForcedRecovery, ThePoolIsNotHealthyBesideAnOrphan) {
  make_orphan();
  EXPECT_FALSE(status().healthy());
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "a"}}).verdict, Verdict::kOk);
  run_for(2s);
  EXPECT_TRUE(status().healthy());
}

TEST_F(ForcedRecovery, AnOrphanIsRemovedOnlyByForceUntilItsOwnerHasEnded) {
  const HeapId heap = make_orphan();
  EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}}).verdict, Verdict::kInUse);
  server(1).ended_owner = server(1).records.at(heap).owner_token;
  run_for(1s);
  EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}}).verdict, Verdict::kOk);
}

TEST_F(ForcedRecovery, AnOrphanThatIsAdoptedWithoutOneOfItsServersIsFrozen) {
  make_orphan();
  cut_off({2});
  restart_coordinator(0);
  run_for(5s);
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "a"}}).verdict, Verdict::kInvalid);
  call("server.forget", {{"server", "server-2"}});
  ASSERT_EQ(insist_on("heap.adopt", {{"heap", "a"}}).verdict, Verdict::kOk);
  EXPECT_THAT(take_over().message, HasSubstr("frozen"));
  bring_back({2});
  EXPECT_EQ(take_over().verdict, Verdict::kOk);
}

TEST_F(ForcedRecovery, AnOrphanedVersionDoesNotShutALaterOne) {
  const HeapId first = open("draft", kMiB);
  publish(first);
  add_witnesses();
  cut_off({1});
  run_for(10s);
  const HeapId second = open("draft", kMiB);
  publish(second);
  call("heap.remove", {{"heap", "table@1"}, {"force", true}});
  run_for(1s);
  ASSERT_TRUE(record(first).removed);
  force_recovery_from({});
  bring_back({1});
  ASSERT_EQ(status().disputed_heaps, 1U);
  EXPECT_EQ(read_table().record.value().heap, second);
}

}  // namespace
}  // namespace farheap::coordinator
