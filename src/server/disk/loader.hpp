// Rebuilds a server's holdings from its disk, with a thread for each worker.
//
// Each entry of a copy names the one before it, and each census names every copy's last. So a copy
// is kept only if its entries are proved to be all there, and damage costs no other copy.
// Checkpoints are loaded as the log reaches them, so that memory grows as it did the first time.
// For the same reason each loses its tombstones once the log has passed its end, and with flash, no
// saved value is left in a memory that is full.
#pragma once

#include <map>
#include <vector>

#include "server/disk/copy_loader.hpp"
#include "server/disk/log.hpp"
#include "server/replica/holdings.hpp"

namespace farheap::server {

class Loader {
 public:
  Loader(Disk& disk, std::uint32_t salt, Holdings& holdings)
      : disk_(disk), salt_(salt), holdings_(holdings) {}

  /// Syncs what it reads, and removes the files that are of no use. Throws if the disk fails, or if
  /// the log cannot be read. A checkpoint that cannot be read costs only its copy, and is kept.
  Log::Contents load();
  /// Gives the heaps to the holdings, once the log is open.
  void hand_over(Log& log);

 private:
  struct Copy {
    Log::Copy logged;
    std::optional<CopyLoader> loader;
    bool awaits_checkpoint = false;
    bool is_doubted = false;  // Entries are missing that may have been its own.
    bool is_damaged = false;
    bool is_newly_ahead = false;  // It has yet to be put in `ahead_of_log_`.
    bool is_unloaded = false;     // Its checkpoint did not load, so its entries are only counted.
    std::vector<disk_format::Entry> entries;
  };
  using Copies = std::map<Log::CopyName, Copy>;

  void list_files();
  void read_log();
  void note_gap_before(Log::Position number);
  void take_entry(const disk_format::Entry& entry);
  void take_record(const disk_format::Entry& entry);
  void take_census(const disk_format::Entry& entry);
  void take_copys_entry(const disk_format::Entry& entry);
  /// False if no record has named its heap.
  bool give_loader(const Log::CopyName& name, Copy& copy);
  /// Adds the next checkpoints to the work, until it has so many more.
  void add_checkpoints(std::size_t count);
  bool has_room_to_read_ahead() const;
  void do_work();
  void keep_within_memory();
  void load_copy(Lane& lane, const Log::CopyName& name, Copy& copy);
  void erase_objects(const Copy& copy);
  Copies::iterator drop(Copies::iterator copy);
  void tidy_files();

  Disk& disk_;
  const std::uint32_t salt_;
  Holdings& holdings_;
  std::map<std::string, std::uint64_t> files_;
  Log::Contents contents_;
  std::map<protocol::HeapId, std::pair<std::shared_ptr<HeapCopy>, protocol::HeapRecord>> heaps_;
  Copies copies_;
  std::map<Log::Position, Log::CopyName> checkpoints_;  // Those not loaded yet.
  /// Those that are loaded and keep their tombstones, by where the log must have got to.
  std::multimap<Log::Position, Log::CopyName> ahead_of_log_;
  std::set<Log::CopyName> work_;
  std::set<std::string> unloaded_files_;
  bool may_lack_records_ = false;
  Log::Position gapless_since_ = 0;
};

}  // namespace farheap::server
