// A query does not wait for its own caller's write.
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::query_in_update {
namespace {

using QueryInUpdateTest = SmallHeapTest;

struct Trip {
  std::int64_t cents;
};

TEST_F(QueryInUpdateTest, SeesTheElementAsItWas) {
  auto trips = heap().temporary<Vector<Trip>>();
  for (int i = 0; i < 100'000; ++i) trips.push_back({0});
  const FrameView unpaid = view_of(trips, field("cents", &Trip::cents))
                               .with_options({.placement = Placement::kServers, .threads = 4})
                               .filter(col("cents") == 0);
  for (std::uint64_t paid = 0; paid < 50; ++paid) {
    trips.update((paid * 2000) + 1999, [&](Trip& trip) {
      trip.cents = 1;
      EXPECT_EQ(unpaid.size(), 100'000 - paid);
    });
  }
}

}  // namespace
}  // namespace farheap::testing::query_in_update
