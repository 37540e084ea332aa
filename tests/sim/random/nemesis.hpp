// Injects random, overlapping faults, each of which ends by itself.
//
// Anything may be paused, cut off or restarted at any time, with two restraints. A server loses its
// memory only when the others still hold every saved write and the newest record is in etcd, so
// `DataLost` is a violation. And etcd goes back only if not all who could show that have died.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "sim/random/workload.hpp"

namespace farheap::sim {

class Nemesis {
 public:
  Nemesis(Simulation& simulation, Workload& workload);

  /// No fault lasts longer than this.
  static constexpr Duration kLongestFault = 6s;
  /// From now on about half of the faults take a server away for a few seconds.
  void favour_absences();
  /// From now on some faults pause one of so many racks, or restart a server out of reach.
  void favour_racks(std::size_t racks);
  /// From now on about a third of the faults slow down one disk, some or all.
  void favour_slow_disks();
  /// From now on no fault destroys data or takes etcd back, and about half have a disk hang and
  /// then fail around a planned stop. Every server must have a disk.
  void favour_failing_stops(std::function<void(Duration)> restart_neighbours);
  /// From now on a server may lose its memory or its disk though no other has its writes.
  void destroy_last_copies() { destroys_last_copies_ = true; }
  /// Those that this has left with no whole copy.
  const ShardSet& destroyed_shards() const { return destroyed_shards_; }
  struct OldDisk {
    protocol::ServerId server = 0;
    /// It may lack what was saved from then on, and show no damage.
    Instant since;
    /// etcd has a higher sync count than the disk, so nothing excuses an old value.
    bool is_known = false;
  };
  /// The last disk that was spoiled, if it went back to an image or its log was damaged.
  const OldDisk& old_disk() const { return old_disk_; }
  void stop() { stopped_ = true; }
  std::uint64_t faults() const { return faults_; }
  /// Whether any server has lost what it held. Until then no power cut may call for an operator.
  bool has_destroyed_data() const { return has_destroyed_data_; }

 private:
  using Fault = void (Nemesis::*)();

  void strike();
  void undo_later(std::function<void()> undo);
  void pause(Process& process);
  void block(const std::string& from, const std::string& to);
  std::string random_server();
  std::string random_address();

  /// Whether the server may lose all that it has. If so, it must.
  bool try_doom(protocol::ServerId server);
  void kill_server();
  void kill(std::size_t index);
  void stop_server();
  void pause_server();
  void slow_server();
  void kill_during_repair();
  void kill_coordinator();
  void pause_coordinator();
  void cut_link();
  void isolate_host();
  void reject_servers();
  void reset_streams();
  void stop_etcd();
  void restore_etcd();
  void lose_control_plane();
  void drain_server();
  void corrupt_object();
  void crash_owner();
  void crash_owner_mid_write();
  void crash_owner_beside_a_pause();
  void close_owner();
  void start_rival();
  // In disk_faults.cpp.
  void restart_later(std::size_t index);
  void cut_power(std::size_t index);
  void cut_power_of_servers();
  void black_out();
  void take_image(std::size_t index);
  void spoil_disk();
  void restore_recent_image();
  void spoil(std::size_t index, std::uint64_t kind);
  void fail_reads_for_one_start();
  void break_disk();
  void slow_down_disks();
  // In absences.cpp.
  void silence_server();
  void cut_power_of_one();
  // In failing_stops.cpp.
  /// The members of a shard. Empty while the pool is short of a copy or stopping a server.
  std::optional<std::pair<std::size_t, std::size_t>> pick_sound_twins();
  void ask_to_stop(std::size_t index);
  void fail_disk_soon(std::size_t index);
  void hang_and_fail_disk(std::size_t index);
  void fail_disk_in_a_rolling_restart();
  void fail_disk_in_a_repair();
  // In rack_faults.cpp.
  void pause_rack();
  void restart_out_of_reach();

  Simulation& simulation_;
  World& world_;
  Workload& workload_;
  std::vector<Fault> menu_;
  std::function<void(Duration)> restart_neighbours_;
  Duration longest_gap_;
  testing::MemoryStore backup_;
  std::uint64_t faults_ = 0;
  std::size_t racks_ = 0;
  unsigned rivals_ = 0;
  bool stopped_ = false;
  struct DiskImage {
    SimulatedDisk::Image files;
    Instant taken_at;
    std::uint64_t most_syncs = 0;
  };
  std::map<std::size_t, DiskImage> images_;
  bool has_destroyed_data_ = false;
  bool destroys_last_copies_ = false;
  ShardSet destroyed_shards_;
  OldDisk old_disk_;
};

}  // namespace farheap::sim
