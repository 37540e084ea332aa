#include "faults/stage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "coordinator/state/doubt.hpp"
#include "farheap/errors.hpp"

namespace farheap::chaos {

using cluster::NodeKind;

std::vector<Node> Stage::shuffled(NodeKind kind, Dice& dice) const {
  std::vector<Node> nodes;
  for (std::size_t index = 0; index < pool_.count(kind); ++index) {
    nodes.insert(nodes.begin() + dice.below(index + 1), {kind, index});
  }
  return nodes;
}

void Stage::kill(Node node) {
  if (!dead_.insert(node).second) return;
  paused_.erase(node);
  stopping_.erase(node);
  if (node.kind == NodeKind::kServer)
    lost_servers_[server_ids_[pool_.address(node.kind, node.index)]] = Clock::now();
  pool_.kill(node.kind, node.index);
  if (node.kind == NodeKind::kServer && has_disks()) disk_of(node).cut_power(++power_cuts_);
}

void Stage::restart(Node node) {
  kill(node);
  dead_.erase(node);
  pool_.restart(node.kind, node.index);
}

void Stage::restart_unnoticed(Node server) {
  constexpr auto kTimeToListen = std::chrono::milliseconds(150);
  for (Node node{NodeKind::kCoordinator, 0}; node.index < pool_.count(node.kind); ++node.index)
    pause(node);
  restart(server);
  std::this_thread::sleep_for(kTimeToListen);
  for (Node node{NodeKind::kCoordinator, 0}; node.index < pool_.count(node.kind); ++node.index)
    resume(node);
}

void Stage::ask_to_stop(Node server) {
  if (dead_.contains(server) || pool_.exit_status(server.kind, server.index)) return;
  stopping_.insert(server);
  lost_servers_[server_ids_[pool_.address(server.kind, server.index)]] = Clock::now();
  ::kill(pool_.pid(server.kind, server.index), SIGTERM);
}

bool Stage::restart_stopped() {
  for (const Node server : std::set(stopping_)) {
    const std::optional<int> status = pool_.exit_status(server.kind, server.index);
    if (status) stopping_.erase(server);
    if (status == 0) restart(server);  // Any other is a crash.
  }
  return !stopping_.empty();
}

void Stage::pause(Node node) {
  if (!dead_.contains(node) && paused_.insert(node).second) pool_.pause(node.kind, node.index);
}

void Stage::resume(Node node) {
  if (paused_.erase(node) != 0) pool_.resume(node.kind, node.index);
}

void Stage::start_draining(Node server) {
  draining_ = server;
  call_drain(server, false, std::chrono::seconds(20));
}

void Stage::call_drain(Node server, bool cancel, Duration timeout) {
  try {
    pool_.call("server.drain",
               fmt::format(R"({{"server": "{}", "cancel": {}}})",
                           pool_.address(server.kind, server.index), cancel),
               timeout);
  } catch (const Unavailable&) {
    throw;
  } catch (const Error& refusal) {
    fmt::print(stderr, "{}\n", refusal.what());
  }
}

void Stage::heal() {
  network_.heal();
  while (!paused_.empty()) resume(*paused_.begin());
  while (!dead_.empty()) restart(*dead_.begin());
}

std::jthread Stage::attend_to_doubts() const {
  const bool has_lost_memory = !has_disks() && !lost_servers_.empty();
  if (!has_lost_etcd_ && !has_lost_memory) return {};
  const char* cause = has_lost_etcd_ ? "" : describe_doubt(coordinator::Doubt::kWitnessesGone);
  return std::jthread([&pool = pool_, cause](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
      try {
        if (pool.call("status", "{}", std::chrono::seconds(1)).find(cause) != std::string::npos)
          pool.recover_if_all_are_heard();
      } catch (const Unavailable&) {
        continue;  // No coordinator leads yet.
      }
    }
  });
}

std::vector<std::string> Stage::crashes() const {
  std::vector<std::string> found;
  for (const NodeKind kind : {NodeKind::kEtcd, NodeKind::kCoordinator, NodeKind::kServer}) {
    for (Node node{kind, 0}; node.index < pool_.count(kind); ++node.index) {
      const std::optional<int> status = pool_.exit_status(kind, node.index);
      if (!status || dead_.contains(node)) continue;
      found.push_back(fmt::format("{} ended with status {}{}", node.name(), *status,
                                  *status == 128 + SIGKILL ? ", as over a memory limit" : ""));
    }
  }
  return found;
}

void Stage::wait_until_whole(Duration timeout) {
  if (draining_) call_drain(*std::exchange(draining_, std::nullopt), true, timeout);
  // A pool that has not noticed a restart yet looks healthy, and is not.
  const auto whole = [&](const cluster::ClusterStatus& status) {
    return status.healthy && status.servers_up == pool_.count(NodeKind::kServer) &&
           std::ranges::none_of(status.servers, [&](const cluster::ServerSummary& server) {
             const auto lost = lost_servers_.find(server.id);
             return server.up && lost != lost_servers_.end() &&
                    !(has_disks() && server.joined_after > lost->second);
           });
  };
  for (const cluster::ServerSummary& server : pool_.wait_until(whole, timeout).servers) {
    if (server.up) server_ids_[server.address] = server.id;
  }
  lost_servers_.clear();
  has_lost_etcd_ = false;
}

}  // namespace farheap::chaos
