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

TEST_F(RoomOfOthers, IsNotTakenByASmallThirdServer) {
  const auto limit_bytes = [&] { return status().capacity_bytes - status().headroom_bytes; };
  start(2);
  open("a", 10 * kMiB);
  run_for(5s);
  const std::uint64_t before = limit_bytes();
  add_server("", kGiB / 4);
  run_for(5s);
  EXPECT_EQ(limit_bytes(), before);
  EXPECT_FALSE(status().can_lose_a_domain);
  restart_coordinator(0);
  run_for(10s);
  EXPECT_EQ(limit_bytes(), before);

  call("heap.remove", {{"tenant", "default"}, {"heap", "a"}, {"force", true}});
  run_for(5s);
  EXPECT_LT(limit_bytes(), kGiB / 2);
  EXPECT_TRUE(status().can_lose_a_domain);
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
