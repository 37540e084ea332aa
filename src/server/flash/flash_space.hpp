// The blocks of a server's flash, and how much of each is in use. Thread-safe.
//
// A *stub* is an object whose value has been *spilled* to a record here. The invariants:
//
// 1. Only a saved, sound value spills, and its stub takes its place only once the write has ended.
//    So no acknowledgement waits for flash, and a failed write loses nothing. `FlashPass` checks
//    it.
// 2. No byte is used unless its record's seal names the stub's place and version, and the block's
//    present use, and the value has the owner's checksum. `flash_record.hpp` checks it.
// 3. Each stub holds its record from its making until no lane can see it, wherever it lies: in a
//    table, a tail or a snapshot. A block is reused only when nothing holds it. `release` checks
//    it.
// 4. A drive's error is a report, and not a verdict. While the drive is failing nothing more spills
//    to it, and a value that it does not give is awaited, never passed on as corrupt. If that
//    lasts, the leader is told, and stops counting on the copies here. The server goes on.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.hpp"
#include "server/flash/flash_device.hpp"

namespace farheap::server {

/// A smaller value frees little for a read of flash, so it spills only once memory is full.
inline constexpr std::size_t kLeastSpilledBytes = 64;
/// A larger value is copied and checked in one step, which would keep reads waiting too long.
inline constexpr std::size_t kMostSpilledBytes = std::size_t{1} << 20;
/// A block is cleaned once it is under a third full, so a file of this many times the capacity
/// always has room, and each spilled byte is written at most one and a half times.
inline constexpr std::uint64_t kFlashBytesPerStored = 3;

/// One bad patch of a drive is not its end, however often it is read.
inline constexpr std::uint64_t kFailedStretchBytes = std::uint64_t{32} << 10;
inline constexpr std::size_t kMostFailedStretches = 32;

struct FlashOptions {
  FlashDevice* device = nullptr;  // Null: nothing spills.
  /// The footprint that fits in memory.
  std::uint64_t memory_bytes = 0;
  std::size_t block_bytes = std::size_t{4} << 20;
  /// Differs for each start, so that no record of an earlier one passes.
  std::uint64_t salt = 0;
  /// For tests: every copy spills, however much memory is free, and so do the smallest values.
  bool spills_everything = false;
};

class FlashSpace {
 public:
  /// A device's offset, which is a multiple of `kPlaceAlignment`.
  using Place = std::uint64_t;
  static constexpr std::size_t kPlaceAlignment = 8;
  static constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 47;

  explicit FlashSpace(const FlashOptions& options);

  const FlashOptions& options() const { return options_; }
  std::size_t block_bytes() const { return options_.block_bytes; }
  std::size_t least_value_bytes() const { return least_value_bytes_; }
  bool takes(std::size_t value_bytes) const {
    return value_bytes >= least_value_bytes_ && value_bytes <= largest_value_bytes_;
  }
  bool takes_in_need(std::size_t value_bytes) const {
    return value_bytes != 0 && value_bytes <= largest_value_bytes_;
  }

  /// The start of an empty block, which the caller holds until it closes it. The last few are only
  /// `for_cleaning`.
  std::optional<Place> open_block(bool for_cleaning);
  void close_block(Place start);
  /// Nothing before `end` in its block will change, and no record lies beyond it yet.
  void note_written(Place start, Place end);
  Place written_end(Place place) const { return block_of(place).written_end.load(); }
  /// Changes when the block is reused.
  std::uint64_t use_of(Place place) const { return block_of(place).use.load(); }

  void hold(Place place, std::size_t bytes);
  void release(Place place, std::size_t bytes);
  /// Whether what is left in its block should be written again elsewhere.
  bool is_sparse(Place place) const {
    const Block& block = block_of(place);
    return !block.is_open.load(std::memory_order_relaxed) &&
           block.held_bytes.load(std::memory_order_relaxed) * kFlashBytesPerStored < block_bytes();
  }

  std::uint64_t bytes() const { return blocks_.size() * block_bytes(); }
  std::uint64_t free_bytes() const { return free_count_.load() * block_bytes(); }
  /// The part of that which new values may take. It is none while any writer is stalled or the
  /// drive is failing, so that the server counts as full once its memory is, and its copies move to
  /// others.
  std::uint64_t room_bytes() const;
  void add_stalled_writers(int count) { stalled_writers_ += count; }

  /// A program's miss has had to wait for the drive. A miss waits behind all that the drive has
  /// been asked for, so while they keep coming, every worker asks for little else at a time.
  void note_miss(Instant now);
  bool has_misses(Instant now) const { return now < misses_until_.load(std::memory_order_relaxed); }

  /// A read has ended, after any retries.
  void note_sound_read();
  /// Returns true if so many places have now failed in a row that it is no mere bad patch.
  bool note_failed_read(Place place);

  /// Each reader says how the drive seems to it, and the worst counts.
  enum class Health : std::uint8_t { kSound, kFailing, kFailed };
  void change_health(Health from, Health to);
  bool is_failing() const { return failing_readers_.load(std::memory_order_relaxed) != 0; }
  /// It has been failing for seconds. That ends once the drive gives what it did not.
  bool has_failed() const { return failed_readers_.load(std::memory_order_relaxed) != 0; }

 private:
  struct Block {
    std::atomic<std::uint32_t> held_bytes{0};
    std::atomic<bool> is_open{false};
    std::atomic<std::uint64_t> use{0};
    std::atomic<Place> written_end{0};
  };

  const Block& block_of(Place place) const { return blocks_.at(place / block_bytes()); }
  Block& block_of(Place place) { return blocks_.at(place / block_bytes()); }
  std::size_t reserved_blocks() const { return 1 + (blocks_.size() / 32); }

  const FlashOptions options_;
  const std::size_t least_value_bytes_;
  const std::size_t largest_value_bytes_;
  std::vector<Block> blocks_;
  std::atomic<std::size_t> free_count_;
  std::atomic<Instant> misses_until_{};
  std::atomic<int> stalled_writers_{0};
  std::atomic<bool> has_failures_{false};
  std::atomic<int> failing_readers_{0};
  std::atomic<int> failed_readers_{0};
  std::mutex mutex_;
  std::vector<std::uint32_t> free_;
  std::set<std::uint64_t> failed_stretches_;
};

}  // namespace farheap::server
