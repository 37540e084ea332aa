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
#include <mutex>
#include <optional>

#include "base/clock.hpp"
#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/interface/budget.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/segment_pool.hpp"

namespace farheap::runtime {

class Arena final : public Budget {
 public:
  /// The limit may move, but never above this first value.
  explicit Arena(std::size_t limit_bytes);

  Mapping::Pages pages() const { return pages_; }
  Block whole() const { return {memory_.data(), memory_.size()}; }
  /// The parts of `whole()` that have ever been used.
  std::array<Block, 2> used_ranges() const;
  std::size_t segment_bytes() const { return segment_bytes_; }
  std::size_t most_segments() const { return large_start_ / segment_bytes_; }
  bool is_segment(const Block& block) const { return block.begin < memory_.data() + large_start_; }
  /// What `take_large` takes for a request of this size.
  static std::size_t large_block_bytes(std::size_t bytes);

  /// Each fails unless `keep_bytes` of room would be left. A spare segment that `is_warm` comes
  /// first.
  std::optional<Block> take_segment(
      std::int64_t keep_bytes,
      FunctionRef<bool(const char*)> is_warm = [](const char*) { return true; });
  std::optional<Block> take_large(std::size_t bytes, std::int64_t keep_bytes);
  void give_back(Block block);

  /// Counts memory that lies elsewhere. It never fails: eviction makes up for any excess.
  void charge(std::int64_t bytes) override;
  /// For a moment, what is committed may stay above it by `grace_bytes` and a huge page.
  void set_limit(std::size_t bytes, std::size_t grace_bytes);
  /// Whether few spare segments are ready, and the budget has room for more.
  bool wants_segments() const;
  /// If so, it faults some in, shows them to `also_prepare`, and returns true.
  bool prepare_segments(FunctionRef<void(Block)> also_prepare);

  /// The huge page that is to be given back as soon as eviction has emptied it, or nothing.
  Block closing_page() const {
    char* const page = closing_page_.load(std::memory_order_relaxed);
    return {page, page != nullptr ? kHugePageBytes : 0};
  }
  /// Breaks pages instead, if that one has taken too long.
  void limit_closing_time(Instant now);

  /// What could be taken without evicting. It is negative when the budget is overdrawn.
  std::int64_t room() const override { return room_.load(std::memory_order_relaxed); }
  std::size_t limit_bytes() const override { return static_cast<std::size_t>(limit_.load()); }
  std::size_t committed_bytes() const { return static_cast<std::size_t>(committed_.load()); }

 private:
  bool wants_segments_locked() const;
  void open_segments(std::size_t bytes);
  Block commit_segments();
  void add_spare_segments(Block block);
  std::optional<Block> commit_large(std::size_t bytes);
  void trim(std::int64_t grace_bytes);
  void trim() { trim(grace_bytes_); }
  void release(Block block);
  void account(std::int64_t committed, std::int64_t spare);

  const std::size_t segment_bytes_;
  const Mapping::Pages pages_;
  const std::size_t large_start_;
  Mapping memory_;
  std::mutex opening_mutex_;
  std::atomic<std::size_t> open_segment_bytes_{0};
  OpenRange open_segments_{memory_, 0, large_start_};
  OpenRange open_large_{memory_, large_start_, memory_.size() - large_start_};

  alignas(kCacheLineBytes) std::atomic<std::int64_t> room_{0};
  std::atomic<std::int64_t> limit_;
  std::atomic<char*> closing_page_{nullptr};
  alignas(kCacheLineBytes) mutable SpinLock lock_;
  std::atomic<std::int64_t> committed_{0};  // Spare memory included.
  std::int64_t spare_bytes_ = 0;
  std::int64_t grace_bytes_ = kHugePageBytes;
  Instant closing_since_;
  SegmentPool segments_;
  std::size_t large_end_;
  std::multimap<std::size_t, char*> spare_large_;
  std::map<char*, std::size_t> unused_large_ranges_;
};

}  // namespace farheap::runtime
