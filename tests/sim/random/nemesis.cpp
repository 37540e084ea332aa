#include "sim/random/nemesis.hpp"

#include <algorithm>

#include "sim/nodes/names.hpp"

namespace farheap::sim {

Nemesis::Nemesis(Simulation& simulation, Workload& workload)
    : simulation_(simulation),
      world_(simulation.world),
      workload_(workload),
      longest_gap_(world_.pick<Duration>({500ms, 1500ms, 3s})) {
  // Each seed leaves about half of the kinds out, so that the rest meet each other more often.
  for (const Fault fault : {&Nemesis::kill_server,        &Nemesis::pause_server,
                            &Nemesis::kill_during_repair, &Nemesis::kill_coordinator,
                            &Nemesis::pause_coordinator,  &Nemesis::cut_link,
                            &Nemesis::isolate_host,       &Nemesis::reset_streams,
                            &Nemesis::stop_etcd,          &Nemesis::restore_etcd,
                            &Nemesis::drain_server,       &Nemesis::corrupt_object,
                            &Nemesis::crash_owner,        &Nemesis::crash_owner_mid_write,
                            &Nemesis::close_owner,        &Nemesis::start_rival,
                            &Nemesis::lose_control_plane, &Nemesis::stop_server,
                            &Nemesis::slow_server,        &Nemesis::crash_owner_beside_a_pause,
                            &Nemesis::reject_servers}) {
    if (menu_.empty() || world_.one_in(2)) menu_.push_back(fault);
  }
  if (simulation.disk(0) != nullptr) {
    menu_.push_back(&Nemesis::cut_power_of_servers);
    for (const Fault fault : {&Nemesis::cut_power_of_servers, &Nemesis::black_out,
                              &Nemesis::spoil_disk, &Nemesis::restore_recent_image,
                              &Nemesis::break_disk, &Nemesis::fail_reads_for_one_start}) {
      if (world_.one_in(2)) menu_.insert(menu_.end(), 2, fault);
    }
  }
  world_.after(world_.up_to(2s), [this] { strike(); });
}

void Nemesis::strike() {
  if (stopped_) return;
  if (world_.one_in(4)) backup_ = simulation_.etcd;
  if (simulation_.disk(0) != nullptr) take_image(world_.below(simulation_.servers.size()));
  (this->*world_.pick(menu_))();
  ++faults_;
  // Some follow so closely that the last has not been noticed.
  world_.after(world_.up_to(world_.one_in(4) ? 5ms : longest_gap_), [this] { strike(); });
}

void Nemesis::undo_later(std::function<void()> undo) {
  const Duration length = world_.up_to(world_.one_in(3) ? 300ms : kLongestFault);
  world_.after(length, std::move(undo));
}

void Nemesis::pause(Process& process) {
  if (process.paused()) return;
  world_.trace("FAULT: {} pauses", process.address());
  undo_later(process.pause());
}

void Nemesis::block(const std::string& from, const std::string& to) {
  world_.trace("FAULT: {} cannot reach {}", from, to);
  simulation_.network.block(from, to);
  undo_later([=, this] { simulation_.network.unblock(from, to); });
}

std::string Nemesis::random_server() {
  return server_address(world_.below(simulation_.servers.size()));
}

std::string Nemesis::random_address() {
  const Owner* owner = workload_.current();
  if (owner != nullptr && world_.one_in(3)) return owner->address();
  if (world_.one_in(3)) return coordinator_address(world_.below(simulation_.coordinators.size()));
  return random_server();
}

bool Nemesis::try_doom(protocol::ServerId server) {
  if (!destroys_last_copies_) return simulation_.can_lose(server);
  destroyed_shards_.merge(simulation_.shards_that_need(server));
  return true;
}

void Nemesis::kill_server() { kill(world_.below(simulation_.servers.size())); }

void Nemesis::kill(std::size_t index) {
  auto& server = simulation_.servers[index];
  if (!server || simulation_.etcd_is_behind()) return;
  const bool has_disk = simulation_.disk(index) != nullptr;
  if (!(has_disk ? simulation_.can_lose(server->id()) : try_doom(server->id()))) return;
  world_.trace("FAULT: {} dies", server->address());
  // A host that loses power closes no connection.
  if (world_.one_in(4)) block(server->address(), "*");
  simulation_.kill(index);
  if (world_.one_in(4)) {
    simulation_.start_server(index);
  } else {
    undo_later([this, index] { simulation_.start_server(index); });
  }
}

// Whichever servers are asked, and whatever they hold, nothing may be lost.
void Nemesis::stop_server() {
  if (simulation_.record().heap == 0 || simulation_.etcd_is_behind()) return;
  const bool everywhere = world_.one_in(4);
  const std::size_t chosen = world_.below(simulation_.servers.size());
  for (std::size_t index = 0; index < simulation_.servers.size(); ++index) {
    const auto& server = simulation_.servers[index];
    if ((!everywhere && index != chosen) || !server || server->stopping()) continue;
    world_.trace("FAULT: {} is asked to stop", server->address());
    simulation_.stop_server(
        index, [this, index] { undo_later([this, index] { simulation_.start_server(index); }); });
  }
}

void Nemesis::pause_server() {
  const auto& server = world_.pick(simulation_.servers);
  if (server) pause(*server);
}

void Nemesis::slow_server() {
  const std::size_t index = world_.below(simulation_.servers.size());
  world_.trace("FAULT: {} is stopped half of the time", server_address(index));
  for (Duration at{}; at < kLongestFault / 2; at += 200ms) {
    world_.after(at, [this, index] {
      const auto& server = simulation_.servers[index];
      if (server && !server->paused()) world_.after(100ms, server->pause());
    });
  }
}

void Nemesis::kill_during_repair() {
  pause_server();
  for (int attempt = 0; attempt < 2; ++attempt) {
    const std::string source = random_server();
    block(source, random_server());
    world_.after(world_.up_to(2s), [this] {
      if (!stopped_) kill_server();
    });
  }
}

void Nemesis::kill_coordinator() {
  const std::size_t index = world_.below(simulation_.coordinators.size());
  if (!simulation_.coordinators[index]) return;
  world_.trace("FAULT: {} dies", coordinator_address(index));
  simulation_.coordinators[index] = nullptr;
  if (faults_ % 3 == 0) simulation_.empty_state_dir(index);
  undo_later([this, index] { simulation_.start_coordinator(index); });
}

void Nemesis::pause_coordinator() {
  if (const auto& coordinator = world_.pick(simulation_.coordinators)) pause(*coordinator);
}

void Nemesis::cut_link() {
  const std::string one = random_address();
  const std::string other = random_address();
  block(one, other);
  if (world_.one_in(2)) block(other, one);
}

void Nemesis::isolate_host() {
  const std::string address = random_address();
  const std::uint64_t ways = 1 + world_.below(3);
  if (ways != 1) block(address, "*");
  if (ways != 2) block("*", address);
}

void Nemesis::reject_servers() {
  for (std::uint64_t count = 1 + world_.below(2); count > 0; --count) {
    const std::size_t index = world_.below(simulation_.servers.size());
    simulation_.network.reject(server_address(index));
    world_.trace("FAULT: a firewall rejects {}", server_address(index));
    undo_later([this, index] { simulation_.network.end_rejection(server_address(index)); });
  }
}

void Nemesis::reset_streams() {
  const std::string address = random_address();
  world_.trace("FAULT: the streams of {} break", address);
  simulation_.network.reset_streams(address);
}

void Nemesis::stop_etcd() {
  if (world_.one_in(2)) {
    simulation_.restart_etcd();
    block("*", kEtcdAddress);
  } else {
    block(kEtcdAddress, coordinator_address(world_.below(simulation_.coordinators.size())));
  }
}

void Nemesis::restore_etcd() {
  if (!simulation_.can_restore()) return;
  world_.trace("FAULT: etcd is restored from a backup");
  simulation_.restore_etcd(backup_);
  old_disk_.is_known = false;
}

void Nemesis::lose_control_plane() {
  // Just after a change, with those that know of it silent.
  if (world_.one_in(2)) start_rival();
  world_.after(world_.up_to(world_.one_in(2) ? 20ms : 1s), [this] {
    if (stopped_) return;
    for (const auto& server : simulation_.servers) {
      if (!server) continue;
      const bool holder = simulation_.record().address_of(server->id()) != nullptr;
      if (world_.one_in(4) == holder) continue;
      world_.one_in(2) ? pause(*server) : block("*", server->address());
    }
    restore_etcd();
    for (std::size_t index = 0; index < simulation_.coordinators.size(); ++index) {
      if (!simulation_.coordinators[index]) continue;
      if (faults_ % 2 == 0) simulation_.empty_state_dir(index);
      simulation_.start_coordinator(index);
    }
    crash_owner();
  });
}

void Nemesis::drain_server() {
  const std::size_t index = world_.below(simulation_.servers.size());
  world_.trace("FAULT: {} is drained", server_address(index));
  simulation_.drain(index, true);
  undo_later([this, index] { simulation_.drain(index, false); });
}

void Nemesis::corrupt_object() {
  const std::size_t index = world_.below(simulation_.servers.size());
  const Key key = workload_.random_key();
  if (!simulation_.servers[index] || !simulation_.corrupt(index, key)) return;
  world_.trace("FAULT: key {} is corrupted on {}", key, server_address(index));
}

void Nemesis::crash_owner() {
  if (!simulation_.owners.empty()) simulation_.crash(*world_.pick(simulation_.owners));
}

void Nemesis::crash_owner_mid_write() {
  Owner* owner = workload_.current();
  if (owner == nullptr || owner->paused()) return;
  block(owner->address(), random_server());
  workload_.write_some(*owner);
  world_.after(world_.up_to(5ms), [this] { crash_owner(); });
}

// One server sleeps through the reattach with writes that the other lacks, and the other then dies.
void Nemesis::crash_owner_beside_a_pause() {
  Owner* owner = workload_.current();
  if (owner == nullptr || owner->paused() || simulation_.record().shards.empty()) return;
  const protocol::Shard& shard = world_.pick(simulation_.record().shards);
  const std::size_t first = world_.below(2);
  const std::size_t sleeper = simulation_.index_of(shard.members[first].server);
  const std::size_t survivor = simulation_.index_of(shard.members[1 - first].server);
  if (std::max(sleeper, survivor) == simulation_.servers.size()) return;
  block(owner->address(), server_address(survivor));
  for (std::size_t index = 0; index < simulation_.servers.size(); ++index) {
    block(server_address(index), server_address(survivor));
  }
  for (int batch = 0; batch < 8; ++batch) workload_.write_some(*owner);
  world_.after(world_.up_to(50ms), [this, sleeper] {
    if (const auto& server = simulation_.servers[sleeper]) pause(*server);
    crash_owner();
  });
  world_.after(1s + world_.up_to(2s), [this, survivor] {
    if (!stopped_) kill(survivor);
  });
}

void Nemesis::close_owner() {
  Owner* owner = workload_.current();
  if (owner != nullptr && !owner->paused()) owner->close(false);
}

void Nemesis::start_rival() {
  Owner* owner = workload_.current();
  if (owner != nullptr && world_.one_in(2)) pause(*owner);
  OpenOptions options{.take_over = world_.one_in(2), .timeout = 20s};
  if (++rivals_ % 2 == 0) options.replace_silent_owner_after = 3s;
  simulation_.start_owner(options);
}

}  // namespace farheap::sim
