// A query does not wait for its own caller's write.
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::query_in_update {
namespace {

using QueryInUpdateTest = SmallHeapTest;

struct Trip {
  std::int64_t cents;
};

TEST_F(QueryInUpdateTest, IsRefusedAtOnce) {
  auto trips = heap().temporary<Vector<Trip>>();
  trips.resize(100'000);
  const FrameView unpaid = view_of(trips, field("cents", &Trip::cents)).filter(col("cents") == 0);
  trips.update(5, [&](Trip& trip) {
    EXPECT_THROW(static_cast<void>(unpaid.size()), UsageError);
    trip.cents = 1;
  });
  EXPECT_EQ(unpaid.size(), 99'999);
}

}  // namespace
}  // namespace farheap::testing::query_in_update
