// Atomic groups and ordered maps in a pool that is paused, full or losing a server.
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>

#include "farheap/ordered_map.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults::groups {
namespace {

using Balances = HashMap<std::uint64_t, std::int64_t>;
using Rows = OrderedMap<std::uint64_t, std::array<std::uint64_t, 30>>;

class Groups : public FaultTest {
 protected:
  Balances balances(std::uint64_t count) {
    auto map = heap().root<Balances>("balances");
    for (std::uint64_t key = 0; key < count; ++key) map.put(key, 0);
    return map;
  }
  void transfer(Balances& map, std::uint64_t from, std::uint64_t to) {
    heap().atomically([&](Group& group) {
      group.update(map, from, [](std::int64_t& balance) { --balance; });
      group.update(map, to, [](std::int64_t& balance) { ++balance; });
    });
  }
  void expect_after_reopening(std::int64_t first_balance) {
    insist([&] { heap().flush(); });
    open();
    std::int64_t total = 0;
    const auto map = heap().root<Balances>("balances");
    for (const auto& [key, balance] : map) total += balance;
    EXPECT_EQ(total, 0);
    EXPECT_EQ(map.get(0), first_balance);
  }
  void set_pool_paused(bool paused) {
    for (const chaos::Node node : {kCoordinator, server(0), server(1)}) {
      paused ? stage().pause(node) : stage().resume(node);
    }
  }
};

// A call that waits for the pool throws `Unavailable`, and so fails the test.
TEST_F(Groups, OnLocalObjectsGoOnWhileThePoolIsPaused) {
  start(2);
  open({.timeout = kShortDeadline});
  auto map = balances(1000);
  auto rows = heap().root<Rows>("rows");
  for (std::uint64_t key = 0; key < 100; ++key) rows.put(key, {});
  heap().flush();
  set_pool_paused(true);
  constexpr std::int64_t kTransfers = 100'000;
  for (std::uint64_t i = 0; i < kTransfers; ++i) transfer(map, 0, 1 + (i % 999));
  for (std::uint64_t key = 0; key < 100; ++key) {
    rows.put(key, {key});
    EXPECT_TRUE(rows.erase(key));
  }
  set_pool_paused(false);
  expect_after_reopening(-kTransfers);
}

TEST_F(Groups, ACountThatWaitsForASilentShardHoldsUpNoOthersSaves) {
  start(8);
  open();
  auto map = balances(1000);
  transfer(map, 0, 1);
  heap().flush();
  const ObjectSpace other = heap().root_space("other", "custom");
  for (std::uint64_t key = 0; key < 1000; ++key) other.put(number_key(key), "old");
  heap().flush();
  heap().root_space("balances", Balances::type_tag()).evict(number_key(0));
  const auto shards =
      nlohmann::json::parse(pool().call("heap.show", R"({"heap": "test"})")).at("shards");
  const auto holds = [&](std::size_t shard, const std::string& address) {
    return std::ranges::any_of(shards[shard].at("copies"),
                               [&](const auto& copy) { return copy.at("address") == address; });
  };
  const auto shard_of = [&](std::uint64_t key) {
    return unwrap(other).heap().shard_of(unwrap(other).hash(number_key(key)));
  };
  std::vector<std::uint64_t> sound(1000);
  std::iota(sound.begin(), sound.end(), 0);
  stage().pause(kCoordinator);
  for (std::size_t index = 0; index < 8; ++index) {
    const std::string address = pool().address(NodeKind::kServer, index);
    if (!holds(0, address)) continue;
    stage().pause(server(index));
    std::erase_if(sound, [&](std::uint64_t key) { return holds(shard_of(key), address); });
  }

  auto size = std::async(std::launch::async, [&] { return map.size(); });
  EXPECT_EQ(size.wait_for(200ms), std::future_status::timeout);
  other.put(number_key(sound.at(0)), "new");
  EXPECT_NO_THROW(other.evict(number_key(sound.at(0))));
  EXPECT_EQ(size.wait_for(0s), std::future_status::timeout);
  stage().heal();
  EXPECT_EQ(size.get(), 1000);
}

TEST_F(Groups, ThatOutrunAPausedPoolWaitWithNothingHeldOrLost) {
  start(2);
  open({.timeout = kShortDeadline});
  constexpr std::uint64_t kAccounts = 30'000;
  auto map = balances(kAccounts);
  heap().flush();
  set_pool_paused(true);
  std::int64_t made = 0;
  const std::jthread reader = repeat_in_background([&] {
    const Instant began = Clock::now();
    map.get(0);
    EXPECT_LT(Clock::now() - began, kShortDeadline / 2);
  });
  const auto transfer_for_ever = [&] {
    for (;; ++made) transfer(map, 0, 1 + (made % (kAccounts - 1)));
  };
  EXPECT_THROW(transfer_for_ever(), Unavailable);
  EXPECT_EQ(map.get(0), -made);
  set_pool_paused(false);
  insist([&] { heap().flush(); });
}

TEST_F(Groups, InAFullPoolFailWholeWhileOverwritesAndFreesWork) {
  start(2, 32 * kMiB);
  open({.runtime = Runtime({.budget_bytes = 512 * kMiB})});
  auto map = balances(2);
  auto rows = heap().root<Rows>("rows");
  std::uint64_t added = 0;
  const auto fill = [&] {
    for (;; ++added) {
      heap().atomically([&](Group& group) {
        group.update(map, 0, [](std::int64_t& balance) { --balance; });
        group.put(rows, added, {});
        group.update(map, 1, [](std::int64_t& balance) { ++balance; });
      });
    }
  };
  EXPECT_THROW(fill(), PoolFull);
  EXPECT_EQ(rows.size(), added);
  EXPECT_FALSE(rows.contains(added));
  for (std::uint64_t key = 0; key < added; key += 10) {
    heap().atomically([&](Group& group) { group.put(rows, key, {key}); });
  }
  heap().flush();
  const std::uint64_t full_bytes = heap().stats().pool_bytes;
  rows.clear();
  expect_after_reopening(-static_cast<std::int64_t>(added));
  rows = heap().root<Rows>("rows");
  for (std::uint64_t key = 0; key < added / 2; ++key) insist([&] { rows.put(key, {}); });
  EXPECT_LT(heap().stats().pool_bytes, full_bytes);
}

TEST_F(Groups, OutlastTheLossOfAServer) {
  start(3);
  open();
  auto map = balances(5000);
  std::atomic<std::int64_t> made{0};
  {
    const std::jthread teller = repeat_in_background([&] {
      transfer(map, 0, 1 + (made % 4999));
      ++made;
    });
    ASSERT_TRUE(eventually([&] { return made > 1000; }));
    stage().kill(server(0));
    heap().flush();
  }
  wait_for_servers(2);
  expect_after_reopening(-made);
}

}  // namespace
}  // namespace farheap::faults::groups
