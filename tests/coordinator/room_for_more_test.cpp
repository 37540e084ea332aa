// New heaps, drains and new servers, which must not take the room of the heaps that a pool has.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using RoomOfOthers = ModelPool;

TEST_F(RoomOfOthers, IsNotTakenByTheEmptyHeapsOfATenantWithAQuota) {
  start(3);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 2 * kMiB}});
  for (int heap = 0; heap < 18; ++heap) open(std::to_string(heap));
  const protocol::OpenHeap another{.name = "another", .token = 1};
  EXPECT_EQ(insist(another).verdict, Verdict::kPoolFull);
  EXPECT_EQ(insist(another, kStranger).verdict, Verdict::kOk);
  call("tenant.quota", {{"tenant", "default"}, {"bytes", 3 * kMiB}});
  EXPECT_EQ(insist(another).verdict, Verdict::kOk);
}

TEST_F(RoomOfOthers, IsTakenByADrainOnlyIfThatIsForced) {
  start(4);
  open("a", 16 * kMiB);
  run_for(5s);
  EXPECT_EQ(call("server.drain", {{"server", hex_id(1)}, {"force", false}}).verdict,
            Verdict::kPoolFull);
  EXPECT_EQ(call("server.drain", {{"server", hex_id(1)}, {"force", true}}).verdict, Verdict::kOk);
}

}  // namespace
}  // namespace farheap::coordinator
