// One worker's part in cutting the log: it writes a copy out, a few microseconds at a time, while
// the copy serves.
//
// So a checkpoint shows some of the writes that came after its start. That does no harm, for the
// same reason as in a fill: those writes are merged in again by version, and the copy forgets no
// tombstone meanwhile. Any other change, such as a rollback or a mend, makes it start again.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/disk/checkpoint_file.hpp"
#include "server/disk/unread_values.hpp"
#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"
#include "server/replica/upkeep_queue.hpp"

namespace farheap::server {

class Checkpointer {
 public:
  Checkpointer(Log& log, Holdings& holdings, Lane& lane, Outputs& outputs, UpkeepQueue& upkeep,
               PageMerger& merger)
      : log_(log),
        holdings_(holdings),
        lane_(lane),
        outputs_(outputs),
        upkeep_(upkeep),
        unread_(log, holdings, merger) {}

  void tick(Instant now);
  bool wants_ticks() const {
    return file_ != nullptr || log_.wants_ticks() || unread_.wants_ticks();
  }
  /// Returns whether there was anything to do.
  bool step();
  /// Stays well ahead of so many new bytes of log, however busy the worker is.
  void keep_pace(std::size_t logged_bytes);

 private:
  bool begin();
  void write_objects(protocol::ContainerId container);
  /// Returns the hash to go on from.
  std::optional<std::uint64_t> write_some(protocol::ContainerId container, Table& table);
  /// Cuts the list at a value that is on its way from flash, and returns the hash of that.
  std::optional<std::uint64_t> load_listed(protocol::ContainerId container);
  /// As `Lane::load`, but it takes note of a value that cannot be read.
  const Object* load(protocol::ContainerId container, const Object& object,
                     std::optional<std::uint64_t> hash);
  void write_tail();
  void put(Batch& batch, protocol::ContainerId container, std::string_view key,
           const Object& object);
  Batch& begin_objects();
  void end();
  ShardCopy& copy() const { return heap_->shard(shard_); }

  Log& log_;
  Holdings& holdings_;
  Lane& lane_;
  Outputs& outputs_;
  UpkeepQueue& upkeep_;
  UnreadValues unread_;
  Instant next_tick_;
  std::uint64_t effort_bytes_ = 0;

  // Set during a checkpoint.
  std::shared_ptr<HeapCopy> heap_;
  protocol::ShardIndex shard_ = 0;
  std::shared_ptr<CheckpointFile> file_;
  protocol::Version newest_at_start_;
  protocol::Version written_drop_;
  std::optional<protocol::ContainerId> container_;  // Empty once only the tail is left.
  std::uint64_t next_hash_ = 0;
  std::optional<std::uint64_t> next_in_tail_;
  std::vector<HashedObject> listed_;
  bool awaits_value_ = false;
};

}  // namespace farheap::server
