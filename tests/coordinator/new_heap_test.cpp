// When an import gets its name.
#include "coordinator/model_pool.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::coordinator {
namespace {

using NewHeap = ModelPool;

TEST_F(NewHeap, GetsItsNameOnlyOnceItIsOnTwoServers) {
  start(3);
  const HeapId heap = open(protocol::unfinished_name(1), kMiB);
  for (ModelServer& model : servers) {
    model.fills = protocol::FillState::kRunning;
    model.sees_owners = model.hears_owners = true;
  }
  kill(1);
  run_for(1s);
  const protocol::NameHeap naming{.owner = owner(heap), .name = "a"};
  EXPECT_EQ(insist(naming).verdict, Verdict::kRetry);
  for (ModelServer& model : servers) model.fills = protocol::FillState::kDone;
  EXPECT_EQ(insist(naming).verdict, Verdict::kOk);
}

}  // namespace
}  // namespace farheap::coordinator
