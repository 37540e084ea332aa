// Everything that a server's workers share: the store, the ledger, the heaps and the fills under
// way. Thread-safe, and free of I/O and clocks.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "server/replica/heap_copy.hpp"

namespace farheap::server {

/// One attempt to complete a shard. A record that changes its `since` or source ends it.
struct Fill {
  std::shared_ptr<HeapCopy> heap;
  protocol::ShardIndex shard = 0;
  protocol::Member member;
  std::string source_address;
  std::uint64_t generation = 0;
  std::atomic<protocol::FillState> state{protocol::FillState::kRunning};
  std::atomic<bool> ended{false};
};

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
  Count refused_requests;
  Count refused_connections;
  Count rejected_datagrams;
  Count shed_requests;
  Count sleeps;
  Count stalled_ns;
  Count busy_ns;
};

class Holdings {
 public:
  /// `options.capacity_bytes` is the footprint that the server promises to hold.
  Holdings(protocol::ServerId self, const StoreOptions& options);

  protocol::ServerId self() const { return self_; }
  std::uint64_t capacity_bytes() const { return capacity_bytes_; }
  Store& store() { return store_; }
  Ledger& ledger() { return ledger_; }
  std::size_t worker_count() const { return counts_.size(); }
  WorkerCounts& counts(std::size_t worker) { return counts_[worker]; }
  std::uint64_t total(WorkerCounts::Count WorkerCounts::* count) const;

  /// Adopts the record if it is the heap's first, or descends from the one held. Returns the heap,
  /// or null if the record is malformed. Only one worker calls it.
  std::shared_ptr<HeapCopy> offer(Lane& lane, const protocol::HeapRecord& record);
  std::shared_ptr<HeapCopy> find(protocol::HeapId heap) const;
  /// Includes heaps that were dropped lately.
  std::vector<std::shared_ptr<HeapCopy>> heaps() const;

  /// The fills that have been dealt to the worker since it last asked.
  std::vector<std::shared_ptr<Fill>> take_new_fills(std::size_t worker);
  /// Changes whenever a fill is dealt.
  std::uint64_t fills_dealt() const { return fills_dealt_.load(std::memory_order_acquire); }
  std::vector<protocol::FillReport> fill_reports() const;

 private:
  void update_fills(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record);
  void forget_old_heaps();

  const protocol::ServerId self_;
  const std::uint64_t capacity_bytes_;
  Store store_;
  Ledger ledger_;
  std::vector<WorkerCounts> counts_;

  mutable std::mutex mutex_;
  std::map<protocol::HeapId, std::shared_ptr<HeapCopy>> heaps_;
  std::deque<protocol::HeapId> dropped_;
  std::map<std::pair<protocol::HeapId, protocol::ShardIndex>, std::shared_ptr<Fill>> fills_;
  std::vector<std::vector<std::shared_ptr<Fill>>> new_fills_;
  std::atomic<std::uint64_t> fills_dealt_{0};
};

}  // namespace farheap::server
