// What operators have said, and are told, across a change of leader.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using NewLeader = ModelPool;

TEST_F(NewLeader, ListsNothingFromAnEtcdThatItHasNotChecked) {
  has_hasty_operator = true;
  start(3);
  open("orders", kMiB);
  for (ModelServer& model : servers) model.state = ModelServer::State::kPaused;
  store = {};
  restart_coordinator(0);
  run_for(2s);
  const nlohmann::json arguments{{"heap", "orders"}};
  for (const char* command : {"heap.list", "heap.show", "tenant.list"}) {
    EXPECT_EQ(call(command, arguments).verdict, Verdict::kRetry) << command;
  }
  for (ModelServer& model : servers) model.state = ModelServer::State::kRunning;
  run_for(2s);
  EXPECT_THAT(call("heap.list", arguments).body, ::testing::HasSubstr("orders"));
}

TEST_F(NewLeader, NeedsNoneOfTheServersThatWereForgottenWhileMostWitnessesWereSilent) {
  start(8);
  open("orders", kMiB);
  for (ServerId id = 1; id <= 6; ++id) server(id).state = ModelServer::State::kPaused;
  run_for(1s);
  for (ServerId id = 1; id <= 6; ++id) {
    const nlohmann::json arguments{{"server", hex_id(id)}};
    ask(protocol::OperatorCall{"server.forget", arguments.dump()}, kOperator);
    run_for(1s);
    ASSERT_EQ(inboxes[kOperator].size(), 1U) << id;
    EXPECT_EQ(std::get<protocol::OperatorReply>(inboxes[kOperator][0]).verdict, Verdict::kOk);
  }
  restart_coordinator(0);
  run_for(5s);
  EXPECT_EQ(status().standstill, "");
}

/// Both servers of a shard are silent, and the first has been forgotten.
class ForgottenBeforeANewLeader : public ModelPool {
 protected:
  void SetUp() override {
    start(6);
    heap = open("orders", kMiB);
    run_for(1s);
    for (const protocol::Member& member : std::vector(record(heap).shards[0].members)) {
      pair.push_back(member.server);
      server(member.server).state = ModelServer::State::kPaused;
    }
    for (ModelServer& model : servers) model.fills = protocol::FillState::kRunning;
    run_for(5s);
    forget(pair[0]);
  }

  void forget(ServerId id) {
    EXPECT_EQ(call("server.forget", {{"server", hex_id(id)}}).verdict, Verdict::kOk);
  }

  bool is_lost_once_a_new_leader_forgets_the_second() {
    restart_coordinator(0);
    run_for(6s);
    forget(pair[1]);
    run_for(15s);
    return record(heap).shards[0].lost;
  }

  HeapId heap = 0;
  std::vector<ServerId> pair;
};

TEST_F(ForgottenBeforeANewLeader, StaysForgotten) {
  EXPECT_TRUE(is_lost_once_a_new_leader_forgets_the_second());
}

TEST_F(ForgottenBeforeANewLeader, IsNotOnceItHasReturnedThoughEtcdGoesBack) {
  has_hasty_operator = true;
  run_for(1s);
  const testing::MemoryStore backup = store;
  server(pair[0]).state = ModelServer::State::kRunning;
  run_for(1s);
  server(pair[0]).state = ModelServer::State::kPaused;
  run_for(5s);
  store = backup;
  EXPECT_FALSE(is_lost_once_a_new_leader_forgets_the_second());
  EXPECT_EQ(status().standstill, "");
}

}  // namespace
}  // namespace farheap::coordinator
