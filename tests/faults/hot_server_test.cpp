// The coordinator takes reads off hot servers, by the load that they measure.
#include <algorithm>
#include <fstream>
#include <list>
#include <nlohmann/json.hpp>
#include <sstream>

#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

/// Two servers hold every heap. The threshold is one that any machine can reach.
class HotServers : public FaultTest {
 protected:
  /// Too little to be worth evening out, so whatever moves does so for its load.
  static constexpr Keys kFewKeys{0, 50};
  static constexpr std::size_t kHeaps = 6;

  struct Client {
    explicit Client(std::string heap_name)
        : name(std::move(heap_name)), heap(open_heap({}, name)), table(heap, 64) {}

    std::string name;
    Heap heap;
    Table table;
  };

  void SetUp() override {
    start({.servers = 2,
           .coordinator_flags = {"--read-width=1", "--scatter-width=1", "--shards=4",
                                 "--hot-percent=2"}});
    while (clients_.size() < kHeaps) clients_.emplace_back(std::to_string(clients_.size()));
  }
  void TearDown() override {
    clients_.clear();
    FaultTest::TearDown();
  }

  /// Just opening the heaps can pass so low a threshold, and some have then moved already.
  void keep_only_heaps_that_prefer(std::size_t server) {
    for (std::size_t opened = kHeaps;; clients_.emplace_back(std::to_string(opened++))) {
      std::erase_if(clients_, [&](const Client& client) { return !prefers(client, server); });
      if (clients_.size() >= 2 || opened == 5 * kHeaps) break;
    }
    ASSERT_GE(clients_.size(), 2U);
  }

  /// Each round writes a new version of every key, and reads it back from the pool.
  std::jthread keep_reading() {
    return repeat_in_background([this, version = Version{0}]() mutable {
      ++version;
      for (Client& client : clients_) client.table.write(kFewKeys, version);
      for (int pass = 0; pass < 16; ++pass) {
        for (Client& client : clients_) {
          client.table.push_out(kFewKeys);
          ASSERT_EQ(client.table.tally(kFewKeys), all(kFewKeys, version));
        }
      }
    });
  }

  bool prefers(const Client& client, std::size_t server) {
    const nlohmann::json shown = nlohmann::json::parse(
        pool().call("heap.show", nlohmann::json{{"heap", client.name}}.dump()));
    return std::ranges::all_of(shown.at("shards"), [&](const nlohmann::json& shard) {
      const nlohmann::json& first = shard.at("copies").at(0);
      return first.at("address") == pool().address(NodeKind::kServer, server) &&
             first.at("state") == "complete";
    });
  }

  bool takes_over_a_heap(std::size_t server) {
    return std::ranges::any_of(clients_,
                               [&](const Client& client) { return prefers(client, server); }) &&
           is_read_from(server);
  }

  bool is_read_from(std::size_t server) {
    const nlohmann::json servers = nlohmann::json::parse(pool().status().json).at("servers");
    return std::ranges::any_of(servers, [&](const nlohmann::json& shown) {
      return shown.at("address") == pool().address(NodeKind::kServer, server) &&
             shown.at("reads_per_s") > 0;
    });
  }

  std::string leaders_log() {
    std::ostringstream text;
    text << std::ifstream(pool().log_file(NodeKind::kCoordinator, 0)).rdbuf();
    return text.str();
  }
  /// A line is written by a thread of its own, so it can follow what it tells of.
  bool leader_logs(std::string_view text) {
    return eventually([&] { return leaders_log().find(text) != std::string::npos; });
  }

 private:
  std::list<Client> clients_;
};

TEST_F(HotServers, SecondCopiesBecomeThePreferredOnes) {
  keep_only_heaps_that_prefer(0);
  const std::jthread reads = keep_reading();
  EXPECT_TRUE(eventually([&] { return takes_over_a_heap(1); }));
  EXPECT_TRUE(leader_logs("is hot, so some reads go to other copies"));
}

TEST_F(HotServers, ShardsMoveToAnIdleServerWhenBothCopiesAreHot) {
  const std::size_t spare = pool().add_server();
  wait_for_servers(3);
  const std::jthread reads = keep_reading();
  EXPECT_TRUE(eventually([&] { return takes_over_a_heap(spare); }));
  EXPECT_TRUE(leader_logs("is hot, so some shards move off it"));
}

}  // namespace
}  // namespace farheap::faults
