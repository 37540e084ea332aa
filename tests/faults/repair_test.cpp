// Repairs that race with the program, or are cut short.
#include <algorithm>
#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"
#include "faults/server_memory.hpp"

namespace farheap::faults {
namespace {

using Repair = FaultTest;

TEST_F(Repair, NeverUndoesALiveWriteOrErase) {
  start(3);
  open_with(kManyKeys);
  std::vector<Version> expected(kManyKeys.size(), 1);
  network().delay("server-*", "server-*", 100ms);
  {
    const auto writer =
        repeat_in_background([&, dice = chaos::Dice(1, 0), version = Version{1}]() mutable {
          for (int i = 0; i < 100; ++i) {
            const std::uint32_t key = dice.below(kManyKeys.end);
            expected[key] = dice.one_in(2) ? kAbsent : ++version;
            table().write({key, key + 1}, expected[key]);
          }
          heap().flush();
          std::this_thread::sleep_for(5ms);
        });
    stage().kill(server(0));
    pool().wait_until_healthy();
  }
  EXPECT_GT(std::ranges::count(expected, kAbsent), 0);
  EXPECT_TRUE(read_without(1, kManyKeys) == expected);
  EXPECT_TRUE(read_without(2, kManyKeys) == expected);
}

TEST_F(Repair, EndsInBoundedMemoryAtFullWriteLoad) {
  constexpr std::uint64_t kCapacity = 64 * kMiB;
  start(3, kCapacity);
  open_with(kManyKeys);
  Version version = 1;
  {
    const auto writer = repeat_in_background([&] { table().write(kManyKeys, ++version); });
    stage().restart(server(0));
    wait_until_whole();
  }
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(stayed_within(pool().pid(NodeKind::kServer, index), kCapacity));
  }
  lose_server(1, kManyKeys);
  EXPECT_EQ(table().tally(kManyKeys), all(kManyKeys, version));
}

enum class Victim : std::uint8_t { kTarget, kCoordinator, kClient };
constexpr std::array kVictimNames{"Target", "Coordinator", "Client"};

class RepairCutShort : public FaultTest, public ::testing::WithParamInterface<Victim> {};

TEST_P(RepairCutShort, EndsAllTheSame) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 32000 1", "flush"});
  network().delay("server-*", "server-*", 300ms);
  stage().kill(server(0));
  wait_for_servers(1);
  stage().restart(server(0));
  other.run({"write 0 1000 2", "flush"});
  ASSERT_TRUE(eventually([&] { return summary_of(0).used_bytes > kMiB; }));
  hold_repairs();
  ASSERT_FALSE(pool().status().healthy) << "the repair ended before it could be interrupted";

  if (GetParam() == Victim::kTarget) stage().kill(server(0));
  if (GetParam() == Victim::kCoordinator) stage().kill(kCoordinator);
  if (GetParam() == Victim::kClient) other.kill();
  stage().heal();
  other.kill();
  wait_until_whole();
  open();
  lose_server(1, kManyKeys);
  EXPECT_EQ(table().tally(kManyKeys), (Tally{{2, 1000}, {1, 31'000}}));
}

INSTANTIATE_TEST_SUITE_P(, RepairCutShort,
                         ::testing::Values(Victim::kTarget, Victim::kCoordinator, Victim::kClient),
                         [](const auto& info) { return kVictimNames.at(info.index); });

}  // namespace
}  // namespace farheap::faults
