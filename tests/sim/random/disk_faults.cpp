// The nemesis's faults for a pool with disks.
#include "sim/nodes/names.hpp"
#include "sim/random/nemesis.hpp"

namespace farheap::sim {

void Nemesis::restart_later(std::size_t index) {
  // A host that loses power closes no connection.
  if (world_.one_in(3)) block(server_address(index), "*");
  undo_later([this, index] { simulation_.start_server(index); });
}

void Nemesis::cut_power(std::size_t index) {
  if (!simulation_.servers[index] || simulation_.disk(index) == nullptr) return;
  world_.trace("FAULT: {} loses power", server_address(index));
  restart_later(index);
  simulation_.cut_power(index);
}

void Nemesis::cut_power_of_servers() {
  if (Owner* owner = workload_.current(); owner != nullptr && !owner->paused()) {
    workload_.write_some(*owner);
  }
  const Duration spread = world_.pick<Duration>({2ms, 30ms, 1500ms});
  for (std::size_t index = 0; index < simulation_.servers.size(); ++index) {
    if (world_.one_in(2)) continue;
    world_.after(world_.up_to(spread), [this, index] {
      if (!stopped_) cut_power(index);
    });
  }
}

void Nemesis::black_out() {
  if (Owner* owner = workload_.current(); owner != nullptr && !owner->paused()) {
    for (int batch = 0; batch < 4; ++batch) workload_.write_some(*owner);
  }
  world_.after(world_.up_to(10ms), [this] {
    if (world_.one_in(4)) spoil_disk();
    for (std::size_t index = 0; index < simulation_.servers.size(); ++index) cut_power(index);
    for (std::size_t index = 0; index < simulation_.coordinators.size(); ++index) {
      if (!std::exchange(simulation_.coordinators[index], nullptr)) continue;
      undo_later([this, index] { simulation_.start_coordinator(index); });
    }
    simulation_.restart_etcd();
    block("*", kEtcdAddress);
    if (!world_.one_in(4)) simulation_.owners.clear();
  });
}

void Nemesis::take_image(std::size_t index) {
  const auto& server = simulation_.servers[index];
  // A paused server has yet to hear of its last sync.
  if (const SimulatedDisk* disk = simulation_.disk(index))
    images_[index] = {disk->image(), world_.now(), server ? server->sync_count() + 1 : UINT64_MAX};
}

void Nemesis::spoil_disk() { spoil(world_.below(simulation_.servers.size()), world_.below(5)); }

// The image lacks only the last few writes, which no watermark may have passed yet.
void Nemesis::restore_recent_image() {
  const std::size_t index = world_.below(simulation_.servers.size());
  Owner* owner = workload_.current();
  if (simulation_.disk(index) == nullptr || owner == nullptr || owner->paused()) return;
  take_image(index);
  workload_.write_some(*owner);
  world_.after(world_.up_to(30ms), [this, index] {
    if (world_.one_in(2)) crash_owner();
    spoil(index, 0);
  });
}

void Nemesis::spoil(std::size_t index, std::uint64_t kind) {
  const auto& server = simulation_.servers[index];
  if (!server || simulation_.has_spoiled_disk() || simulation_.etcd_is_behind()) return;
  const bool empties =
      simulation_.disk(index) == nullptr || kind == 4 || !simulation_.can_lose(server->id());
  if (!try_doom(server->id())) return;
  has_destroyed_data_ = true;
  // Damage to what was synced in the last second can pass for a torn write.
  const OldDisk with_torn_log{server->id(), world_.now() - 1s};
  old_disk_ = {};
  if (empties) {
    world_.trace("FAULT: {} gets an empty disk", server_address(index));
    images_.erase(index);
    simulation_.give_disk(index);
  } else if (kind < 3 && images_.contains(index)) {
    world_.trace("FAULT: {} gets an old disk", server_address(index));
    const DiskImage& image = images_.at(index);
    old_disk_ = {server->id(), image.taken_at,
                 simulation_.stored_sync_count(server->id()) > image.most_syncs};
    simulation_.spoil_disk(index, [&](SimulatedDisk& disk) { disk.restore(image.files); });
  } else if (world_.one_in(3)) {
    world_.trace("FAULT: the end of the log of {} is garbled", server_address(index));
    old_disk_ = with_torn_log;
    simulation_.spoil_disk(index, &SimulatedDisk::garble_end_of_log);
  } else {
    world_.trace("FAULT: the disk of {} is damaged", server_address(index));
    const bool is_in_log = world_.one_in(2);
    if (is_in_log) old_disk_ = with_torn_log;
    const char* files = is_in_log ? "log" : "shard";
    simulation_.spoil_disk(index, [&](SimulatedDisk& disk) { disk.corrupt(files); });
  }
  world_.one_in(2) ? simulation_.start_server(index) : restart_later(index);
}

// No byte is wrong, so any number of disks may do this at once. Each server gets as far as it can
// with no peer, and then loses power again.
void Nemesis::fail_reads_for_one_start() {
  for (std::size_t index = 0; index < simulation_.servers.size(); ++index) {
    SimulatedDisk* disk = simulation_.disk(index);
    if (disk == nullptr || !simulation_.servers[index] || world_.one_in(3)) continue;
    cut_power(index);
    world_.trace("FAULT: reads fail for one start of {}", server_address(index));
    disk->fail_reads(world_.one_in(3) ? "log" : "shard");
    if (simulation_.try_to_start_server(index)) disk->finish();
    disk->fail_reads({});
    simulation_.cut_power(index);
  }
}

void Nemesis::break_disk() {
  const std::size_t index = world_.below(simulation_.servers.size());
  SimulatedDisk* disk = simulation_.disk(index);
  if (disk == nullptr || !simulation_.servers[index]) return;
  if (world_.one_in(2)) {
    world_.trace("FAULT: the disk of {} is full", server_address(index));
    disk->set_capacity(disk->used_bytes());
    undo_later([this, index] { simulation_.disk(index)->set_capacity(UINT64_MAX); });
    return;
  }
  world_.trace("FAULT: a sync fails on {}", server_address(index));
  simulation_.servers[index]->fail_a_sync();
  undo_later([this, index] {
    if (simulation_.servers[index]) simulation_.start_server(index);
  });
  if (world_.one_in(2) || simulation_.servers[index]->stopping() || simulation_.etcd_is_behind())
    return;
  world_.trace("FAULT: {} is asked to stop", server_address(index));
  simulation_.stop_server(
      index, [this, index] { undo_later([this, index] { simulation_.start_server(index); }); });
}

void Nemesis::favour_slow_disks() {
  menu_.insert(menu_.end(), (menu_.size() / 2) + 1, &Nemesis::slow_down_disks);
}

void Nemesis::slow_down_disks() {
  const std::size_t servers = simulation_.servers.size();
  const std::size_t first = world_.below(servers);
  const std::size_t count = world_.one_in(2) ? servers : 1 + world_.below(servers);
  const Duration delay = world_.pick<Duration>({50ms, 150ms, 400ms, 1s});
  const auto set_delay = [this, first, count, servers](std::optional<Duration> each) {
    for (std::size_t step = 0; step < count; ++step) {
      if (SimulatedDisk* disk = simulation_.disk((first + step) % servers))
        disk->slow_down_by(each);
    }
  };
  world_.trace("FAULT: {} disks from that of {} on slow down by {} ms", count,
               server_address(first), delay / 1ms);
  set_delay(delay);
  undo_later([set_delay] { set_delay(std::nullopt); });
}

}  // namespace farheap::sim
