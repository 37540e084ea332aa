// A worker with no time to spare still forgets tombstones.
#include <gtest/gtest.h>

#include "disk/lone_replica.hpp"

namespace farheap::server {
namespace {

TEST(ErasurePace, TombstonesGoAsFastAsTheyCome) {
  constexpr std::uint64_t kRun = 500;
  LoneReplica server;
  Script script(1);
  server.take(script.publish());
  for (std::uint64_t first = 0; first < 20 * kRun; first += kRun) {
    std::vector<Script::Change> erasures;
    while (erasures.size() < kRun)
      erasures.push_back({1, script.key(0, first + erasures.size()), {}});
    server.take(script.write(0, erasures));
    script.save(0);
  }
  EXPECT_EQ(server.copy(0).held()->find(1)->tombstone_count(), kRun);
}

}  // namespace
}  // namespace farheap::server
