// The memory that entries live in, and the budget that covers it and everything else.
//
// Small entries share segments of one size. A large entry has a block to itself. Freed memory is
// kept for reuse, because first touches are slow, and goes back to the kernel only to make way for
// something else in the budget. Every call is thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"

namespace farheap::runtime {

struct Block {
  char* end() const { return begin + bytes; }
  bool contains(const void* address) const { return address >= begin && address < end(); }

  char* begin = nullptr;
  std::size_t bytes = 0;
};

class Arena {
 public:
  /// The limit may move, but never above this first value.
  explicit Arena(std::size_t limit_bytes);

  Mapping::Pages pages() const { return pages_; }
  Block whole() const { return {memory_.data(), memory_.size()}; }
  /// The parts of `whole()` that have ever been used.
  std::array<Block, 2> used_ranges() const;
  std::size_t segment_bytes() const { return segment_bytes_; }
  std::size_t reserve_unit_bytes() const { return reserve_unit_bytes_; }
  std::size_t most_segments() const { return large_start_ / segment_bytes_; }
  bool is_segment(const Block& block) const { return block.begin < memory_.data() + large_start_; }
  /// What `take_large` takes for a request of this size.
  static std::size_t large_block_bytes(std::size_t bytes);

  /// Each fails unless `keep_bytes` of room would be left.
  std::optional<Block> take_segment(std::int64_t keep_bytes);
  std::optional<Block> take_large(std::size_t bytes, std::int64_t keep_bytes);
  void give_back(Block block);

  /// Counts memory that lies elsewhere. It never fails: eviction makes up for any excess.
  void charge(std::int64_t bytes);
  void set_limit(std::size_t bytes);
  /// Faults in one more spare segment if few are ready. True if it did.
  bool prepare_segment();

  /// What could be taken without evicting. It is negative when the budget is overdrawn.
  std::int64_t room() const { return room_.load(std::memory_order_relaxed); }
  std::size_t limit_bytes() const { return static_cast<std::size_t>(limit_.load()); }
  std::size_t committed_bytes() const { return static_cast<std::size_t>(committed_.load()); }

 private:
  std::optional<Block> commit_segment();
  std::optional<Block> commit_large(std::size_t bytes);
  void trim();
  void release(Block block);
  void account(std::int64_t committed, std::int64_t spare);

  const std::size_t segment_bytes_;
  const std::size_t reserve_unit_bytes_;
  const Mapping::Pages pages_;
  const std::size_t large_start_;
  Mapping memory_;

  alignas(kCacheLineBytes) std::atomic<std::int64_t> room_{0};
  alignas(kCacheLineBytes) mutable SpinLock lock_;
  std::atomic<std::int64_t> limit_;
  std::atomic<std::int64_t> committed_{0};  // Spare memory included.
  std::int64_t spare_bytes_ = 0;
  std::size_t segments_end_ = 0;
  std::size_t large_end_;
  std::vector<char*> spare_segments_;
  std::vector<char*> released_segments_;
  std::multimap<std::size_t, char*> spare_large_;
  std::map<char*, std::size_t> unused_large_ranges_;
};

}  // namespace farheap::runtime
