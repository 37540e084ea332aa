// Real servers that are sound, but whose disks are slow or whose descriptors have run out.
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using server::DiskFaults;
using ::testing::HasSubstr;
using ::testing::Not;

class SlowDisks : public FaultTest {
 protected:
  static constexpr std::size_t kServers = 4;

  void SetUp() override {
    start({.servers = kServers, .server = {.disk = true}});
    // A server looks for the folder of faults as it starts.
    for (std::size_t index = 0; index < kServers; ++index) {
      stage().disk_of(server(index)).enable();
      stage().kill(server(index));
      stage().restart(server(index));
      wait_until_whole();
    }
    wait_for_servers(kServers);
    open_with(kKeys, {.timeout = 120s});
  }

  void set_on_all(std::string_view fault, bool in_force) {
    for (std::size_t index = 0; index < kServers; ++index)
      stage().disk_of(server(index)).set(fault, in_force);
  }

  std::jthread keep_saving() {
    return repeat_in_background([this] {
      table().write({0, 100}, 2);
      heap().flush();
    });
  }

  /// Rereads the second half for so long, beside saves. No shard may move meanwhile.
  void expect_only_delay_from(std::string_view fault, Duration length) {
    {
      set_on_all(fault, true);
      const std::jthread saver = keep_saving();
      std::this_thread::sleep_for(length);
      EXPECT_EQ(table().tally(kSecondHalf), all(kSecondHalf, 1));
      set_on_all(fault, false);
    }
    std::this_thread::sleep_for(1s);  // For the heartbeats that would tell of a repair.
    const nlohmann::json status = nlohmann::json::parse(pool().status().json);
    for (const nlohmann::json& each : status.at("servers"))
      EXPECT_EQ(each.at("repaired_bytes"), 0) << each;
    EXPECT_THAT(pool().log_tails(NodeKind::kCoordinator), Not(HasSubstr(" is silent")));
  }
};

TEST_F(SlowDisks, OnEveryServerStartNoRepair) { expect_only_delay_from(DiskFaults::kSlow, 6s); }

TEST_F(SlowDisks, ThatAllHangStopNoRead) { expect_only_delay_from(DiskFaults::kStuck, 12s); }

TEST_F(SlowDisks, OnOneServerHaveItReplaced) {
  stage().disk_of(server(0)).set(DiskFaults::kSlow, true);
  {
    const std::jthread saver = keep_saving();
    EXPECT_TRUE(eventually([&] {
      const cluster::ServerSummary summary = summary_of(0);
      return summary.up && summary.shards == 0;
    }));
  }
  stage().disk_of(server(0)).set(DiskFaults::kSlow, false);
  EXPECT_EQ(table().tally(kSecondHalf), all(kSecondHalf, 1));
}

// Neither can then answer a dial of the other.
TEST_F(FaultTest, AServerThatIsOutOfDescriptorsIsNotUnreachable) {
  start(2);
  const rlimit none{0, 0};
  ASSERT_EQ(::prlimit(pool().pid(NodeKind::kServer, 0), RLIMIT_NOFILE, &none, nullptr), 0);
  stage().kill(server(1));
  stage().restart(server(1));
  std::this_thread::sleep_for(8s);  // Twice as long as failed dials take to be believed.
  EXPECT_THAT(pool().log_tails(NodeKind::kCoordinator), Not(HasSubstr("cannot be reached")));
  wait_for_servers(2);
  stage().kill(server(0));
}

}  // namespace
}  // namespace farheap::faults
