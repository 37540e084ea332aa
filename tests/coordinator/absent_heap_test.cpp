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

}  // namespace
}  // namespace farheap::coordinator
