// Power cuts and bad disks. At most one disk loses what it has synced in an episode.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "faults/scenarios.hpp"
#include "server/disk/disk_faults.hpp"

namespace farheap::chaos {
namespace {

namespace fs = std::filesystem;
using cluster::NodeKind;

void restart_in_any_order(const Scene& scene, std::vector<Node> nodes) {
  const std::uint32_t longest_gap_ms = scene.dice.one_in(2) ? 20 : 1500;
  while (!nodes.empty()) {
    const auto next = nodes.begin() + scene.dice.below(nodes.size());
    linger(scene.dice, 0, longest_gap_ms);
    scene.stage.restart(*next);
    nodes.erase(next);
  }
}

// So that none replaces a server meanwhile.
void pause_coordinators(const Scene& scene) {
  for (const Node node : scene.stage.shuffled(NodeKind::kCoordinator, scene.dice)) {
    scene.stage.pause(node);
  }
}

void flip_a_bit(const fs::path& data_dir, Dice& dice) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(data_dir)) {
    if (entry.is_regular_file() && entry.file_size() > 0 && entry.path().filename() != "identity") {
      files.push_back(entry.path());
    }
  }
  if (files.empty()) return;
  const fs::path& path = files[dice.below(files.size())];
  const auto offset = static_cast<std::streamoff>(dice.below(fs::file_size(path)));
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ (1 << dice.below(8))));
}

void garble_end_of_newest_log(const fs::path& data_dir, Dice& dice) {
  fs::path newest;
  for (const fs::directory_entry& entry : fs::directory_iterator(data_dir)) {
    if (entry.path().filename().string().starts_with("log") && entry.file_size() > 0)
      newest = std::max(newest, entry.path());
  }
  if (newest.empty()) return;
  const std::string garbage(
      std::min<std::uintmax_t>(fs::file_size(newest), dice.between(1, 20'000)),
      dice.one_in(2) ? '\0' : 'x');
  std::fstream(newest, std::ios::in | std::ios::out | std::ios::binary)
          .seekp(-std::ssize(garbage), std::ios::end)
      << garbage;
}

}  // namespace

void cut_power(const Scene& scene) {
  if (scene.dice.one_in(3)) any_fault(scene);
  linger(scene.dice, 0, 1000);
  std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  servers.resize(scene.dice.between(2, servers.size()));
  const std::uint32_t longest_gap_ms = scene.dice.one_in(2) ? 0 : 300;
  for (const Node server : servers) {
    kill(scene, server);
    linger(scene.dice, 0, longest_gap_ms);
  }
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  restart_in_any_order(scene, servers);
}

void black_out(const Scene& scene) {
  if (scene.dice.one_in(3)) {
    const Node server = scene.any(NodeKind::kServer);
    scene.chronicle.note("drain " + server.name());
    scene.stage.start_draining(server);
    linger(scene.dice, 0, 300);
  }
  std::vector<Node> nodes;
  for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer, NodeKind::kEtcd}) {
    std::ranges::copy(scene.stage.shuffled(kind, scene.dice), std::back_inserter(nodes));
  }
  // The power may fail again while the pool comes back.
  for (int cuts = scene.dice.one_in(3) ? 2 : 1; cuts > 0; --cuts) {
    scene.chronicle.note("cut the power of every node and program");
    scene.chronicle.excuse_delay();
    for (const Node node : nodes) scene.stage.pause(node);
    for (const auto& client : scene.clients) client->kill();
    for (const Node node : nodes) scene.stage.kill(node);
    for (const auto& client : scene.clients) client->start();
    restart_in_any_order(scene, nodes);
    linger(scene.dice, 0, 1500);
  }
  for (const auto& client : scene.clients) client->audit(std::chrono::seconds(10));
}

void restore_old_disk(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  const fs::path data_dir = scene.stage.pool().data_dir(servers[0].index);
  const fs::path image = data_dir.string() + ".image";
  pause(scene, servers[0]);
  fs::copy(data_dir, image, fs::copy_options::recursive);
  scene.stage.resume(servers[0]);
  linger(scene.dice, 0, scene.dice.one_in(2) ? 100 : 3000);
  pause_coordinators(scene);
  for (const Node server : servers) {
    if (server == servers[0] || scene.dice.one_in(3)) kill(scene, server);
  }
  scene.chronicle.note("restore an old image of the disk of " + servers[0].name());
  fs::remove_all(data_dir);
  fs::rename(image, data_dir);
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  scene.stage.restart_unnoticed(servers[0]);
  linger(scene.dice, 0, 2000);
}

void spoil_disk(const Scene& scene) {
  const Node server = scene.any(NodeKind::kServer);
  const bool is_replaced = scene.dice.one_in(3);
  scene.chronicle.note(
      fmt::format("{} the disk of {}", is_replaced ? "replace" : "corrupt", server.name()));
  pause_coordinators(scene);
  scene.stage.kill(server);
  if (is_replaced) {
    scene.stage.pool().replace_disk(server.index);
    scene.stage.disk_of(server).enable();
  } else {
    flip_a_bit(scene.stage.pool().data_dir(server.index), scene.dice);
  }
  scene.stage.restart_unnoticed(server);
  linger(scene.dice, 0, 2000);
}

void garble_log(const Scene& scene) {
  const Node server = scene.any(NodeKind::kServer);
  scene.chronicle.note("garble the end of the log of " + server.name());
  pause_coordinators(scene);
  scene.stage.kill(server);
  garble_end_of_newest_log(scene.stage.pool().data_dir(server.index), scene.dice);
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  scene.stage.restart_unnoticed(server);
  linger(scene.dice, 0, 2000);
}

// No byte is wrong, so any number of disks may do this at once.
void fail_reads(const Scene& scene) {
  std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  servers.resize(scene.dice.between(1, servers.size()));
  for (const Node server : servers) kill(scene, server);
  for (const Node server : servers) {
    scene.chronicle.note("fail the reads of one start of " + server.name());
    scene.stage.disk_of(server).set(server::DiskFaults::kFailingReads, true);
    scene.stage.restart(server);
  }
  linger(scene.dice, 500, 3000);
  for (const Node server : servers) {
    scene.stage.kill(server);
    scene.stage.disk_of(server).set(server::DiskFaults::kFailingReads, false);
  }
  restart_in_any_order(scene, servers);
}

void break_disk(const Scene& scene) {
  using server::DiskFaults;
  const Node server = scene.any(NodeKind::kServer);
  const std::array faults{DiskFaults::kFull, DiskFaults::kFailingSync, DiskFaults::kStuck};
  const std::string_view fault = faults.at(scene.dice.below(faults.size()));
  scene.chronicle.note(fmt::format("break the disk of {}: {}", server.name(), fault));
  scene.stage.disk_of(server).set(fault, true);
  hold(scene);
  if (fault == DiskFaults::kFailingSync && scene.dice.one_in(2)) {
    scene.chronicle.note("stop " + server.name());
    scene.stage.ask_to_stop(server);
    linger(scene.dice, 100, 3000);
  }
  if (fault == DiskFaults::kFailingSync) scene.stage.kill(server);
  scene.stage.disk_of(server).set(fault, false);
}

// That is no failure, so it excuses no slow miss.
void slow_down_disks(const Scene& scene) {
  std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  if (scene.dice.one_in(2)) servers.resize(scene.dice.between(1, servers.size()));
  scene.chronicle.mention(fmt::format("slow down the disks of {} servers", servers.size()));
  for (const Node server : servers)
    scene.stage.disk_of(server).set(server::DiskFaults::kSlow, true);
  linger(scene.dice, 8000, 14'000);
  for (const Node server : servers)
    scene.stage.disk_of(server).set(server::DiskFaults::kSlow, false);
}

}  // namespace farheap::chaos
