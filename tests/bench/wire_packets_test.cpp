// Packets are counted by the length of each message, through whichever call the library moves it.
#include "harness/wire_packets.hpp"

#include <gtest/gtest.h>
#include <string>

#include "base/units.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"

namespace farheap::bench {
namespace {

TEST(WirePacketsTest, StreamsAndTrainsCountByTheirLength) {
  constexpr std::uint64_t kKeys = 500;
  constexpr std::uint64_t kValueBytes = 8 * kKiB;
  constexpr std::uint64_t kFullPackets = kKeys * kValueBytes / kWirePayloadBytes;
  const cluster::LocalCluster pool({.servers = 2});
  Heap heap = Heap::open("packets", {.pool = pool.pool(), .key_file = pool.key_file()});
  auto map = heap.root<HashMap<std::uint64_t, std::string>>("map");

  const std::uint64_t before_writes = wire_packets();
  for (std::uint64_t key = 0; key < kKeys; ++key) map.put(key, std::string(kValueBytes, 'v'));
  heap.flush();
  const std::uint64_t before_reads = wire_packets();
  EXPECT_GE(before_reads - before_writes, kFullPackets);

  for (std::uint64_t key = 0; key < kKeys; ++key) {
    map.ref(key).evict();
    ASSERT_TRUE(map.contains(key) && map.get(key));
  }
  EXPECT_GE(wire_packets() - before_reads, kFullPackets + kKeys);
}

}  // namespace
}  // namespace farheap::bench
