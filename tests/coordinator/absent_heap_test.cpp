// A leader that has been deposed, and does not know it, must not call a heap absent.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using UnwittingLeader = ModelPool;

TEST_F(UnwittingLeader, DoesNotSayThatItsSuccessorsHeapIsAbsent) {
  start(2);
  run_for(1s);
  nodes[0].reaches_store = false;
  EXPECT_EQ(ask(protocol::OpenHeap{.name = "a", .create = false, .token = 5}).verdict,
            Verdict::kRetry);
  EXPECT_EQ(ask(protocol::FindHeap{.name = "a"}).verdict, Verdict::kRetry);
  ask(protocol::OperatorCall{"heap.show", R"({"heap": "a"})"}, kOperator);
  EXPECT_TRUE(inboxes[kOperator].empty());
  nodes[0].reaches_store = true;
  run_for(1s);
  EXPECT_EQ(ask(protocol::FindHeap{.name = "a"}).verdict, Verdict::kNotFound);
}

TEST_F(UnwittingLeader, ListsNothingUntilEtcdHasAnsweredEvenInAStandstill) {
  start(3);
  open("a");
  for (const bool is_standstill : {false, true}) {
    if (is_standstill) {
      for (const ServerId id : {1, 2}) server(id).state = ModelServer::State::kPaused;
      send(protocol::OpenHeap{.name = "b", .token = 5});
    }
    run_for(1s);
    ASSERT_NE(status().standstill.empty(), is_standstill);
    for (const char* command : {"heap.list", "tenant.list", "heap.show"}) {
      nodes[0].reaches_store = false;
      ask(protocol::OperatorCall{command, R"({"heap": "a"})"}, kOperator);
      run_for(1s);
      EXPECT_TRUE(inboxes[kOperator].empty()) << command;
      nodes[0].reaches_store = true;
      run_for(1s);
      EXPECT_EQ(std::get<protocol::OperatorReply>(inboxes[kOperator].at(0)).verdict, Verdict::kOk);
    }
  }
}

}  // namespace
}  // namespace farheap::coordinator
