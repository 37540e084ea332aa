// What a leader makes of an etcd that has come back old or empty, beyond the records of live heaps.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/random_id.hpp"
#include "coordinator/io/server_memo.hpp"
#include "coordinator/model_pool.hpp"
#include "farheap/errors.hpp"

namespace farheap::coordinator {
namespace {

using protocol::CloseHeap;
using protocol::OpenHeap;

class LostStore : public ModelPool {
 protected:
  LostStore() { has_hasty_operator = true; }

  /// The heap's two servers fall silent, and the control plane starts afresh among new ones.
  HeapId rebuild_among_strangers() {
    start(2);
    const HeapId heap = open("a", kMiB);
    run_for(1s);
    for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
    store = {};
    restart_coordinator(0);
    add_server();
    add_server();
    run_for(5s);
    return heap;
  }

  void restart_each_server() {
    for (ServerId id = 1, count = servers.size(); id <= count; ++id) {
      restart(id);
      run_for(2s);
    }
  }
};

TEST_F(LostStore, AmongNewServersMakesNoSecondHeapOfAName) {
  const HeapId heap = rebuild_among_strangers();
  const protocol::HeapReply reply = insist(OpenHeap{.name = "a", .token = 9});
  ASSERT_EQ(reply.verdict, Verdict::kRetry);
  EXPECT_THAT(reply.message, ::testing::HasSubstr("server-1"));
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  EXPECT_EQ(open("a"), heap);
}

TEST_F(LostStore, WithTheCoordinatorsDisksMakesNoSecondHeapOfAName) {
  const HeapId heap = rebuild_among_strangers();
  noted_servers.clear();
  store = {};
  restart_coordinator(0);
  run_for(5s);
  const protocol::HeapReply reply = insist(OpenHeap{.name = "a", .token = 9});
  ASSERT_EQ(reply.verdict, Verdict::kRetry);
  EXPECT_THAT(reply.message, ::testing::HasSubstr("farheap pool init"));
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  EXPECT_EQ(open("a"), heap);
}

TEST_F(LostStore, ANewPoolNeedsOneInitThoughItsServersComeLateAndItsLeaderRestarts) {
  is_first_start = false;
  start(0);
  run_for(1s);
  add_server();
  add_server();
  ASSERT_EQ(insist(OpenHeap{.name = "a", .token = 9}).verdict, Verdict::kRetry);
  while (call("pool.init", {}).verdict == Verdict::kRetry) run_for(kTickInterval);
  restart_coordinator(0);
  run_for(1s);
  EXPECT_EQ(insist(OpenHeap{.name = "a", .token = 9}).verdict, Verdict::kOk);
}

TEST_F(LostStore, AnInitGivesUpNoServerThatIsAwaited) {
  rebuild_among_strangers();
  EXPECT_EQ(call("pool.init", {}).verdict, Verdict::kInvalid);
  EXPECT_EQ(insist(OpenHeap{.name = "a", .token = 9}).verdict, Verdict::kRetry);
}

class DeadWitnesses : public LostStore {
 protected:
  /// The one witness left has the heap as etcd's backup does. Its present servers are silent.
  void SetUp() override {
    start(2);
    heap = open("a", kMiB);
    run_for(1s);
    const testing::MemoryStore backup = store;
    server(1).state = ModelServer::State::kPaused;
    add_server();
    add_server();
    run_for(10s);
    restart(2);
    run_for(10s);
    ASSERT_EQ(insist(OpenHeap{.name = "a", .take_over = true, .token = 8}).verdict, Verdict::kOk);
    last_owner = record(heap).owner_epoch;
    for (ModelServer& model : servers) {
      if (model.state == ModelServer::State::kRunning) model.state = ModelServer::State::kPaused;
    }
    restart(5);
    server(1).state = ModelServer::State::kRunning;
    store = backup;
  }

  void expect_to_wait_for(const char* reason) {
    for (int life = 0; life < 2; ++life) {
      restart_coordinator(0);
      run_for(1s);
      const auto reply = insist(OpenHeap{.name = "a", .take_over = true, .token = 9});
      ASSERT_EQ(reply.verdict, Verdict::kRetry);
      EXPECT_THAT(reply.message, ::testing::HasSubstr(reason));
    }
  }

  void expect_the_latest_heap() {
    for (const ServerId id : {3, 4}) server(id).state = ModelServer::State::kRunning;
    run_for(5s);
    EXPECT_EQ(record(heap).owner_epoch, last_owner);
    EXPECT_EQ(open("a"), heap);
  }

  HeapId heap = 0;
  protocol::Epoch last_owner = 0;
};

TEST_F(DeadWitnesses, AnOldEtcdWaitsForTheServersThatTheLeaderHasNoted) {
  expect_to_wait_for("server-3");
  expect_the_latest_heap();
}

TEST_F(DeadWitnesses, AnOldEtcdWaitsForAnOperatorIfTheLeaderHasNoNote) {
  noted_servers.clear();
  expect_to_wait_for("farheap pool recover");
  expect_the_latest_heap();
}

TEST_F(DeadWitnesses, AnOldEtcdWaitsForAnOperatorIfTheNoteIsAsOld) {
  const protocol::Roll old = server(1).rolls.held().value();
  noted_servers[0] = old.servers;
  noted_numbers[0] = old.number;
  expect_to_wait_for("half of the servers that could vouch for etcd are gone");
  expect_the_latest_heap();
}

TEST_F(LostStore, IsANewPoolOnceTheOldServersHaveRestartedOrBeenForgotten) {
  const HeapId heap = rebuild_among_strangers();
  restart(1);
  call("server.forget", {{"server", "server-2"}});
  EXPECT_NE(open("a"), heap);
}

TEST_F(LostStore, BringsBackNoHeapThatOnlyADeadServerHasReported) {
  start(3);
  const HeapId doomed = open("a", kMiB);
  run_for(1s);
  const testing::MemoryStore backup = store;
  restart(1);
  run_for(2s);
  ASSERT_EQ(call("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
  const HeapId namesake = open("a", kMiB);
  for (const ServerId id : {2, 3, 4}) {
    run_for(2s);
    restart(id);
  }
  run_for(2s);
  store = backup;
  run_for(5s);
  EXPECT_TRUE(record(doomed).removed);
  EXPECT_FALSE(record(namesake).removed);
}

TEST_F(LostStore, BringsBackNoHeapWhoseRemovalNoServerRemembers) {
  start(4);
  const HeapId doomed = open("a", kMiB);
  const HeapId kept = open("b", kMiB);
  const testing::MemoryStore backup = store;
  ASSERT_EQ(ask(CloseHeap{.owner = owner(doomed), .destroy = true}).verdict, Verdict::kOk);
  restart_each_server();
  store = backup;
  run_for(5s);
  EXPECT_TRUE(record(doomed).removed);
  EXPECT_FALSE(record(kept).removed);
  EXPECT_TRUE(status().healthy());
}

class MissedRemoval : public LostStore {
 protected:
  /// Only etcd and the leader remember the removal, and a paused server has the heap.
  void SetUp() override {
    start(3);
    heap = open("a", kMiB);
    server(1).state = ModelServer::State::kPaused;
    run_for(10s);
    ASSERT_EQ(ask(CloseHeap{.owner = owner(heap), .destroy = true}).verdict, Verdict::kOk);
    for (const ServerId id : {2, 3}) {
      restart(id);
      run_for(2s);
    }
  }

  bool stays_removed() {
    run_for(5s);
    server(1).state = ModelServer::State::kRunning;
    run_for(5s);
    return record(heap).removed && server(1).used_bytes(sizes) == 0;
  }

  /// With its removal lost, it takes an operator to free the heap's room.
  void expect_to_stay_out() {
    run_for(5s);
    server(1).state = ModelServer::State::kRunning;
    run_for(5s);
    EXPECT_EQ(status().standstill, "");
    EXPECT_EQ(status().heaps, 0U);
    EXPECT_THAT(insist(OpenHeap{.name = "a", .token = 9}).message,
                ::testing::HasSubstr("heap remove"));
    EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
    EXPECT_TRUE(stays_removed());
  }

  HeapId heap = 0;
};

TEST_F(MissedRemoval, StandsThoughEtcdIsLostUnderTheLeader) {
  store = {};
  run_for(5s);
  restart_coordinator(0);
  expect_to_stay_out();
}

TEST_F(MissedRemoval, StandsThoughTheLeaderIsLostWithEtcd) {
  store = {};
  restart_coordinator(0);
  expect_to_stay_out();
}

TEST_F(MissedRemoval, StandsThoughTheSleeperIsHeardFirst) {
  store = {};
  restart_coordinator(0);
  server(1).state = ModelServer::State::kRunning;
  nodes[0].cut_off = {4, 5};
  run_for(2s);
  nodes[0].cut_off.clear();
  expect_to_stay_out();
}

TEST_F(MissedRemoval, NeedsNoOperatorWhileEtcdHasIt) {
  restart_coordinator(0);
  EXPECT_TRUE(stays_removed());
}

TEST_F(LostStore, ARemovalStandsUnderAStandbyThatNeverHeardTheSleeper) {
  start(3, 2);
  const HeapId heap = open("a", kMiB);
  server(1).state = ModelServer::State::kPaused;
  run_for(10s);
  for (const std::size_t index : {0, 1}) restart_coordinator(index);
  run_for(5s);
  ASSERT_EQ(ask(CloseHeap{.owner = owner(heap), .destroy = true}).verdict, Verdict::kOk);
  for (const ServerId id : {2, 3}) {
    restart(id);
    run_for(2s);
  }
  leader().paused = true;
  store = {};
  run_for(5s);
  server(1).state = ModelServer::State::kRunning;
  run_for(5s);
  EXPECT_EQ(status().heaps, 0U);
  EXPECT_EQ(insist(OpenHeap{.name = "a", .token = 9}).verdict, Verdict::kRetry);
  EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
  EXPECT_TRUE(record(heap).removed);
  EXPECT_EQ(server(1).used_bytes(sizes), 0);
}

TEST_F(LostStore, DoesNotTakeAHeapOnForgottenServersForARemovedOne) {
  start(2);
  const HeapId heap = open("a", kMiB);
  const testing::MemoryStore backup = store;
  for (int i = 0; i < 3; ++i) add_server();
  ask(CloseHeap{.owner = owner(heap)});
  for (const ServerId id : members(heap)) server(id).state = ModelServer::State::kPaused;
  store = backup;
  restart_coordinator(0);
  run_for(5s);
  for (const char* name : {"server-1", "server-2"}) call("server.forget", {{"server", name}});
  run_for(2s);
  EXPECT_FALSE(record(heap).removed);
}

TEST_F(LostStore, GetsItsQuotasAndDrainsBackFromTheLeader) {
  start(4);
  open("a", kMiB);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 500 * kMiB}});
  call("server.drain", {{"server", "server-1"}});
  store = {};
  run_for(5s);
  restart_coordinator(0);
  run_for(2s);
  ASSERT_EQ(status().tenants.size(), 1U);
  EXPECT_EQ(status().tenants.front().quota_bytes, 500 * kMiB);
  EXPECT_TRUE(status().servers.front().draining);
}

TEST_F(LostStore, IsNotWhatAFormerLeaderMakesOfItsSuccessorsQuotas) {
  start(4, 2);
  open("a", kMiB);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 400 * kMiB}});
  Node& first = leader();
  Node& second = nodes[1 - first.index];
  first.reaches_store = false;
  run_for(5s);
  first.machine->receive(1, server(1).rolls.held().value(), now);
  first.reaches_store = true;
  run_for(2s);
  ASSERT_EQ(&leader(), &second);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 500 * kMiB}});
  second.paused = true;
  run_for(5s);
  EXPECT_EQ(status().tenants.at(0).quota_bytes, 500 * kMiB);
}

TEST_F(LostStore, GetsItsQuotasAndDrainsBackFromTheServers) {
  start(4);
  open("a", kMiB);
  call("tenant.quota", {{"tenant", "lifted"}, {"bytes", kMiB}});
  call("server.drain", {{"server", "server-2"}});
  const testing::MemoryStore backup = store;
  call("tenant.quota", {{"tenant", "lifted"}, {"bytes", nullptr}});
  call("server.drain", {{"server", "server-2"}, {"cancel", true}});
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 500 * kMiB}});
  call("server.drain", {{"server", "server-1"}});
  for (const testing::MemoryStore& left : {backup, testing::MemoryStore{}}) {
    store = left;
    // The second start has only what the first wrote back.
    for (int life = 0; life < 2; ++life) {
      restart_coordinator(0);
      run_for(5s);
      const PoolStatus now = status();
      ASSERT_EQ(now.tenants.size(), 1U);
      EXPECT_EQ(now.tenants.front().quota_bytes, 500 * kMiB);
      EXPECT_TRUE(now.servers[0].draining);
      EXPECT_FALSE(now.servers[1].draining);
    }
  }
}

TEST_F(LostStore, GetsItsQuotasAndDrainsBackThoughThePoolNeverHadAHeap) {
  start(4);
  call("tenant.quota", {{"tenant", "lifted"}, {"bytes", kMiB}});
  const testing::MemoryStore backup = store;
  call("tenant.quota", {{"tenant", "lifted"}, {"bytes", nullptr}});
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 500 * kMiB}});
  call("server.drain", {{"server", "server-1"}});
  for (const testing::MemoryStore& left : {backup, testing::MemoryStore{}}) {
    store = left;
    restart_coordinator(0);
    run_for(5s);
    const PoolStatus now = status();
    ASSERT_EQ(now.tenants.size(), 1U);
    EXPECT_EQ(now.tenants.front().quota_bytes, 500 * kMiB);
    EXPECT_TRUE(now.servers[0].draining);
  }
}

TEST_F(LostStore, KeepsItsHeapsThoughAQuotaWasSetWhileItPassedForANewPool) {
  start(2);
  const HeapId heap = open("a", kMiB);
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  store = {};
  noted_servers.clear();
  add_server();
  add_server();
  for (int life = 0; life < 3; ++life) {
    restart_coordinator(0);
    run_for(2s);
    call("pool.init", {});
    run_for(1s);
    call("tenant.quota", {{"tenant", "default"}, {"bytes", (500 + life) * kMiB}});
  }
  EXPECT_LT(server(3).rolls.held().value().number, server(1).rolls.held().value().number);
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  run_for(2s);
  EXPECT_EQ(open("a"), heap);
}

TEST(ServerMemoTest, IsNotReplacedByAnotherPoolsAndFollowsACoordinatorThatMoves) {
  const auto folder = std::filesystem::temp_directory_path() / hex_id(random_id());
  std::filesystem::create_directory(folder);
  const auto secret = transport::Credentials::generate_pool_secret();
  const auto memo_at = [&](const char* listen) { return ServerMemo(folder, secret, "/", listen); };
  const ServerList first{{1, "10.0.0.1:7500"}};
  const ServerList second{{2, "10.0.0.2:7500"}};
  memo_at(":7400").save(first);
  memo_at(":7401").save(second);
  EXPECT_EQ(memo_at(":7400").load(), first);
  EXPECT_EQ(memo_at(":7401").load(), second);
  EXPECT_TRUE(std::ranges::is_permutation(memo_at(":7402").load().value(),
                                          ServerList{first[0], second[0]}));
  std::filesystem::remove_all(folder);
}

TEST(ServerMemoTest, KeepsOneListForEachPoolAndRefusesADamagedOne) {
  const auto folder = std::filesystem::temp_directory_path() / hex_id(random_id());
  const auto secret = transport::Credentials::generate_pool_secret();
  const ServerMemo memo(folder, secret, "/farheap/", ":7400");
  const ServerList servers{{1, "10.0.0.1:7500"}, {UINT64_MAX, "[::1]:7500"}};
  EXPECT_THROW(memo.save(servers), Error);
  std::filesystem::create_directory(folder);
  EXPECT_EQ(memo.load(), std::nullopt);
  memo.save({});
  EXPECT_EQ(memo.load(), ServerList{});
  memo.save(servers);
  EXPECT_EQ(memo.load(), servers);
  EXPECT_EQ(ServerMemo(folder, secret, "/another/", ":7400").load(), std::nullopt);
  std::ofstream(std::filesystem::directory_iterator(folder)->path()) << "not a list\n";
  EXPECT_THROW(memo.load(), InvalidArgument);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace farheap::coordinator
