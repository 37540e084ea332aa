// A server's life on its disk: who it is, and the log of all that a pause would keep. A server that
// restarts from it is a server that was paused.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "protocol/roll.hpp"
#include "server/disk/log.hpp"

namespace farheap::server {

class Holdings;

/// Makes a disk a new server's. Throws `InvalidArgument` if it has any file.
void initialise_disk(Disk& disk, const disk_format::Identity& identity);

struct ArchiveOptions {
  /// The log may grow to this however little is stored.
  std::uint64_t least_log_bytes = std::uint64_t{16} << 20;
};

class Archive {
 public:
  /// Throws `InvalidArgument` if the disk is not initialised, or is a later release's.
  explicit Archive(Disk& disk, const ArchiveOptions& options = {});
  ~Archive() { disk_.abandon(); }
  Archive(const Archive&) = delete;
  Archive& operator=(const Archive&) = delete;

  protocol::ServerId self() const { return identity_.server; }
  /// Loads empty holdings that no replica uses yet. They log every change from then on.
  void restore(Holdings& holdings);
  /// False on a disk's first use.
  bool is_restart() const { return is_restart_; }
  /// Damage may have taken a record, and with it all trace of a copy. This outlasts restarts.
  bool may_lack_records() const { return may_lack_records_; }
  /// Every record that names the server has been logged.
  void note_briefed();

  /// At the briefing. If the disk has not reached the leader's count, these heaps' copies are old.
  void check_age(std::uint64_t sync_count, const std::set<protocol::HeapId>& unchecked);
  /// For heartbeats. It stays at the leader's even if the disk fails before it has noted its age.
  std::uint64_t sync_count() const { return std::max(log_.sync_count(), briefed_count_.load()); }
  /// The others have no copy left that is unchecked or missing.
  void keep_only_as_old(const std::set<protocol::HeapId>& unchecked);
  /// This outlasts restarts.
  std::set<protocol::HeapId> heaps_from_old_disk() const;
  bool is_from_old_disk(protocol::HeapId heap) const;

  /// As it was loaded.
  const std::optional<protocol::Roll>& roll() const { return roll_; }
  void keep(const protocol::Roll& roll) { log_.keep(Log::Kind::kRoll, 0, protocol::encode(roll)); }

  Log& log() { return log_; }

  /// For a server that must stop after its log has failed, and so has only its memory to leave
  /// anything in. `SyncGate` says what changes.
  void give_up() { is_given_up_ = true; }
  bool is_given_up() const { return is_given_up_; }

  /// Called on the disk's thread when there may be messages to release, or work for a replica. Set
  /// it before any replica runs.
  std::function<void()> on_progress = [] {};

 private:
  void log_old_heaps();

  Disk& disk_;
  const disk_format::Identity identity_;
  Log log_;
  std::optional<protocol::Roll> roll_;
  mutable std::mutex mutex_;
  std::set<protocol::HeapId> old_heaps_;  // Under `mutex_`.
  bool is_restart_ = false;
  std::atomic<std::uint64_t> briefed_count_{0};
  std::atomic<bool> may_lack_records_{false};
  std::atomic<bool> is_given_up_{false};
};

}  // namespace farheap::server
