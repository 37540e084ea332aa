// The nemesis's faults in which a disk hangs and then fails, beside a planned stop.
#include <algorithm>

#include "sim/nodes/names.hpp"
#include "sim/random/nemesis.hpp"

namespace farheap::sim {

void Nemesis::favour_failing_stops(std::function<void(Duration)> restart_neighbours) {
  restart_neighbours_ = std::move(restart_neighbours);
  const std::vector<Fault> harmless = {
      &Nemesis::pause_server,         &Nemesis::slow_server,
      &Nemesis::silence_server,       &Nemesis::stop_server,
      &Nemesis::drain_server,         &Nemesis::cut_power_of_one,
      &Nemesis::cut_power_of_servers, &Nemesis::break_disk,
      &Nemesis::slow_down_disks,      &Nemesis::cut_link,
      &Nemesis::isolate_host,         &Nemesis::reset_streams,
      &Nemesis::pause_coordinator,    &Nemesis::corrupt_object,
      &Nemesis::crash_owner,          &Nemesis::close_owner,
      &Nemesis::start_rival,          &Nemesis::crash_owner_mid_write};
  // Most of them keep the pool from being whole, so half of the seeds have just a few.
  const bool is_calm = world_.one_in(2);
  std::erase_if(menu_, [&](Fault fault) {
    return std::ranges::count(harmless, fault) == 0 || (is_calm && !world_.one_in(8));
  });
  const std::size_t others = menu_.size();
  menu_.insert(menu_.end(), others + 1, &Nemesis::fail_disk_in_a_rolling_restart);
  menu_.insert(menu_.end(), (others / 2) + 1, &Nemesis::fail_disk_in_a_repair);
}

void Nemesis::ask_to_stop(std::size_t index) {
  const auto& server = simulation_.servers[index];
  if (stopped_ || !server || server->stopping()) return;
  world_.trace("FAULT: {} is asked to stop", server->address());
  simulation_.stop_server(
      index, [this, index] { undo_later([this, index] { simulation_.start_server(index); }); });
}

// Its server welcomes no program while it hangs, so those that start then read from other members.
void Nemesis::fail_disk_soon(std::size_t index) {
  const Duration delay = world_.up_to(1500ms);
  if (!world_.one_in(4)) restart_neighbours_(delay + 1ms);
  world_.after(delay, [this, index] { hang_and_fail_disk(index); });
}

void Nemesis::hang_and_fail_disk(std::size_t index) {
  SimulatedDisk* disk = simulation_.disk(index);
  if (stopped_ || disk == nullptr || !simulation_.servers[index]) return;
  const Duration hang = world_.one_in(4) ? world_.up_to(2s) : 250ms + world_.up_to(300ms);
  world_.trace("FAULT: the disk of {} hangs", server_address(index));
  disk->slow_down_by(hang);
  world_.after(hang, [this, index, disk] {
    disk->slow_down_by(std::nullopt);
    if (!simulation_.servers[index]) return;
    world_.trace("FAULT: a sync fails on {}", server_address(index));
    simulation_.servers[index]->fail_a_sync();
    // Its operator restarts it sooner or later.
    world_.after(1s + world_.up_to(kLongestFault / 2), [this, index] {
      if (simulation_.servers[index]) simulation_.start_server(index);
    });
  });
}

std::optional<std::pair<std::size_t, std::size_t>> Nemesis::pick_sound_twins() {
  if (simulation_.record().shards.empty() || !simulation_.healthy()) return std::nullopt;
  const auto is_stopping = [](const auto& server) { return server && server->stopping(); };
  if (std::ranges::any_of(simulation_.servers, is_stopping)) return std::nullopt;
  const protocol::Shard& shard = world_.pick(simulation_.record().shards);
  const std::size_t place = world_.below(2);
  return std::pair(simulation_.index_of(shard.members[place].server),
                   simulation_.index_of(shard.members[1 - place].server));
}

// The second server waits for its turn, and is the source for the first one's substitute.
void Nemesis::fail_disk_in_a_rolling_restart() {
  const auto twins = pick_sound_twins();
  if (!twins) return;
  const auto [first, second] = *twins;
  world_.trace("FAULT: {} is asked to stop", server_address(first));
  simulation_.stop_server(first, [this, first, second] {
    world_.after(2s + world_.up_to(kLongestFault / 2),
                 [this, first] { simulation_.start_server(first); });
    ask_to_stop(second);
    fail_disk_soon(second);
  });
}

// The source of the repair may be asked to stop only once its disk has failed.
void Nemesis::fail_disk_in_a_repair() {
  const auto twins = pick_sound_twins();
  if (!twins) return;
  const auto [source, twin] = *twins;
  fail_disk_soon(source);
  world_.after(world_.up_to(3s), [this, source] { ask_to_stop(source); });
  world_.after(world_.up_to(1500ms), [this, twin] {
    if (stopped_ || !simulation_.servers[twin]) return;
    world_.one_in(2) ? pause(*simulation_.servers[twin]) : cut_power(twin);
  });
}

}  // namespace farheap::sim
