// The one scenario in which `DataLost` is a right answer.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "faults/scenarios.hpp"

namespace farheap::chaos {
namespace {

bool is_only_on(const nlohmann::json& shard, const std::set<std::string>& addresses) {
  return std::ranges::all_of(shard.at("copies"), [&](const nlohmann::json& copy) {
    return copy.at("state").get<std::string>() != "complete" ||
           addresses.contains(copy.at("address").get<std::string>());
  });
}

}  // namespace

void lose_two_servers(const Scene& scene) {
  cluster::LocalCluster& pool = scene.stage.pool();
  std::vector<Node> doomed = scene.stage.shuffled(cluster::NodeKind::kServer, scene.dice);
  doomed.resize(2);
  // No copy moves between the look at the records and the kills.
  block(scene, "server-*", "server-*");
  std::set<std::string> addresses;
  for (const Node node : doomed) addresses.insert(pool.address(node.kind, node.index));
  for (const auto& client : scene.clients) {
    const std::string shown =
        pool.call("heap.show", nlohmann::json{{"heap", client->heap()}}.dump());
    const nlohmann::json shards = nlohmann::json::parse(shown).at("shards");
    for (std::uint32_t shard = 0; shard < shards.size(); ++shard) {
      if (is_only_on(shards[shard], addresses)) scene.chronicle.lose(client->heap(), shard);
    }
  }
  for (const Node node : doomed) kill(scene, node);
  linger(scene.dice, 3000, 6000);
  scene.stage.heal();
  linger(scene.dice, 3000, 6000);
}

}  // namespace farheap::chaos
