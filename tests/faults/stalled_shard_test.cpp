// A server that has stopped, and is not yet replaced, holds up only its own shards.
#include <future>
#include <nlohmann/json.hpp>
#include <vector>

#include "faults/fault_test.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::faults {
namespace {

using StalledShard = FaultTest;

TEST_F(StalledShard, LeavesRoomForManyTimesWhatTheOutboxHolds) {
  constexpr Keys kAll{0, 170'000};  // The budget, and 20 times the outbox.
  constexpr std::uint32_t kKeysAtATime = 1000;
  start(8);
  Heap roomy =
      Heap::open("test", {.timeout = 10s, .runtime = Runtime({.budget_bytes = 64 * kMiB})});
  Table values(roomy);
  values.write(kAll, 1);
  roomy.flush();
  stage().pause(kCoordinator);
  stage().pause(server(0));
  const std::uint64_t write_backs = roomy.stats().total.write_backs;
  for (std::uint32_t first = 0; first < kAll.end; first += kKeysAtATime) {
    values.write({first, first + kKeysAtATime}, 2);
    std::this_thread::sleep_for(10ms);  // A stall is known only once it has lasted.
  }
  EXPECT_GT(roomy.stats().total.write_backs - write_backs, kAll.size() / 8);

  stage().heal();
  constexpr Keys kEvictedDuringTheStall{20'000, 25'000};
  insist([&] { values.push_out(kEvictedDuringTheStall); });
  EXPECT_EQ(values.tally(kEvictedDuringTheStall), all(kEvictedDuringTheStall, 2));
}

TEST_F(StalledShard, AFlushSavesTheOtherShardsMeanwhile) {
  constexpr Keys kAll{0, 100'000};  // It fits the budget, and is 25 times the outbox.
  start(8);
  Heap roomy =
      Heap::open("test", {.timeout = 10min, .runtime = Runtime({.budget_bytes = 128 * kMiB})});
  Table values(roomy);
  values.write(kAll, 1);
  roomy.flush();
  values.write(kAll, 2);
  stage().pause(kCoordinator);
  stage().pause(server(0));
  const std::uint64_t before = roomy.stats().total.write_backs;
  auto flush = std::async(std::launch::async, [&] { roomy.flush(); });
  EXPECT_TRUE(
      eventually([&] { return roomy.stats().total.write_backs - before > kAll.size() / 2; }));
  EXPECT_EQ(flush.wait_for(0s), std::future_status::timeout);

  stage().heal();
  flush.get();
  EXPECT_EQ(roomy.stats().total.dirty_bytes, 0);
  constexpr Keys kSome{40'000, 45'000};
  values.push_out(kSome);
  EXPECT_EQ(values.tally(kSome), all(kSome, 2));
}

// A guess keeps its fetch until it times out, which here is never.
TEST_F(StalledShard, GuessesThatWaitForItLeaveFetchesForOtherShards) {
  constexpr std::size_t kObjects = 4000;
  start({.servers = 3, .coordinator_flags = {"--rebalance=false"}});
  Heap patient =
      Heap::open("test", {.timeout = 1h, .runtime = Runtime({.budget_bytes = 8 * kMiB})});
  std::vector<Ptr<std::size_t>> numbers(kObjects);
  for (std::size_t i = 0; i < kObjects; ++i) numbers[i] = patient.make<std::size_t>(i);
  patient.flush();
  for (const auto number : numbers) number.evict();
  const std::string survivor = '"' + summary_of(2).address + '"';
  const auto shards =
      nlohmann::json::parse(pool().call("heap.show", R"({"heap": "test"})")).at("shards");
  const auto can_be_read = [&](std::size_t i) {
    const runtime::Space& objects = unwrap(numbers[i].space());
    const auto shard = objects.heap().shard_of(objects.hash(numbers[i].key()));
    return shards.at(shard).dump().find(survivor) != std::string::npos;
  };

  for (const std::size_t index : {0, 1}) stage().pause(server(index));
  auto reader = std::async(std::launch::async, [&] {
    for (std::size_t i = 0; i < kObjects; ++i) {
      if (!can_be_read(i)) continue;
      EXPECT_EQ(numbers[i].load(), i);
    }
  });
  EXPECT_EQ(reader.wait_for(60s), std::future_status::ready);
  stage().heal();
  reader.get();
}

}  // namespace
}  // namespace farheap::faults
