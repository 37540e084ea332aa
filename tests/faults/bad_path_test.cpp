// Paths that carry streams, but lose all datagrams or the large ones.
#include <fmt/format.h>

#include <regex>

#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

struct Narrowing {
  const char* rule;
  const char* in_status;
};

class BadPath : public FaultTest, public ::testing::WithParamInterface<Narrowing> {
 protected:
  /// A read that goes straight to a stream sends no request of its own as a datagram.
  std::uint64_t datagrams_for(Keys keys) {
    table().push_out(keys);
    const std::uint64_t before = heap().stats().datagrams_sent;
    for (std::uint32_t key = keys.begin; key < keys.end; ++key) EXPECT_EQ(table().read(key), 1);
    return heap().stats().datagrams_sent - before;
  }
};

TEST_P(BadPath, IsLearntOnceAndShownAndDatagramsResumeWhenItHeals) {
  constexpr Keys kFew{0, 100};
  start(2);
  open_with(kKeys);
  network().impair(kMe, GetParam().rule);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
  const std::regex one_heap(fmt::format(R"("{}": ?1)", GetParam().in_status));
  const cluster::ClusterStatus shown = pool().wait_until(
      [&](const auto& status) { return std::regex_search(status.json, one_heap); });
  EXPECT_FALSE(shown.healthy);
  EXPECT_EQ(shown.degraded_shards, 0U);
  EXPECT_EQ(datagrams_for(kFew), 0U);

  network().heal();
  pool().wait_until_healthy();
  EXPECT_GE(datagrams_for(kFew), kFew.size());
}

INSTANTIATE_TEST_SUITE_P(Datagrams, BadPath,
                         ::testing::Values(Narrowing{"longest_datagram=0", "no_datagram_heaps"},
                                           Narrowing{"longest_datagram=400",
                                                     "small_datagram_heaps"}));

}  // namespace
}  // namespace farheap::faults
