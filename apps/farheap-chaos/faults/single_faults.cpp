// Every kind of fault, one at a time.
#include <fmt/format.h>

#include <array>
#include <thread>

#include "faults/scenarios.hpp"

namespace farheap::chaos {
namespace {

using cluster::NodeKind;

/// Cuts a link in one direction, in the other, or in both.
void cut(const Scene& scene, const std::string& one, const std::string& other) {
  switch (scene.dice.below(4)) {
    case 0:
      block(scene, one, other);
      break;
    case 1:
      block(scene, other, one);
      break;
    default:
      partition(scene, one, other);
  }
}

void restart(const Scene& scene, Node node) {
  scene.chronicle.note(
      "restart " + node.name() +
      (node.kind == NodeKind::kServer && !scene.stage.has_disks() ? " empty" : ""));
  scene.stage.restart(node);
}

void stop_all(const Scene& scene, NodeKind kind) {
  const bool kills = scene.dice.one_in(2);
  scene.chronicle.note(fmt::format("{} every {}", kills ? "kill" : "pause",
                                   kind == NodeKind::kEtcd ? "etcd member" : "coordinator"));
  for (const Node node : scene.stage.shuffled(kind, scene.dice)) {
    if (kills) {
      scene.stage.kill(node);
    } else {
      scene.stage.pause(node);
    }
  }
}

}  // namespace

void linger(Dice& dice, std::uint32_t least_ms, std::uint32_t most_ms) {
  std::this_thread::sleep_for(std::chrono::milliseconds(dice.between(least_ms, most_ms)));
}

void kill(const Scene& scene, Node node) {
  scene.chronicle.note("kill " + node.name());
  scene.stage.kill(node);
}

void pause(const Scene& scene, Node node) {
  scene.chronicle.note("pause " + node.name());
  scene.stage.pause(node);
}

void block(const Scene& scene, const std::string& from, const std::string& to) {
  scene.chronicle.note(fmt::format("block {} to {}", from, to));
  scene.stage.network().block(from, to);
}

void partition(const Scene& scene, const std::string& one, const std::string& other) {
  scene.chronicle.note(fmt::format("partition {} from {}", one, other));
  scene.stage.network().partition(one, other);
}

void impair(const Scene& scene, const std::string& name) {
  const auto share = [&](std::uint32_t most_percent) {
    return scene.dice.below(most_percent + 1) / 100.0;
  };
  const double loss = share(20);
  const double duplicate = share(20);
  const double reorder = share(30);
  const std::string effects = fmt::format("loss={} duplicate={} reorder={} jitter={}us", loss,
                                          duplicate, reorder, scene.dice.below(3000));
  scene.chronicle.note(fmt::format("impair {}: {}", name, effects));
  scene.stage.network().impair(name, effects);
}

void crash(Supervisor& client, Chronicle& chronicle) {
  chronicle.note("kill " + client.name());
  client.kill();
  client.start();
}

void take_over(Supervisor& client, Chronicle& chronicle) {
  chronicle.note("take over from " + client.name());
  chronicle.depose(client.heap(), client.owner());
  client.depose(true);
}

void fault_client(Supervisor& client, Chronicle& chronicle, Dice& dice) {
  const std::uint32_t roll = dice.below(10);
  if (roll < 5) {
    crash(client, chronicle);
  } else if (roll < 6) {
    chronicle.note("close " + client.name());
    client.close();
  } else if (roll < 7) {
    take_over(client, chronicle);
  } else {
    const bool replaces = roll > 7;
    chronicle.note((replaces ? "pause and replace " : "pause ") + client.name());
    chronicle.excuse_delay();
    client.pause();
    if (!replaces) return;
    (void)dice.one_in(2);  // The draw keeps each seed's schedule.
    client.depose(true);
  }
}

void fault_server(const Scene& scene) {
  const Node server = scene.any(NodeKind::kServer);
  const std::uint32_t roll = scene.dice.below(10);
  const std::array<std::string, 5> peers{"*", "client-*", scene.any_client().name(),
                                         "coordinator-*", "server-*"};
  const std::string& peer = peers.at(scene.dice.below(peers.size()));
  if (roll < 2 && scene.stage.may_lose_memory()) {
    kill(scene, server);
  } else if (roll < 4 && scene.stage.may_lose_memory()) {
    restart(scene, server);
  } else if (roll < 6) {
    pause(scene, server);
  } else {
    cut(scene, server.name(), peer);
  }
}

void fault_control_plane(const Scene& scene) {
  const NodeKind kind = scene.dice.one_in(3) ? NodeKind::kEtcd : NodeKind::kCoordinator;
  const Node node = scene.any(kind);
  const std::uint32_t roll = scene.dice.below(10);
  const std::array<std::string, 4> peers{"*", "etcd-*", "server-*", "client-*"};
  const std::string& peer = peers.at(scene.dice.below(kind == NodeKind::kEtcd ? 2 : peers.size()));
  if (roll < 2) {
    kill(scene, node);
  } else if (roll < 3) {
    restart(scene, node);
  } else if (roll < 5) {
    pause(scene, node);
  } else if (roll < 6) {
    stop_all(scene, kind);
  } else {
    cut(scene, node.name(), peer);
  }
}

void fault_network(const Scene& scene) {
  const std::uint32_t roll = scene.dice.below(10);
  const std::string client = scene.any_client().name();
  const std::array<std::string, 4> ends{"*", client, scene.any(NodeKind::kServer).name(),
                                        "coordinator-*"};
  const std::string& end = ends.at(scene.dice.below(ends.size()));
  if (roll < 7) {
    impair(scene, end);
  } else if (roll < 8) {
    cut(scene, client, "coordinator-*");
  } else {
    scene.chronicle.excuse_delay();
    cut(scene, client, roll < 9 ? "server-*" : "*");
  }
}

void any_fault(const Scene& scene) {
  const std::uint32_t roll = scene.dice.below(10);
  if (roll < 4) {
    fault_server(scene);
  } else if (roll < 6) {
    fault_client(scene.any_client(), scene.chronicle, scene.dice);
  } else if (roll < 8) {
    fault_control_plane(scene);
  } else {
    fault_network(scene);
  }
}

// Many outlast the coordinators' patience, some the five seconds of a failover, and a few the
// clients' deadline.
void hold(const Scene& scene) { linger(scene.dice, 100, scene.dice.one_in(6) ? 13'000 : 5000); }

}  // namespace farheap::chaos
