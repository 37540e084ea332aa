// Everything that a server's workers share: the store, the ledger, the heaps and the fills under
// way. Thread-safe, and free of I/O and clocks.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "server/disk/archive.hpp"
#include "server/disk/data_dir.hpp"
#include "server/disk/wanted_values.hpp"
#include "server/replica/fill_board.hpp"
#include "server/replica/reader_places.hpp"

namespace farheap::server {

/// Written by one worker, and read by anyone.
struct alignas(kCacheLineBytes) WorkerCounts {
  class Count {
   public:
    void add(std::uint64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
    std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

   private:
    std::atomic<std::uint64_t> value_{0};
  };

  Count read_requests;
  Count objects_read;
  Count objects_written;
  Count repaired_bytes;
  Count mend_requests;
  Count scrubbed_bytes;
  Count scrub_passes;
  Count scrub_finds;
  Count refused_requests;
  Count refused_connections;
  Count rejected_datagrams;
  Count shed_requests;
  Count memory_waits;
  Count sleeps;
  Count stalled_ns;
  Count busy_ns;
  Count awake_ns;
  Count starved_ns;  // Awake, but not running.

  /// The upper bounds of the classes of `reads_by_time`. One more class takes the rest.
  static constexpr std::array kReadTimeBoundsUs{10,  15,  20,  25,  35,   50,    75,
                                                100, 150, 250, 500, 1000, 10'000};
  std::array<Count, kReadTimeBoundsUs.size() + 1> reads_by_time;
  Count read_time_ns;
};

class Holdings {
 public:
  /// `options.capacity_bytes` is the footprint that the server promises to hold.
  /// `run` differs for each start from a disk.
  Holdings(protocol::ServerId self, const StoreOptions& options, std::uint64_t run = 1);

  protocol::ServerId self() const { return self_; }
  /// Zero for a server with no disk, whose ID is new at each start.
  std::uint64_t run() const { return run_; }
  std::uint64_t capacity_bytes() const { return capacity_bytes_; }
  /// Of the whole process.
  std::uint64_t memory_bound_bytes() {
    return store_.budget().plan().bound_bytes + (archive_ != nullptr ? kDiskBufferBytes : 0) +
           (store_.flash() != nullptr ? worker_count() * kFlashBufferBytes : 0);
  }
  /// Whether it holds more, when full, than fits in its memory.
  bool may_spill() const {
    return store_.flash() != nullptr && store_.flash()->options().memory_bytes < capacity_bytes_;
  }
  /// Empty with no flash.
  std::optional<protocol::FlashReport> flash_report();
  Store& store() { return store_; }
  Ledger& ledger() { return ledger_; }
  FillBoard& fills() { return fills_; }
  WantedValues& wanted_values() { return wanted_values_; }
  ReaderPlaces& reader_places() { return reader_places_; }
  std::size_t worker_count() const { return counts_.size(); }
  /// A server may hold only every nth shard, so the shares go by a hash.
  bool is_workers_share(std::size_t worker, protocol::HeapId heap,
                        protocol::ShardIndex shard) const {
    return protocol::container_seed(heap, shard) % worker_count() == worker;
  }
  WorkerCounts& counts(std::size_t worker) { return counts_[worker]; }
  std::uint64_t total(WorkerCounts::Count WorkerCounts::* count) const;

  /// Null for a server with no disk.
  Archive* archive() const { return archive_; }
  bool has_given_up_disk() const { return archive_ != nullptr && archive_->is_given_up(); }
  // These two are for the archive, before any worker starts.
  void log_to(Archive& archive) { archive_ = &archive; }
  void add_restored(Lane& lane, const std::shared_ptr<HeapCopy>& heap,
                    const protocol::HeapRecord& record);

  /// Whether it has started from a disk, and has listed no doubts yet.
  bool is_restarting() const;
  /// Replaces the list of unchecked and missing copies, and returns whether it has changed.
  bool list_doubts(protocol::CopyReports doubts);
  /// Empty while it is restarting.
  std::optional<protocol::CopyReports> doubts() const;

  void allow(const protocol::Allowance& allowance);
  /// Adopts the record if it is the heap's first, or descends from the one held. Returns the heap,
  /// or null if the record is malformed or there is no memory for a new heap. Only one worker calls
  /// it.
  std::shared_ptr<HeapCopy> offer(Lane& lane, const protocol::HeapRecord& record);
  /// For the same worker, while the heap's record has the copy released.
  void erase_released(Lane& lane, HeapCopy& heap, protocol::ShardIndex shard);
  std::shared_ptr<HeapCopy> find(protocol::HeapId heap) const;
  /// Changes when a record may have deposed an owner that is still connected.
  std::uint64_t depositions() const { return depositions_.load(std::memory_order_acquire); }
  using HeapList = std::vector<std::shared_ptr<HeapCopy>>;
  /// Includes heaps that were dropped lately.
  std::shared_ptr<const HeapList> heaps() const;

 private:
  DiskDoubt disk_doubt() const;
  void forget_old_heaps();

  const protocol::ServerId self_;
  const std::uint64_t run_;
  const std::uint64_t capacity_bytes_;
  Archive* archive_ = nullptr;
  Store store_;
  Ledger ledger_;
  FillBoard fills_;
  WantedValues wanted_values_;
  ReaderPlaces reader_places_;
  std::vector<WorkerCounts> counts_;
  std::atomic<std::uint64_t> depositions_{0};

  mutable std::mutex mutex_;
  std::map<protocol::HeapId, std::shared_ptr<HeapCopy>> heaps_;
  /// Null when `heaps_` has changed. Listing thousands of heaps afresh takes a millisecond.
  mutable std::shared_ptr<const HeapList> listed_;
  std::deque<protocol::HeapId> dropped_;
  std::optional<protocol::CopyReports> doubts_;
};

}  // namespace farheap::server
