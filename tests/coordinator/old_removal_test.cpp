// A disk that comes back old may hold a heap whose removal the catalog no longer remembers.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class OldRemoval : public ModelPool {
 protected:
  void SetUp() override {
    has_hasty_operator = true;
    start(4);
    open("other");
  }

  /// Removes heap "a", of which server 1 has an image, and then the most that the catalog keeps.
  void remove_long_ago() {
    const std::deque<ModelServer> before = servers;
    heap = open("a", kMiB);
    image = server(1);
    ASSERT_TRUE(image.records.contains(heap));
    ASSERT_EQ(ask(protocol::CloseHeap{.owner = owner(heap), .destroy = true}).verdict,
              Verdict::kOk);
    run_for(2s);
    open("last");
    run_for(2s);
    open("very last");
    fill_store_with_removals();
    store.entries.erase("heap1/" + hex_id(heap));
    for (std::size_t index = 0; index < before.size(); ++index) {
      const protocol::RollKeeper rolls = servers[index].rolls;
      (servers[index] = before[index]).rolls = rolls;
    }
    restart_coordinator(0);
    run_for(2s);
  }

  void fill_store_with_removals() {
    HeapRecord removed{.tenant = "default", .name = "scratch", .epoch = 2};
    removed.removed = true;
    for (removed.heap = 2; removed.heap <= 20'000; removed.heap += 2)
      store.entries["heap1/" + hex_id(removed.heap)] = protocol::encode(removed);
  }

  void bring_back_the_image() {
    nodes[0].machine->link_closed(1, now);
    nodes[0].told.erase(1);
    server(1) = image;
  }

  Verdict look_up() { return insist(protocol::FindHeap{.name = "a"}).verdict; }

  void expect_to_stay_out() {
    EXPECT_EQ(status().disputed_heaps, 1U);
    EXPECT_EQ(look_up(), Verdict::kRetry);
    EXPECT_EQ(insist(protocol::OpenHeap{.name = "a", .token = 9}).verdict, Verdict::kRetry);
    EXPECT_THAT(insist_on("heap.adopt", {{"heap", "a"}}).body, ::testing::HasSubstr("dropped it"));
    EXPECT_FALSE(server(1).records.at(heap).removed);
    EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
    EXPECT_EQ(look_up(), Verdict::kNotFound);
    EXPECT_TRUE(server(1).records.at(heap).removed);
  }

  /// For a heap that has not been removed.
  void expect_to_be_adopted() {
    EXPECT_EQ(look_up(), Verdict::kRetry);
    const protocol::OperatorReply reply = insist_on("heap.adopt", {{"heap", "a"}});
    EXPECT_EQ(reply.verdict, Verdict::kOk) << reply.body;
    EXPECT_EQ(look_up(), Verdict::kOk);
    EXPECT_FALSE(record(heap).removed);
  }

  HeapId heap = 0;
  ModelServer image;
};

TEST_F(OldRemoval, StandsWhenAnOldDiskReturns) {
  remove_long_ago();
  bring_back_the_image();
  run_for(2s);
  expect_to_stay_out();
}

TEST_F(OldRemoval, StandsWhenAnOldDiskReturnsAsTheLeaderStarts) {
  remove_long_ago();
  bring_back_the_image();
  restart_coordinator(0);
  for (const ServerId id : {2, 3, 4}) nodes[0].cut_off.insert(id);
  run_for(500ms);
  nodes[0].cut_off.clear();
  run_for(2s);
  expect_to_stay_out();
}

TEST_F(OldRemoval, IsNotAssumedOfAHeapThatEtcdHasLost) {
  fill_store_with_removals();
  const testing::MemoryStore backup = store;
  heap = open("a", kMiB);
  store = backup;
  restart_coordinator(0);
  run_for(2s);
  EXPECT_EQ(look_up(), Verdict::kOk);
}

TEST_F(OldRemoval, IsNotAssumedOfAHeapOnForgottenServersUnderAnyLaterLeader) {
  fill_store_with_removals();
  const testing::MemoryStore backup = store;
  for (const ServerId id : {3, 4}) call("server.drain", {{"server", hex_id(id)}});
  run_for(2s);
  heap = open("a", kMiB);
  ASSERT_EQ(members(heap), (std::set<ServerId>{1, 2}));
  add_server();
  add_server();
  for (ModelServer& model : servers) model.gets_records = false;
  run_for(1s);
  for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kPaused;
  for (ModelServer& model : servers) model.gets_records = true;
  store = backup;
  restart_coordinator(0);
  run_for(5s);
  for (const ServerId id : {1, 2}) call("server.forget", {{"server", hex_id(id)}});
  run_for(5s);
  ASSERT_EQ(look_up(), Verdict::kNotFound);
  restart_coordinator(0);
  run_for(5s);
  for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kRunning;
  run_for(5s);
  expect_to_be_adopted();
}

TEST_F(OldRemoval, IsNotAssumedOfAHeapWhoseServersTheLeaderHasNeverHeardOf) {
  remove_long_ago();
  const ServerId first = add_server();
  const ServerId second = add_server();
  HeapRecord late = image.records.at(heap);
  late.servers = {{first, server(first).about.address}, {second, server(second).about.address}};
  for (protocol::Shard& shard : late.shards) shard.members = {{first}, {second}};
  for (const ServerId id : {first, second}) server(id).obey(protocol::RecordUpdate{late});
  server(second).state = ModelServer::State::kPaused;
  run_for(1s);
  server(second).state = ModelServer::State::kRunning;
  run_for(2s);
  expect_to_be_adopted();
}

TEST_F(OldRemoval, StandsWhenAnOldDiskReturnsOnceEtcdHasBeenRebuilt) {
  remove_long_ago();
  store = {};
  restart_coordinator(0);
  run_for(2s);
  bring_back_the_image();
  run_for(2s);
  expect_to_stay_out();
}

TEST_F(OldRemoval, StandsWhenAnOldDiskReturnsAsEtcdIsRebuilt) {
  remove_long_ago();
  store = {};
  bring_back_the_image();
  restart_coordinator(0);
  run_for(2s);
  expect_to_stay_out();
}

TEST_F(OldRemoval, StandsThoughEveryHolderSleptThroughItJustBeforeEtcdWasLost) {
  heap = open("a", kMiB);
  run_for(1s);
  for (ModelServer& model : servers) model.gets_records = false;
  ASSERT_EQ(ask(protocol::CloseHeap{.owner = owner(heap), .destroy = true}).verdict, Verdict::kOk);
  store = {};
  restart_coordinator(0);
  for (ModelServer& model : servers) model.gets_records = true;
  run_for(2s);
  EXPECT_EQ(status().heaps, 1U);
  EXPECT_EQ(status().disputed_heaps, 1U);
  EXPECT_EQ(look_up(), Verdict::kRetry);
}

TEST_F(OldRemoval, IsRememberedThroughAnyChurnIfAHolderWasAway) {
  heap = open("a", kMiB);
  run_for(1s);
  server(1).state = ModelServer::State::kPaused;
  run_for(10s);
  ASSERT_EQ(ask(protocol::CloseHeap{.owner = owner(heap), .destroy = true}).verdict, Verdict::kOk);
  // A new leader takes removals in the order of their IDs, and these come after.
  HeapRecord removed{.tenant = "default", .name = "scratch", .epoch = 2};
  removed.removed = true;
  for (removed.heap = UINT64_MAX; removed.heap > UINT64_MAX - 10'100; --removed.heap)
    store.entries["heap1/" + hex_id(removed.heap)] = protocol::encode(removed);
  restart_coordinator(0);
  run_for(5s);
  server(1).state = ModelServer::State::kRunning;
  run_for(2s);
  EXPECT_EQ(look_up(), Verdict::kNotFound);
  EXPECT_TRUE(server(1).records.at(heap).removed);
}

TEST_F(OldRemoval, LeavesALivingNamesakeAlone) {
  remove_long_ago();
  bring_back_the_image();
  server(1).state = ModelServer::State::kPaused;
  run_for(5s);
  const HeapId namesake = open("a");
  server(1).state = ModelServer::State::kRunning;
  run_for(2s);
  EXPECT_THAT(insist_on("heap.list", {{"tenant", ""}}).body, ::testing::HasSubstr(hex_id(heap)));
  EXPECT_EQ(
      insist(protocol::OpenHeap{.name = "a", .take_over = true, .token = 9}).record.value().heap,
      namesake);
  EXPECT_EQ(insist_on("heap.adopt", {{"heap", hex_id(heap)}}).verdict, Verdict::kInUse);
  EXPECT_EQ(insist_on("heap.remove", {{"heap", hex_id(heap)}, {"force", true}}).verdict,
            Verdict::kOk);
  EXPECT_FALSE(record(namesake).removed);
}

}  // namespace
}  // namespace farheap::coordinator
