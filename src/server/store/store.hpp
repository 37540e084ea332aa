// Everything that a server's tables share: the memory, the lanes and the list of open tables.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "server/store/borrowers.hpp"
#include "server/store/lane.hpp"
#include "server/store/memory_budget.hpp"
#include "server/store/metadata_heap.hpp"
#include "server/store/page_pool.hpp"

namespace farheap::server {

struct StoreOptions {
  std::uint64_t capacity_bytes = 0;
  std::size_t lanes = 1;
  std::uint64_t preallocated_bytes = 0;
  FlashOptions flash;

  /// The footprint that fits in memory.
  std::uint64_t memory_bytes() const {
    return flash.device != nullptr ? flash.memory_bytes : capacity_bytes;
  }
};

class Store {
 public:
  explicit Store(const StoreOptions& options);

  Lane& lane(std::size_t index) { return *lanes_[index]; }
  bool has_one_lane() const { return lanes_.size() == 1; }
  const PagePool& pages() const { return pages_; }
  PagePool& pages() { return pages_; }
  MemoryBudget& budget() { return budget_; }
  MetadataHeap& metadata() { return metadata_; }
  /// The footprint of discarded tables whose memory is not free yet.
  std::uint64_t discarded_bytes() const { return discarded_bytes_.load(std::memory_order_relaxed); }
  /// For a table that is out of use, but kept for now.
  void count_as_discarded(std::int64_t bytes) {
    discarded_bytes_ += bytes;
    kept_bytes_ += bytes;
  }
  /// The part of `discarded_bytes` that is kept, and so is not about to be free.
  std::int64_t kept_bytes() const { return kept_bytes_.load(std::memory_order_relaxed); }
  /// The footprint of what snapshots keep. It is not counted as used, since it can be taken back.
  void count_as_lent(std::int64_t bytes) { lent_bytes_ += bytes; }
  std::int64_t lent_bytes() const { return lent_bytes_.load(std::memory_order_relaxed); }
  /// Null if the server has none.
  FlashSpace* flash() const { return flash_.get(); }
  /// The sum over all lanes. Only with flash.
  std::uint64_t total(LaneFlash::Share LaneFlash::* share) const;
  /// What the budget will hold once compaction has caught up. Spilling leaves holes at first.
  std::uint64_t compacted_bytes() const;
  /// Only with flash: whether memory is so full that values of any size spill.
  bool must_spill_small() const;
  Borrowers& borrowers() { return borrowers_; }

 private:
  friend class Lane;
  friend class Table;

  TableId new_table_id();
  void add_table(TableId id, Table& table);
  void remove_table(TableId id);
  Table* find_table(TableId id);

  PagePool pages_;
  MemoryBudget budget_;
  MetadataHeap metadata_{pages_, budget_};
  std::unique_ptr<FlashSpace> flash_;
  SpinLock tables_lock_;
  std::deque<Table*> tables_;  // Deques, so that no growth copies them under the lock.
  std::deque<TableId> free_ids_;
  MemoryBudget::Charge ids_charge_;
  std::atomic<std::uint64_t> discarded_bytes_{0};
  std::atomic<std::int64_t> kept_bytes_{0};
  std::vector<std::unique_ptr<Lane>> lanes_;
  alignas(kCacheLineBytes) std::atomic<std::int64_t> lent_bytes_{0};
  Borrowers borrowers_;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> epoch_{1};
};

}  // namespace farheap::server
