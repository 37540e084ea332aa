// A real pool whose processes and network a test can break. This process is "client-test".
#pragma once

#include <gmock/gmock.h>

#include <chrono>
#include <optional>
#include <thread>

#include "faults/stage.hpp"
#include "faults/table.hpp"
#include "support/pool_test.hpp"

namespace farheap::faults {

using namespace std::chrono_literals;
using cluster::NodeKind;

inline constexpr Keys kKeys{0, 2000};
inline constexpr Keys kFirstHalf{0, 1000};
inline constexpr Keys kSecondHalf{1000, 2000};
/// Twice the local budget.
inline constexpr Keys kManyKeys{0, 32'000};
inline constexpr chaos::Node kCoordinator{NodeKind::kCoordinator, 0};
inline constexpr chaos::Node kEtcd{NodeKind::kEtcd, 0};
inline constexpr const char* kMe = "client-test";
/// For tests that wait for a call to give up.
inline constexpr auto kShortDeadline = 2s;

constexpr chaos::Node server(std::size_t index) { return {NodeKind::kServer, index}; }
inline Tally all(Keys keys, Version version) { return {{version, keys.size()}}; }

/// Polls for up to a minute.
bool eventually(FunctionRef<bool()> test);
/// Repeats a call for as long as it throws `Unavailable`, for up to a minute.
void insist(FunctionRef<void()> call);

/// Runs `step` over and over on a thread of its own. An exception fails the test.
std::jthread repeat_in_background(std::function<void()> step);

class FaultTest : public testing::PoolTest {
 protected:
  /// With two servers, every object is on both.
  void start(std::size_t servers, std::uint64_t capacity_bytes = 256 * kMiB);
  void start(cluster::ClusterOptions options);
  /// Opens the heap and its table in this process.
  void open(const HeapOptions& options = {});
  /// The same, with version 1 of `keys` saved and remote.
  void open_with(Keys keys, const HeapOptions& options = {});

  Heap& heap() { return *heap_; }
  Table& table() { return *table_; }
  chaos::Stage& stage() { return *stage_; }
  chaos::Network& network() { return *network_; }

  void wait_until_whole() { stage().wait_until_whole(60s); }
  void wait_for_servers(std::size_t up);
  /// What the pool says of the server that is up at this index.
  cluster::ServerSummary summary_of(std::size_t index);
  /// No repair makes progress until the network heals.
  void hold_repairs() { network().block("server-*", "server-*"); }
  /// Reads from the pool while this process cannot reach one server, then heals the network.
  std::vector<Version> read_without(std::size_t index, Keys keys);
  /// Kills a server of a whole pool, so that what follows is read from the other copies.
  void lose_server(std::size_t index, Keys keys);

  void SetUp() override {}
  void TearDown() override;

 private:
  std::filesystem::path rules_;
  std::unique_ptr<chaos::Network> network_;
  std::unique_ptr<chaos::Stage> stage_;
  std::unique_ptr<Heap> heap_;
  std::unique_ptr<Table> table_;
};

}  // namespace farheap::faults
