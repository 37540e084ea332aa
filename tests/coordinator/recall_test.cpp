// When the leader asks owners to save, and to give back credit, though the pool has room.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using Recalls = ModelPool;

TEST_F(Recalls, FollowARefusalByAFlashServerWhoseMemoryIsAllPromised) {
  start(4);
  const HeapId heap = open("a", kKiB);
  const auto is_recalled = [&] {
    run_for(1s);
    const protocol::ReportFull refusal{.owner = owner(heap), .server = 1, .bytes = 4096};
    EXPECT_EQ(ask(refusal).verdict, Verdict::kRetry);
    run_for(1s);
    return std::ranges::any_of(inboxes[kClient], [](const auto& message) {
      return std::holds_alternative<protocol::RecallCredit>(message);
    });
  };
  for (ModelServer& model : servers) model.credit_bytes = model.heap_credit_bytes = 115 * kMiB;
  EXPECT_FALSE(is_recalled());
  for (ModelServer& model : servers) model.flash = protocol::FlashReport{128 * kMiB};
  EXPECT_TRUE(is_recalled());
}

}  // namespace
}  // namespace farheap::coordinator
