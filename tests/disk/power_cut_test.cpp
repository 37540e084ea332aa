// A server with a simulated disk gets the same random input as a twin that is never interrupted.
#include <gtest/gtest.h>

#include <deque>

#include "disk/lone_replica.hpp"
#include "sim/world/simulated_disk.hpp"

namespace farheap::server {
namespace {

constexpr std::uint32_t kTwinShards = 3;

class Twins {
 public:
  explicit Twins(std::uint64_t seed) : script(kTwinShards, seed), disk(seed) {
    initialise_disk(disk, kLoneIdentity);
    start();
    give(script.publish());
  }

  void start() { server = std::make_unique<LoneReplica>(&disk, 0, 1 + script.below(3)); }

  void give(const Input& input) {
    twin.take(input);
    twin.work();
    unconfirmed_.push_back(input);
    give_to_server(input);
  }

  void run(int inputs) {
    for (; inputs > 0; --inputs) {
      give(script.next_at_random());
      server->work(static_cast<int>(script.below(3)));
      for (auto steps = script.below(3); steps > 0; --steps) disk.step();
    }
  }

  /// Only what the server has not answered is given to it again.
  void cut_power() {
    unconfirmed_.erase(unconfirmed_.begin(), unconfirmed_.begin() + std::ssize(server->replies));
    server.reset();
    if (script.below(4) != 0) disk.cut_power();
    start();
    for (const Input& input : unconfirmed_) give_to_server(input);
  }

  void expect_the_same() {
    for (protocol::ShardIndex shard = 0; shard < kTwinShards; ++shard) {
      const auto ours = server->describe(shard);
      std::vector<std::string> differences;
      std::ranges::set_symmetric_difference(ours, twin.describe(shard),
                                            std::back_inserter(differences));
      EXPECT_EQ(differences, std::vector<std::string>()) << "in shard " << shard;
    }
  }

  bool has_checkpoint() {
    return std::ranges::any_of(disk.list(), [](const auto& file) {
      return disk_format::CheckpointName::parse(file.first).has_value();
    });
  }

  Script script;
  sim::SimulatedDisk disk;
  std::unique_ptr<LoneReplica> server;
  LoneReplica twin;

 private:
  void give_to_server(const Input& input) const {
    server->take(input);
    if (std::holds_alternative<protocol::HeapRecord>(input)) server->ask(protocol::Ping{});
  }

  std::deque<Input> unconfirmed_;
};

/// `--gtest_random_seed=N` tries others.
template <class Run>
void for_seeds(std::uint64_t count, const Run& run) {
  const std::uint64_t first = count * GTEST_FLAG_GET(random_seed);
  for (std::uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Twins twins(seed);
    run(twins);
  }
}

TEST(PowerCut, LeavesAllThatWasAnsweredAndAllThatARollbackNeeds) {
  int checkpointed = 0;
  for_seeds(40, [&](Twins& twins) {
    for (int cuts = 0; cuts < 8; ++cuts) {
      twins.run(static_cast<int>(twins.script.below(200)));
      twins.cut_power();
      twins.expect_the_same();
    }
    twins.give(twins.script.set_aside());
    twins.expect_the_same();
    twins.server->settle();
    twins.cut_power();
    twins.expect_the_same();
    checkpointed += twins.has_checkpoint() ? 1 : 0;
  });
  EXPECT_GT(checkpointed, 30);
}

TEST(PowerCut, RightAfterACheckpointLeavesWhatItsUnsavedWritesReplaced) {
  for_seeds(60, [](Twins& twins) {
    while (!twins.has_checkpoint()) {
      twins.run(1);
      twins.disk.finish();
    }
    twins.cut_power();
    twins.expect_the_same();
    twins.give(twins.script.set_aside());
    twins.expect_the_same();
  });
}

TEST(DamagedDisk, GivesEachShardWholeOrNotAtAll) {
  int whole = 0;
  int missing = 0;
  for_seeds(60, [&](Twins& twins) {
    twins.run(300);
    twins.server->settle();
    // Damage to the very last batch looks like a power cut, so let that be one that says nothing.
    twins.server->archive->keep(protocol::Roll{});
    twins.server->settle();
    twins.server.reset();
    twins.disk.corrupt(twins.script.below(2) == 0 ? "log" : "");
    for (int starts = 0; starts < 2; ++starts) {
      twins.start();
      for (protocol::ShardIndex shard = 0; shard < kTwinShards; ++shard) {
        const auto lines = twins.server->describe(shard);
        ++(lines.empty() ? missing : whole);
        EXPECT_TRUE(lines.empty() || lines == twins.twin.describe(shard));
      }
      twins.server->settle();
      twins.server.reset();
    }
  });
  EXPECT_GT(missing, 0);
  EXPECT_GT(whole, 2 * missing);
}

}  // namespace
}  // namespace farheap::server
