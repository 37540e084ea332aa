#include "runtime/formats/making_order.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "protocol/object.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint64_t kFirstPosition = std::uint64_t{1} << 32;
// More pages than a thread keeps.
constexpr std::uint64_t kEndPosition = kFirstPosition + (20 * MakingOrder::kPageIds);

TEST(MakingOrderTest, UsesEachIdOfAPageOnce) {
  std::array<std::set<std::uint64_t>, 2> ids;
  for (std::uint64_t position = kFirstPosition; position < kEndPosition; ++position) {
    for (const std::uint64_t seed : {0, 1}) {
      const std::uint64_t id = MakingOrder::by_shard(seed).id_at(position);
      ASSERT_EQ(id / MakingOrder::kPageIds, position / MakingOrder::kPageIds);
      ASSERT_TRUE(ids.at(seed).insert(id).second);
      ASSERT_EQ(MakingOrder::by_shard(seed).position_of(id), position);
    }
  }
}

// Such as the header of each batch, which may be all that is busy or all that is kept.
TEST(MakingOrderTest, ObjectsAtEvenIntervalsAreSpreadOverTheShards) {
  for (const std::uint64_t interval : {256, 1024, 4096, 65'536}) {
    std::array<int, 64> objects{};
    for (std::uint64_t i = 0; i < 10 * objects.size(); ++i) {
      const std::uint64_t id = MakingOrder::by_shard(7).id_at(kFirstPosition + (i * interval));
      ++objects.at(protocol::shard_of(
          protocol::key_hash(7, {reinterpret_cast<const char*>(&id), sizeof id}), objects.size()));
    }
    EXPECT_LE(std::ranges::max(objects), 25) << interval;
  }
}

TEST(MakingOrderTest, StepsAndDistancesAgreeWithPositions) {
  for (const MakingOrder order : {MakingOrder::plain(), MakingOrder::by_shard(7)}) {
    for (std::uint64_t position = kFirstPosition; position < kEndPosition; ++position) {
      const std::uint64_t id = order.id_at(position);
      ASSERT_EQ(order.after(id), order.id_at(position + 1));
      ASSERT_EQ(order.before(id), order.id_at(position - 1));
      ASSERT_EQ(order.distance(id, order.id_at(position + 3), 16), 3);
      ASSERT_EQ(order.distance(id, order.id_at(position - 2), 16), -2);
      ASSERT_EQ(order.distance(id, order.id_at(position + 17), 16), std::nullopt);
    }
  }
}

}  // namespace
}  // namespace farheap::runtime
