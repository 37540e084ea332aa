// The credit that threads may spend without asking, one balance for each shard. Thread-safe.
//
// Whatever is here is already covered on every member of the shard, so an allocation is one
// compare-and-swap, on a cache line that it shares with few others.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "protocol/object.hpp"

namespace farheap::client {

class Purse {
 public:
  /// `on_low` runs on the spending thread, at most once for each `rearm()`.
  Purse(std::uint32_t shard_count, std::function<void()> on_low)
      : cells_(shard_count), on_low_(std::move(on_low)) {}

  bool try_spend(protocol::ShardIndex shard, std::uint64_t bytes) {
    Cell& cell = cells_[shard];
    std::uint64_t had = cell.bytes.load(std::memory_order_relaxed);
    do {
      if (had < bytes) {
        cell.missed_bytes.store(bytes);
        ring();
        return false;
      }
    } while (!cell.bytes.compare_exchange_weak(had, had - bytes));
    if (had - bytes < cell.low_bytes.load(std::memory_order_relaxed)) ring();
    return true;
  }

  void add(protocol::ShardIndex shard, std::uint64_t bytes) { cells_[shard].bytes += bytes; }
  std::uint64_t take_all(protocol::ShardIndex shard) { return cells_[shard].bytes.exchange(0); }
  std::uint64_t balance(protocol::ShardIndex shard) const { return cells_[shard].bytes.load(); }

  /// The size of an allocation that has failed since the last call, or zero.
  std::uint64_t take_missed(protocol::ShardIndex shard) {
    std::atomic<std::uint64_t>& missed = cells_[shard].missed_bytes;
    return missed.load() == 0 ? 0 : missed.exchange(0);
  }

  void set_low_mark(protocol::ShardIndex shard, std::uint64_t bytes) {
    cells_[shard].low_bytes.store(bytes, std::memory_order_relaxed);
  }
  /// Call it before looking at the balances.
  void rearm() {
    if (!armed_.load()) armed_.store(true);
  }

 private:
  struct alignas(64) Cell {
    std::atomic<std::uint64_t> bytes{0};
    std::atomic<std::uint64_t> low_bytes{0};
    std::atomic<std::uint64_t> missed_bytes{0};
  };

  void ring() {
    if (armed_.load() && armed_.exchange(false)) on_low_();
  }

  std::vector<Cell> cells_;
  std::function<void()> on_low_;
  std::atomic<bool> armed_{true};
};

}  // namespace farheap::client
