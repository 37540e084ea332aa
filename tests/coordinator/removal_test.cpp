// What the leader makes sure of before it destroys a heap, or empties a server.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

class Removal : public ModelPool {
 protected:
  void SetUp() override {
    start(3);
    heap = open("a");
  }

  void set_servers(ModelServer::State state) {
    for (ModelServer& model : servers) model.state = state;
  }

  OperatorReply insist_on(const std::string& command, const nlohmann::json& arguments) {
    OperatorReply reply{Verdict::kRetry};
    for (const Instant end = now + 10s; reply.verdict == Verdict::kRetry && now < end;) {
      run_for(kTickInterval);
      reply = call(command, arguments);
    }
    return reply;
  }

  HeapId heap = 0;
};

TEST_F(Removal, WaitsUntilTheServersVouchForEtcd) {
  ASSERT_EQ(ask(CloseHeap{.owner = owner(heap)}).verdict, Verdict::kOk);
  const testing::MemoryStore backup = store;
  ASSERT_EQ(open("a"), heap);
  set_servers(ModelServer::State::kPaused);
  store = backup;
  restart_coordinator(0);
  run_for(1s);
  for (const bool force : {false, true}) {
    send(OperatorCall{"heap.remove", nlohmann::json{{"heap", "a"}, {"force", force}}.dump()},
         kOperator);
  }
  send(OperatorCall{"server.drain", R"({"server": "server-1"})"}, kOperator);
  run_for(1s);
  EXPECT_EQ(inboxes[kOperator].size(), 3U);
  for (const ControlMessage& reply : inboxes[kOperator]) {
    EXPECT_EQ(std::get<OperatorReply>(reply).verdict, Verdict::kRetry);
  }
  set_servers(ModelServer::State::kRunning);
  run_for(2s);
  EXPECT_FALSE(record(heap).removed);
  EXPECT_EQ(record(heap).owner_epoch, 2U);
  EXPECT_FALSE(status().servers.front().draining);
}

TEST_F(Removal, AnOwnerDestroysNothingAtAStandstill) {
  const CloseHeap destroy{.owner = owner(heap), .destroy = true};
  set_servers(ModelServer::State::kPaused);
  insist(OpenHeap{.name = "b", .token = 7}, kRival);
  ASSERT_NE(status().standstill, "");
  EXPECT_EQ(ask(destroy).verdict, Verdict::kRetry);
  set_servers(ModelServer::State::kRunning);
  run_for(2s);
  EXPECT_FALSE(record(heap).removed);
  EXPECT_EQ(insist(destroy).verdict, Verdict::kOk);
}

// As a program of release 0.3 does, which never leaves a leader that hangs.
TEST_F(Removal, NeedsForceWhileAnOwnerThatCannotBeAskedIsConnected) {
  for (ModelServer& model : servers) model.sees_owners = true;
  restart_coordinator(0);
  const OperatorReply refused = insist_on("heap.remove", {{"heap", "a"}});
  EXPECT_EQ(refused.verdict, Verdict::kInUse);
  EXPECT_THAT(refused.body, ::testing::HasSubstr("--force"));
  EXPECT_EQ(insist_on("heap.remove", {{"heap", "a"}, {"force", true}}).verdict, Verdict::kOk);
}

TEST_F(Removal, AnImportStaysWhileItsOwnerIsConnected) {
  const auto started = call("heap.start_import", {{"tenant", "default"}, {"name", "b"}});
  for (ModelServer& model : servers) model.sees_owners = true;
  const HeapId unfinished = open(nlohmann::json::parse(started.body)["heap"]);
  restart_coordinator(0);
  run_for(20s);
  EXPECT_FALSE(record(unfinished).removed);
  for (ModelServer& model : servers) model.sees_owners = false;
  run_for(1s);
  EXPECT_TRUE(record(unfinished).removed);
}

TEST_F(Removal, AnImportSucceedsOnlyOnceItsNameWouldOutliveEtcd) {
  const auto started = call("heap.start_import", {{"tenant", "default"}, {"name", "b"}});
  const HeapId imported = open(nlohmann::json::parse(started.body)["heap"]);
  for (ModelServer& model : servers) model.sees_owners = true;
  const nlohmann::json arguments{{"id", hex_id(imported)}, {"name", "b"}};
  EXPECT_EQ(call("heap.finish_import", arguments).verdict, Verdict::kRetry);
  EXPECT_EQ(call("heap.finish_import", arguments).verdict, Verdict::kRetry);
  run_for(300ms);  // The servers report the record.
  EXPECT_EQ(call("heap.finish_import", arguments).verdict, Verdict::kOk);
}

TEST_F(Removal, AClonesMakerHearsThatItIsNamedThoughAProgramHasTakenItOver) {
  const HeapId clone = open(unfinished_name(7));
  const NameHeap naming{.owner = owner(clone), .name = "b"};
  ASSERT_EQ(ask(naming).verdict, Verdict::kRetry);
  ASSERT_EQ(insist(OpenHeap{.name = "b", .take_over = true, .token = 77}, kClient + 1).verdict,
            Verdict::kOk);
  EXPECT_EQ(insist(naming).verdict, Verdict::kOk);
}

TEST_F(Removal, AnImportMayEndJustAsOneOfItsShardsStartsToMove) {
  const auto started = call("heap.start_import", {{"tenant", "default"}, {"name", "b"}});
  const HeapId imported = open(nlohmann::json::parse(started.body)["heap"]);
  for (ModelServer& model : servers) model.sees_owners = true;
  add_server();
  run_for(kTickInterval * 2);
  nodes[0].reaches_store = false;
  run_for(500ms);  // A step is now stuck on its way, so what follows stays a draft.
  send(OperatorCall{"server.drain", R"({"server": "server-1"})"}, kOperator);
  run_for(500ms);
  const nlohmann::json arguments{{"id", hex_id(imported)}, {"name", "b"}};
  send(OperatorCall{"heap.finish_import", arguments.dump()}, kOperator);
  nodes[0].reaches_store = true;
  run_for(5s);
  EXPECT_EQ(record(imported).name, "b");
  EXPECT_FALSE(members(imported).contains(1));
}

TEST_F(Removal, ByIdCanBeRepeatedAndTouchesNoOtherHeap) {
  const HeapId namesake = open(hex_id(heap));
  const nlohmann::json arguments{{"heap", hex_id(heap)}, {"id", hex_id(heap)}, {"force", true}};
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(insist_on("heap.remove", arguments).verdict, Verdict::kOk);
    restart_coordinator(0);
  }
  EXPECT_TRUE(record(heap).removed);
  EXPECT_FALSE(record(namesake).removed);
}

}  // namespace
}  // namespace farheap::coordinator
