// Random faults, alone or overlapping, and sequences that chance would seldom put in order.
#include "faults/scenarios.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "farheap/errors.hpp"
#include "faults/inspection.hpp"

namespace farheap::chaos {
namespace {

using cluster::NodeKind;
using namespace std::chrono_literals;

void single(const Scene& scene) {
  any_fault(scene);
  hold(scene);
}

void overlap(const Scene& scene) {
  for (std::uint32_t left = scene.dice.between(2, 4); left > 0; --left) {
    any_fault(scene);
    linger(scene.dice, 0, scene.dice.one_in(2) ? 50 : 1500);
  }
  hold(scene);
}

// Every owner dies with writes that one server has not received.
void crash_with_lagging_copy(const Scene& scene, Node lagging) {
  for (const auto& client : scene.clients) block(scene, client->name(), lagging.name());
  linger(scene.dice, 50, 400);
  for (const auto& client : scene.clients) {
    scene.chronicle.note("kill " + client->name());
    client->kill();
  }
}

void audit_heaps(const Scene& scene) {
  for (const auto& client : scene.clients) client->audit(10s);
}

void start_owners(const Scene& scene) {
  for (const auto& client : scene.clients) client->start();
  for (const auto& client : scene.clients) client->wait_for_save(Clock::now() + 15s);
}

// What counted as saved has to be on the copy that lagged.
void lose_leading_copy(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  crash_with_lagging_copy(scene, servers[0]);
  kill(scene, servers[1]);
  audit_heaps(scene);
}

// What the next owner fetched from one copy has to be on the other.
void fail_over_after_attach(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  crash_with_lagging_copy(scene, servers[0]);
  audit_heaps(scene);
  start_owners(scene);
  kill(scene, servers[scene.dice.below(2)]);
  linger(scene.dice, 0, 1000);
  audit_heaps(scene);
}

// New members stay incomplete, while late replies send reads looking for another copy.
void stalled_repair(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  block(scene, "server-*", "server-*");
  kill(scene, servers[0]);
  impair(scene, "client-*");
  linger(scene.dice, 1500, 3000);
  any_fault(scene);
  hold(scene);
}

// The only whole copy is split between an ousted server and its unfinished replacement.
void survivor_dies(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  block(scene, "server-*", "server-*");
  pause(scene, servers[0]);
  linger(scene.dice, 1000, 4500);
  kill(scene, servers[1]);
  linger(scene.dice, 0, 2000);
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  linger(scene.dice, 0, 500);
}

// A server is paused with writes that another lacks. The next owner reads without it, and then that
// other one dies. So the paused copy must supply what was read, and not what it was sent last.
void sleep_through_attach(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  block(scene, "server-*", "server-*");
  crash_with_lagging_copy(scene, servers[0]);
  pause(scene, servers[1]);
  audit_heaps(scene);
  if (scene.dice.one_in(2)) start_owners(scene);
  if (scene.dice.one_in(2)) {
    scene.stage.resume(servers[1]);
    linger(scene.dice, 0, 1000);
  }
  kill(scene, servers[0]);
  linger(scene.dice, 0, 2000);
  scene.stage.heal();
  audit_heaps(scene);
}

// Some shards have no complete member for as long as a slow repair takes. Their reads are answered
// by a new member, from what it pulls out of a replaced server.
void read_through_repair(const Scene& scene) {
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  scene.stage.network().delay("server-*", "server-*", scene.dice.between(150, 400) * 1ms);
  pause(scene, servers[0]);
  linger(scene.dice, 1500, 3000);
  scene.stage.resume(servers[0]);
  kill(scene, servers[1]);
  linger(scene.dice, 1000, 4000);
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  hold(scene);
}

// The network delivers a dead owner's last packets after its successor has started work.
void late_packets(const Scene& scene) {
  Supervisor& client = scene.any_client();
  block(scene, client.name(), "server-*");
  linger(scene.dice, 50, 400);
  crash(client, scene.chronicle);
  client.wait_for_save(Clock::now() + 15s);
  linger(scene.dice, 0, 1000);
}

// Owners die while they open the heap, or soon after.
void crash_loop(const Scene& scene) {
  Supervisor& client = scene.any_client();
  for (int i = 0; i < 5; ++i) {
    crash(client, scene.chronicle);
    linger(scene.dice, 0, scene.dice.one_in(2) ? 60 : 600);
  }
}

// The pool has to rebuild its records from the servers, perhaps while something else is wrong.
void etcd_forgets(const Scene& scene) {
  scene.chronicle.note("restart every etcd member empty");
  scene.stage.note_loss_of_etcd();
  const std::vector<Node> members = scene.stage.shuffled(NodeKind::kEtcd, scene.dice);
  for (const Node member : members) scene.stage.kill(member);
  for (const Node member : members)
    std::filesystem::remove_all(scene.stage.pool().etcd_data(member.index));
  if (scene.dice.one_in(2)) fault_server(scene);
  for (const Node member : members) scene.stage.restart(member);
  if (scene.dice.one_in(2)) crash(scene.any_client(), scene.chronicle);
  hold(scene);
}

// With every member down, so that the copies agree.
void copy_etcd(const Scene& scene, std::string_view from_suffix, std::string_view to_suffix) {
  const std::vector<Node> members = scene.stage.shuffled(NodeKind::kEtcd, scene.dice);
  for (const Node member : members) scene.stage.kill(member);
  for (const Node member : members) {
    const std::filesystem::path data = scene.stage.pool().etcd_data(member.index);
    const std::string to = data.string().append(to_suffix);
    std::filesystem::remove_all(to);
    std::filesystem::copy(data.string().append(from_suffix), to,
                          std::filesystem::copy_options::recursive);
  }
  for (const Node member : members) scene.stage.restart(member);
}

// Servers are replaced and keep stale copies. Then the whole control plane forgets that, and may
// hear from them sooner than from those that know better. No server loses its memory.
void etcd_goes_back(const Scene& scene) {
  scene.chronicle.note("back up etcd");
  copy_etcd(scene, "", ".backup");
  const std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  const std::size_t stale = scene.dice.between(1, 2);
  for (std::size_t i = 0; i < stale; ++i) {
    pause(scene, servers[i]);
    linger(scene.dice, 2500, 5000);
  }
  crash(scene.any_client(), scene.chronicle);
  linger(scene.dice, 0, scene.dice.one_in(2) ? 100 : 1500);

  for (std::size_t i = stale; i < servers.size(); ++i) {
    if (!scene.dice.one_in(4)) pause(scene, servers[i]);
  }
  for (const Node node : scene.stage.shuffled(NodeKind::kCoordinator, scene.dice))
    kill(scene, node);
  scene.chronicle.note("restore etcd, restart the coordinators, and wake the replaced servers");
  scene.stage.note_loss_of_etcd();
  copy_etcd(scene, ".backup", "");
  for (const Node node : scene.stage.shuffled(NodeKind::kCoordinator, scene.dice))
    scene.stage.restart(node);
  for (std::size_t i = 0; i < stale; ++i) scene.stage.resume(servers[i]);
  for (const auto& client : scene.clients) crash(*client, scene.chronicle);
  linger(scene.dice, 2000, 10'000);
}

// Planned moves give shards a third member, and something fails while they do.
void drain(const Scene& scene) {
  const Node server = scene.any(NodeKind::kServer);
  scene.chronicle.note("drain " + server.name());
  scene.stage.network().delay("server-*", "server-*", scene.dice.below(100) * 1ms);
  scene.stage.start_draining(server);
  linger(scene.dice, 0, 500);
  any_fault(scene);
  hold(scene);
}

// Nothing can be saved, so local memory fills with dirty objects while misses still succeed.
void nothing_saves(const Scene& scene) {
  for (const Node node : scene.stage.shuffled(NodeKind::kCoordinator, scene.dice))
    pause(scene, node);
  pause(scene, scene.any(NodeKind::kServer));
  linger(scene.dice, 3000, 13'000);
}

// As an update of the operating system would. Each server comes back some time after it has gone.
void stop_servers(const Scene& scene) {
  std::vector<Node> servers = scene.stage.shuffled(NodeKind::kServer, scene.dice);
  if (scene.dice.one_in(6)) {
    kill(scene, servers.back());
    linger(scene.dice, 1500, 2500);
  }
  servers.resize(scene.dice.one_in(4) ? 1 : 2);
  std::string names;
  for (const Node server : servers) names += (names.empty() ? "" : " and ") + server.name();
  scene.chronicle.note("stop " + names);
  for (const Node server : servers) scene.stage.ask_to_stop(server);
  if (scene.dice.one_in(3)) any_fault(scene);
  linger(scene.dice, 100, 3000);
  scene.stage.heal();
  for (const Instant deadline = Clock::now() + kRecoveryLimit; scene.stage.restart_stopped();) {
    if (Clock::now() > deadline) return scene.report.add(Violation::kHang, names + " did not stop");
    linger(scene.dice, 50, 500);
  }
}

// The last child may still be there when its parent dies, or closes the heap.
void fork_owner(const Scene& scene) {
  if (scene.dice.one_in(4)) fault_server(scene);
  Supervisor& client = scene.any_client();
  scene.chronicle.mention("fork " + client.name());
  client.fork();
  if (scene.dice.one_in(2)) fault_client(client, scene.chronicle, scene.dice);
  linger(scene.dice, 0, 2000);
}

// An owner that is busy soon learns of a takeover from a server. One that is quiet has to be told.
void takeovers(const Scene& scene) {
  Supervisor& client = scene.any_client();
  for (int i = 0; i < 3; ++i) {
    if (i == 0 || scene.dice.one_in(2)) client.quieten();
    take_over(client, scene.chronicle);
    if (!client.settle(Clock::now() + kRecoveryLimit)) return;
    scene.chronicle.end_failures();
  }
}

// An owner that is told `HandedOver` has had every write saved, with no flush of its own.
void handovers(const Scene& scene) {
  Supervisor& client = scene.any_client();
  for (int left = 3; left > 0; --left) {
    scene.chronicle.mention("ask " + client.name() + " to hand over");
    client.ask_for_handover();
    if (left == 1) break;
    if (!client.settle(Clock::now() + kRecoveryLimit)) return;
    linger(scene.dice, 0, 500);
  }
  linger(scene.dice, 0, 200);
  scene.dice.one_in(3) ? fault_control_plane(scene) : fault_server(scene);
  linger(scene.dice, 0, 3000);
}

// An exit with status 0 promises as much as a flush, even if the owner cannot reach its servers.
void exit_owner(const Scene& scene) {
  Supervisor& client = scene.any_client();
  if (scene.dice.one_in(2)) fault_server(scene);
  linger(scene.dice, 0, 200);
  client.prepare_to_leave();
  if (scene.dice.one_in(3)) {
    scene.chronicle.excuse_delay();
    block(scene, client.name(), scene.dice.one_in(2) ? "server-*" : "server-0");
  }
  scene.chronicle.mention("exit " + client.name() + " with its heap open");
  client.leave(kRecoveryLimit);
  client.audit(10s);
}

// A firewall drops every datagram, or a tunnel drops the large ones. Streams still get through.
void narrow_path(const Scene& scene) {
  const std::string name = scene.dice.one_in(2) ? "server-*" : scene.any(NodeKind::kServer).name();
  const std::string effect =
      fmt::format("longest_datagram={}", scene.dice.one_in(2) ? 0 : scene.dice.between(200, 1400));
  scene.chronicle.note(fmt::format("impair {}: {}", name, effect));
  scene.stage.network().impair(name, effect);
  linger(scene.dice, 1000, 7000);
  if (scene.dice.one_in(2)) any_fault(scene);
  hold(scene);
}

// Nothing but a takeover may part a running owner from its heap, whatever else has failed.
void rival(const Scene& scene) {
  scene.dice.one_in(2) ? fault_server(scene) : fault_control_plane(scene);
  linger(scene.dice, 0, 4000);
  expect_in_use(scene.stage.pool(), scene.any_client().heap(), scene.report);
}

// Nor may it part one that is paused or cut off.
void silent_owner(const Scene& scene) {
  Supervisor& client = scene.any_client();
  scene.chronicle.excuse_delay();
  if (scene.dice.one_in(2)) {
    scene.chronicle.note("pause " + client.name());
    client.pause();
  } else {
    block(scene, client.name(), "*");
  }
  if (scene.dice.one_in(2)) fault_control_plane(scene);
  expect_in_use(scene.stage.pool(), client.heap(), scene.report);
}

// Nothing that the history can still read may go with what the crash left behind.
void collect(const Scene& scene) {
  Supervisor& client = scene.any_client();
  scene.chronicle.note(fmt::format("kill {}, and collect its heap", client.name()));
  client.kill();
  if (scene.dice.one_in(2)) fault_server(scene);
  try {
    collect_here(scene.stage.pool(), client.heap());
  } catch (const Unavailable&) {
    scene.stage.heal();
    repeat_while_unavailable([&] { collect_here(scene.stage.pool(), client.heap()); });
  }
  client.audit(10s);
}

// Looks for harm from earlier episodes that no read has met yet.
void inspect(const Scene& scene) {
  for (const auto& client : scene.clients) {
    scene.chronicle.note("kill " + client->name());
    client->kill();
  }
  for (const auto& client : scene.clients) client->finish(kRecoveryLimit);
  inspect_closed_heaps(scene.stage.pool(), scene.report);
}

enum class Need : std::uint8_t { kNothing, kDisks, kRacks };

struct Scenario {
  std::string_view name;
  void (*play)(const Scene&);
  unsigned weight;
  Need need = Need::kNothing;
  /// No seed picks it unless asked to, since that would change what every seed picks.
  bool is_extra = false;
};

constexpr std::array kScenarios{
    Scenario{"single", single, 10},
    Scenario{"overlap", overlap, 7},
    Scenario{"lose-leading-copy", lose_leading_copy, 1},
    Scenario{"fail-over-after-attach", fail_over_after_attach, 1},
    Scenario{"stalled-repair", stalled_repair, 1},
    Scenario{"survivor-dies", survivor_dies, 1},
    Scenario{"sleep-through-attach", sleep_through_attach, 1},
    Scenario{"read-through-repair", read_through_repair, 1},
    Scenario{"late-packets", late_packets, 1},
    Scenario{"crash-loop", crash_loop, 1},
    Scenario{"etcd-forgets", etcd_forgets, 1},
    Scenario{"etcd-goes-back", etcd_goes_back, 1},
    Scenario{"drain", drain, 1},
    Scenario{"nothing-saves", nothing_saves, 1},
    Scenario{"fill-pool", fill_pool, 2},
    Scenario{"fail-during-load", fail_during_load, 1},
    Scenario{"restart-when-full", restart_when_full, 1},
    Scenario{"large-objects", large_objects, 1},
    Scenario{"stop-servers", stop_servers, 2},
    Scenario{"fork", fork_owner, 2},
    Scenario{"takeovers", takeovers, 1},
    Scenario{"exit", exit_owner, 1},
    Scenario{"backup", back_up, 1},
    Scenario{"narrow-path", narrow_path, 1},
    Scenario{"rival", rival, 1},
    Scenario{"collect", collect, 1},
    Scenario{"inspect", inspect, 2},
    Scenario{"power-cut", cut_power, 5, Need::kDisks},
    Scenario{"blackout", black_out, 5, Need::kDisks},
    Scenario{"old-disk", restore_old_disk, 3, Need::kDisks},
    Scenario{"spoilt-disk", spoil_disk, 3, Need::kDisks},
    Scenario{"broken-disk", break_disk, 3, Need::kDisks},
    Scenario{"handovers", handovers, 5, Need::kNothing, true},
    Scenario{"silent-owner", silent_owner, 3, Need::kNothing, true},
    Scenario{"clone", clone_heap, 5, Need::kNothing, true},
    Scenario{"hasty-operator", forget_hastily, 5, Need::kNothing, true},
    Scenario{"out-of-reach", restart_out_of_reach, 3, Need::kNothing, true},
    Scenario{"garbled-log", garble_log, 3, Need::kDisks, true},
    Scenario{"failing-reads", fail_reads, 3, Need::kDisks, true},
    Scenario{"copied-disk", copy_disk, 3, Need::kDisks, true},
    Scenario{"foreign-disk", mount_foreign_disk, 3, Need::kDisks, true},
    Scenario{"slow-disks", slow_down_disks, 3, Need::kDisks, true},
    Scenario{"lose-rack", lose_rack, 8, Need::kRacks},
};

Need need_of(std::string_view scenario) {
  const auto* found = std::ranges::find(kScenarios, scenario, &Scenario::name);
  return found != kScenarios.end() ? found->need : Need::kNothing;
}

}  // namespace

std::vector<std::string> scenario_names() {
  std::vector<std::string> names;
  names.reserve(kScenarios.size());
  for (const Scenario& scenario : kScenarios) names.emplace_back(scenario.name);
  return names;
}

bool needs_disks(std::string_view scenario) { return need_of(scenario) == Need::kDisks; }

bool needs_racks(std::string_view scenario) { return need_of(scenario) == Need::kRacks; }

void play_scenario(std::string_view name, bool among_all, const Scene& scene) {
  std::vector<const Scenario*> choices;
  for (const Scenario& scenario : kScenarios) {
    if (scenario.need == Need::kDisks && !scene.stage.has_disks()) continue;
    if (scenario.need == Need::kRacks && !scene.stage.has_racks()) continue;
    if (scenario.is_extra && name.empty() && !among_all) continue;
    if (name.empty() || name == scenario.name)
      choices.insert(choices.end(), scenario.weight, &scenario);
  }
  choices[scene.dice.below(choices.size())]->play(scene);
}

}  // namespace farheap::chaos
