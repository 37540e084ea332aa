// A rolling restart of a whole fleet, at the sizes of docs/operating/sizing.md.
#include <fmt/core.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;

class FleetUpgrade : public ModelPool {
 protected:
  static constexpr std::uint64_t kCapacityBytes = 6'700'000'000'000;
  static constexpr ServerId kServers = 80;
  static constexpr std::size_t kHeaps = 300;
  static constexpr std::uint64_t kShardBytes = kCapacityBytes * 84 / 100 * kServers / kHeaps / 128;

  /// Runs for a moment, and adds up the bytes of the fills that have appeared.
  void note_fills() {
    run_for(kTickInterval);
    for (const ModelServer& model : servers) {
      if (model.state != ModelServer::State::kRunning) continue;
      for (const FillReport& fill : model.fills_held()) {
        if (!seen.emplace(model.about.server, fill.heap, fill.shard, fill.since).second) continue;
        pulled[model.about.server] += kShardBytes;
        sent[fill.source] += kShardBytes;
      }
    }
  }

  static std::uint64_t most_in(const std::map<ServerId, std::uint64_t>& bytes) {
    std::uint64_t most = 0;
    for (const auto& [id, sum] : bytes) most = std::max(most, sum);
    return most;
  }

  std::set<std::tuple<ServerId, HeapId, ShardIndex, Epoch>> seen;
  std::map<ServerId, std::uint64_t> pulled;
  std::map<ServerId, std::uint64_t> sent;
};

// It takes half a minute, and is here for the figures that it prints.
TEST_F(FleetUpgrade, DISABLED_SpreadsEveryDrain) {
  for (ServerId id = 1; id <= kServers; ++id) add_server("", kCapacityBytes);
  start(0);
  for (std::size_t index = 0; index < kHeaps; ++index) open(std::to_string(index));
  for (const auto& [heap, held] : store.entries) {
    if (const auto stored = decode<HeapRecord>(held)) sizes[stored->heap] = kShardBytes;
  }
  run_for(10s);
  std::uint64_t busiest_targets = 0;
  std::uint64_t busiest_sources = 0;
  std::size_t targets = 0;
  for (ServerId id = 1; id <= kServers; ++id) {
    pulled.clear();
    sent.clear();
    ASSERT_EQ(call("server.drain", {{"server", hex_id(id)}}).verdict, Verdict::kOk);
    while (server(id).used_bytes(sizes) > 0) note_fills();
    busiest_targets += most_in(pulled);
    busiest_sources += most_in(sent);
    targets += pulled.size();
    server(restart(id)).about.capacity_bytes = kCapacityBytes;
    run_for(300ms);
  }
  const auto terabytes = [](std::uint64_t bytes) { return static_cast<double>(bytes) / 1e12; };
  fmt::print(
      "copied {:.0f} TB, to {} targets a drain; busiest targets {:.1f} TB, sources {:.1f} TB\n",
      terabytes(seen.size() * kShardBytes), targets / kServers, terabytes(busiest_targets),
      terabytes(busiest_sources));
  EXPECT_LT(busiest_targets, seen.size() * kShardBytes / 4);
}

}  // namespace
}  // namespace farheap::coordinator
