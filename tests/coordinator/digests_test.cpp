// A digest counts only for the request that it names.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using Digests = ModelPool;

TEST_F(Digests, OfAnEarlierWalkDoNotVerifyAShard) {
  start(2);
  open("a");
  EXPECT_EQ(call("heap.digest", {{"heap", "a"}, {"shard", 0}}).verdict, Verdict::kOk);
  server(1).gives_earlier_digests = true;
  inboxes[kOperator].clear();
  send(protocol::OperatorCall{"heap.digest", R"({"heap": "a", "shard": 0})"}, kOperator);
  run_for(100ms);
  for (const protocol::ControlMessage& message : inboxes[kOperator])
    EXPECT_EQ(std::get<protocol::OperatorReply>(message).verdict, Verdict::kRetry);
}

}  // namespace
}  // namespace farheap::coordinator
