// Links that fail in one direction or both, and pools that cannot be reached at all.
#include <future>
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

struct Cut {
  const char* name;
  const char* from;
  const char* to;
  bool both_ways = false;
};

void PrintTo(const Cut& cut, std::ostream* out) { *out << cut.name; }

class OneLinkDown : public FaultTest, public ::testing::WithParamInterface<Cut> {};

TEST_P(OneLinkDown, StopsNeitherReadsNorSaves) {
  start(3);
  open_with(kKeys);
  network().block(GetParam().from, GetParam().to);
  if (GetParam().both_ways) network().block(GetParam().to, GetParam().from);
  // Long enough for the pool to act on the silence, whichever side notices it.
  Version version = 1;
  for (const Instant end = Clock::now() + 4s; Clock::now() < end;
       std::this_thread::sleep_for(100ms)) {
    ASSERT_EQ(table().tally(kKeys), all(kKeys, version));
    table().write(kKeys, ++version);
    table().push_out(kKeys);
  }
  network().heal();
  wait_until_whole();
  lose_server(1, kKeys);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, version));
}

INSTANTIATE_TEST_SUITE_P(, OneLinkDown,
                         ::testing::Values(Cut{"ClientToServer", kMe, "server-0"},
                                           Cut{"ServerToClient", "server-0", kMe},
                                           Cut{"ClientAndServer", kMe, "server-0", true},
                                           Cut{"ServerToCoordinator", "server-0", "coordinator-*"},
                                           Cut{"CoordinatorToServer", "coordinator-*", "server-0"},
                                           Cut{"ServerAndCoordinator", "server-0", "coordinator-*",
                                               true}),
                         ::testing::PrintToStringParamName());

using Unreachable = FaultTest;

TEST_F(Unreachable, ServerIsReplacedEvenByOneThatWasUnreachableBefore) {
  start(3);
  open_with(kKeys, {.timeout = 15s});
  for (const std::size_t index : {0, 1}) {
    network().partition(kMe, server(index).name());
    table().write(kKeys, 2 + index);
    table().push_out(kKeys);
    network().heal();
    wait_until_whole();
  }
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 3));
}

TEST_F(Unreachable, CopyThatMissesWritesBlocksSavingAndShowsInStatus) {
  start(2);
  open_with(kKeys, {.timeout = kShortDeadline});
  network().block(kMe, "server-1");
  table().write({0, 100}, 2);
  EXPECT_THROW(heap().flush(), Unavailable);
  EXPECT_EQ(table().count_local({0, 100}), 100);
  EXPECT_TRUE(eventually([&] { return !pool().status().healthy; }));

  network().heal();
  insist([&] { heap().flush(); });
  wait_until_whole();
  lose_server(0, kKeys);
  EXPECT_EQ(table().tally(kKeys), (Tally{{2, 100}, {1, 1900}}));
}

TEST_F(Unreachable, PoolEndsEachWaitAtTheDeadlineAndLosesNothing) {
  start(3);
  open_with(kKeys, {.timeout = kShortDeadline});
  table().write({0, 100}, 2);
  network().partition(kMe, "*");
  table().write({100, 200}, 2);

  const auto gives_up = [](auto call) {
    return std::async(std::launch::async, [call] {
      const Instant began = Clock::now();
      EXPECT_THROW(call(), Unavailable);
      EXPECT_GE(Clock::now() - began, kShortDeadline - 100ms);
    });
  };
  for (const auto& wait :
       {gives_up([&] { table().map().get(1000); }), gives_up([&] { table().map().erase(1001); }),
        gives_up([&] { table().map().ref(150).evict(); }), gives_up([&] { heap().flush(); }),
        gives_up([&] { table().map().size(); }),
        gives_up([] { open_heap({.timeout = kShortDeadline}, "another"); })}) {
    wait.wait();
  }

  network().heal();
  insist([&] { table().push_out(kKeys); });
  EXPECT_EQ(table().tally(kKeys), (Tally{{2, 200}, {1, 1800}}));
}

TEST_F(Unreachable, ServersDoNotHoldUpResidentObjects) {
  start(2);
  open_with(kKeys);
  constexpr Keys kResident{0, 100};
  for (const std::size_t index : {0, 1}) stage().pause(server(index));
  table().write(kResident, 2);
  auto miss = std::async(std::launch::async, [&] { return table().read(1500); });
  auto flush = std::async(std::launch::async, [&] { heap().flush(); });
  std::this_thread::sleep_for(100ms);

  for (Version version = 3; version < 200; ++version) {
    for (std::uint32_t key = kResident.begin; key < kResident.end; ++key) {
      ASSERT_EQ(table().read(key), version - 1);
      WriteGuard<std::string> guard = table().map().find_for_write(key);
      std::ranges::copy(table().value(key, version), (*guard).begin());
    }
  }
  EXPECT_EQ(miss.wait_for(0s), std::future_status::timeout);
  EXPECT_EQ(flush.wait_for(0s), std::future_status::timeout);
  stage().heal();
  EXPECT_EQ(miss.get(), 1);
  flush.get();
}

TEST_F(Unreachable, PausedServerTakesNoOtherWithIt) {
  start(4);
  open_with(kKeys);
  const auto load = repeat_in_background([&, version = Version{1}]() mutable {
    EXPECT_EQ(table().tally(kKeys), all(kKeys, version));
    table().write(kKeys, ++version);
    table().push_out(kKeys);
  });
  stage().pause(server(0));
  for (const Instant end = Clock::now() + 2s; Clock::now() < end;
       std::this_thread::sleep_for(50ms)) {
    for (const std::size_t index : {1, 2, 3}) ASSERT_TRUE(summary_of(index).up) << index;
  }
  stage().heal();
  wait_until_whole();
}

}  // namespace
}  // namespace farheap::faults
