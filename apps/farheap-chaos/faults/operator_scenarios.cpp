// An operator's mistakes, and the loss of a rack. Each leaves every shard a sound copy, so none
// excuses a loss.
#include <fmt/format.h>

#include <filesystem>

#include "faults/inspection.hpp"
#include "faults/scenarios.hpp"

namespace farheap::chaos {
namespace {

// The pool may well refuse it.
void run_hastily(const Scene& scene, const std::vector<std::string>& arguments) {
  scene.chronicle.mention(fmt::format("farheap {}", fmt::join(arguments, " ")));
  fmt::print(stderr, "  ({})\n", run_farheap(scene.stage.pool(), arguments).output);
}

void run_on_copy_of(const Scene& scene, Node server,
                    FunctionRef<void(const std::filesystem::path&)> copy_to) {
  const std::filesystem::path data_dir = scene.stage.pool().data_dir(server.index);
  const std::filesystem::path own = data_dir.string() + ".own";
  kill(scene, server);
  std::filesystem::rename(data_dir, own);
  copy_to(data_dir);
  scene.stage.restart(server);
  linger(scene.dice, 500, 4000);
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  linger(scene.dice, 0, 1500);
  scene.stage.kill(server);
  std::filesystem::remove_all(data_dir);
  std::filesystem::rename(own, data_dir);
}

}  // namespace

void forget_hastily(const Scene& scene) {
  const Node server = scene.any(cluster::NodeKind::kServer);
  scene.stage.has_disks() && scene.dice.one_in(2) ? kill(scene, server) : pause(scene, server);
  if (scene.dice.one_in(2)) block(scene, "server-*", "server-*");
  for (int left = 4; left > 0; --left) {
    linger(scene.dice, 0, 1500);
    if (scene.dice.one_in(4)) crash(scene.any_client(), scene.chronicle);
    if (left == 1) scene.stage.heal();
    if (scene.dice.one_in(2))
      run_hastily(scene, {"heap", "accept-loss", scene.any_client().heap()});
    run_hastily(scene, {"server", "forget", scene.stage.pool().address(server.kind, server.index)});
  }
}

void restart_out_of_reach(const Scene& scene) {
  const Node server = scene.any(cluster::NodeKind::kServer);
  kill(scene, server);
  linger(scene.dice, 0, 3000);
  for (const char* peers : {"client-*", "server-*"}) partition(scene, peers, server.name());
  scene.stage.restart(server);
  hold(scene);
}

void copy_disk(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(cluster::NodeKind::kServer, scene.dice);
  run_on_copy_of(scene, servers[0], [&](const std::filesystem::path& to) {
    scene.chronicle.note("start it on a copy of the disk of " + servers[1].name());
    scene.stage.pause(servers[1]);
    std::filesystem::copy(scene.stage.pool().data_dir(servers[1].index), to,
                          std::filesystem::copy_options::recursive);
    scene.stage.resume(servers[1]);
  });
}

void mount_foreign_disk(const Scene& scene) {
  cluster::LocalCluster other({.servers = 2, .server = scene.stage.pool().options().server});
  Heap namesake = open_here(other, scene.any_client().heap(), {});
  namesake.root<Token>("probe").store(kTorn);
  namesake.close();
  other.kill(cluster::NodeKind::kServer, 0);
  run_on_copy_of(
      scene, scene.any(cluster::NodeKind::kServer), [&](const std::filesystem::path& to) {
        scene.chronicle.note("start it on a disk from another pool");
        std::filesystem::copy(other.data_dir(0), to, std::filesystem::copy_options::recursive);
      });
}

void lose_rack(const Scene& scene) {
  const auto& servers = scene.stage.pool().options().uneven_servers;
  const std::string rack = servers.at(scene.dice.below(servers.size())).failure_domain;
  const bool kills = !scene.dice.one_in(3);
  for (const Node server : scene.stage.shuffled(cluster::NodeKind::kServer, scene.dice)) {
    if (servers[server.index].failure_domain != rack) continue;
    kills ? kill(scene, server) : pause(scene, server);
  }
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  hold(scene);
}

}  // namespace farheap::chaos
