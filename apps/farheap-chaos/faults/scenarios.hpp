// The faults, and the ways in which they are put together.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "faults/chronicle.hpp"
#include "faults/stage.hpp"
#include "faults/supervisor.hpp"

namespace farheap::chaos {

struct Scene {
  Stage& stage;
  std::vector<std::unique_ptr<Supervisor>>& clients;
  Chronicle& chronicle;
  Dice& dice;
  Report& report;

  Supervisor& any_client() const { return *clients[dice.below(clients.size())]; }
  Node any(cluster::NodeKind kind) const { return stage.shuffled(kind, dice).front(); }
};

/// How long the system may take to work again once every fault has ended.
inline constexpr std::chrono::seconds kRecoveryLimit{90};

void linger(Dice& dice, std::uint32_t least_ms, std::uint32_t most_ms);

/// Each starts one random fault, and leaves it in force.
void fault_client(Supervisor& client, Chronicle& chronicle, Dice& dice);
void fault_server(const Scene& scene);
void fault_control_plane(const Scene& scene);
void fault_network(const Scene& scene);
void any_fault(const Scene& scene);
/// Lets the faults in force last for a while.
void hold(const Scene& scene);

/// These note the fault, and start it.
void kill(const Scene& scene, Node node);
void pause(const Scene& scene, Node node);
void block(const Scene& scene, const std::string& from, const std::string& to);
void partition(const Scene& scene, const std::string& one, const std::string& other);
void impair(const Scene& scene, const std::string& name);
void crash(Supervisor& client, Chronicle& chronicle);
void take_over(Supervisor& client, Chronicle& chronicle);

/// The scenarios in which the pool is full.
void fill_pool(const Scene& scene);
void fail_during_load(const Scene& scene);
void restart_when_full(const Scene& scene);
void large_objects(const Scene& scene);

/// The scenarios for a pool with disks.
void cut_power(const Scene& scene);
void black_out(const Scene& scene);
void restore_old_disk(const Scene& scene);
void spoil_disk(const Scene& scene);
void break_disk(const Scene& scene);
void slow_down_disks(const Scene& scene);
void garble_log(const Scene& scene);
void fail_reads(const Scene& scene);

/// An operator's mistakes. The last two need disks.
void forget_hastily(const Scene& scene);
void restart_out_of_reach(const Scene& scene);
void copy_disk(const Scene& scene);
void mount_foreign_disk(const Scene& scene);

void lose_rack(const Scene& scene);

/// Clones a heap while its owner works, and reads the clone.
void clone_heap(const Scene& scene);
/// Replaces a heap by its own export.
void back_up(const Scene& scene);

/// Kills two servers at once, and notes the heaps that this entitles the pool to lose data from.
void lose_two_servers(const Scene& scene);

std::vector<std::string> scenario_names();
bool needs_disks(std::string_view scenario);
bool needs_racks(std::string_view scenario);
/// Plays the named scenario, or a random one if the name is empty. It leaves its faults in force.
void play_scenario(std::string_view name, bool among_all, const Scene& scene);

}  // namespace farheap::chaos
