// The values that one worker's checkpoints could not get from flash.
//
// Such a value is still sound in the files that the checkpoint would replace. So the checkpoint is
// given up, and the other copy is asked. If that brings nothing, the value is read from those
// files. Only one that they do not give either is ever left out.
//
// The same searches serve the values that pulls want.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "server/disk/salvage.hpp"
#include "server/replica/page_merger.hpp"

namespace farheap::server {

class UnreadValues {
 public:
  UnreadValues(Log& log, Holdings& holdings, PageMerger& merger)
      : log_(log), holdings_(holdings), merger_(merger) {}

  void tick(Instant now);
  bool wants_ticks() const { return salvage_ != nullptr || holdings_.wanted_values().any(); }

  // The rest is for the checkpoint that is being written.
  void begin(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard);
  /// The hash is that of an object in a table. One that is only kept for undo has none.
  void add(protocol::ContainerId container, const Object& stub, std::optional<std::uint64_t> hash);
  /// Null unless the files have given that version's value, and memory has not taken it.
  const Salvage::Value* find(protocol::ContainerId container, protocol::Version version) const;
  bool hold_up_checkpoint() const;
  void end(bool is_committed);

 private:
  /// Since the copy's last checkpoint.
  struct Efforts {
    int tries = 0;
    int failed_searches = 0;
    Salvage::Values searched;
  };

  struct Attempt {
    std::shared_ptr<HeapCopy> heap;
    Log::CopyName name;
    const Efforts* efforts = nullptr;
    std::size_t count = 0;
    std::deque<Damage> damage;
    Salvage::Values unsearched;  // The first few.
    std::size_t unsearched_bytes = 0;
  };

  /// Does nothing if there is no memory for it.
  void begin_salvage(Log::CopyName copy, Salvage::Values values, std::size_t bytes);
  void begin_salvage_for_pulls(Instant now);
  void end_salvage(Instant now);
  bool mend(const std::shared_ptr<HeapCopy>& heap, const Salvage::Name& name,
            const Salvage::Value& value);
  void settle_for_checkpoint(const std::shared_ptr<HeapCopy>& heap, Salvage& salvage);
  void settle_for_pulls(const std::shared_ptr<HeapCopy>& heap, Salvage& salvage, Instant now);

  Log& log_;
  Holdings& holdings_;
  PageMerger& merger_;
  std::map<Log::CopyName, Efforts> efforts_;
  Attempt attempt_;
  std::shared_ptr<Salvage> salvage_;
  Log::CopyName salvaged_;
  std::vector<WantedValues::Value> for_pulls_;  // Empty if the search is a checkpoint's.
  std::optional<MemoryBudget::Charge> salvage_charge_;
};

}  // namespace farheap::server
