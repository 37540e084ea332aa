// One worker's reads of flash. Nobody waits: whoever lacks a record asks again later, and by then
// it lies in a ring of recent reads.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "base/clock.hpp"
#include "base/mapping.hpp"
#include "server/flash/flash_record.hpp"

namespace farheap::server {

/// Records are written in the order of a walk, so a walk reads ahead.
enum class Access : std::uint8_t { kAlone, kInWalk };

class RecordReader {
 public:
  static constexpr std::size_t kBufferBytes = std::size_t{8} << 20;

  enum class Status : std::uint8_t {
    kLoaded,
    kAwaited,
    kDamaged,  // The drive gives other bytes.
    kFailed,   // It gives an error.
  };
  struct Result {
    Status status = Status::kAwaited;
    FlashValue value;  // It lasts until the next call.
  };

  explicit RecordReader(FlashSpace& space);

  /// The record must be held throughout the call. A failure counts against the drive only if it is
  /// the record's first. Wrong bytes count only if no read has given a sound record meanwhile.
  Result read(const RecordName& name, Access access, bool has_failed_before);
  /// Only starts to. False if too much is under way.
  bool prefetch(const RecordName& name, Access access) {
    return (access == Access::kAlone || may_read_ahead()) && find(name, access) != nullptr;
  }
  void note_miss() { space_.note_miss(now_); }

  /// Starts what has been asked for, and takes note of what has ended.
  void poll();
  bool is_busy() const { return under_way_ != 0; }
  /// Changes when asking again may help.
  std::uint64_t progress() const { return progress_; }
  void note_progress() { ++progress_; }
  /// Tells the space whether a read hangs, or the drive goes on failing.
  void tick(Instant now);
  /// A read has been under way for so long that the other copy should be asked.
  bool is_stalled() const { return is_stalled_; }
  /// For tests that damage the device.
  void forget() { by_range_.clear(); }

  // These are for any thread.
  std::uint64_t reads() const { return reads_.load(std::memory_order_relaxed); }
  std::uint64_t read_bytes() const { return read_bytes_.load(std::memory_order_relaxed); }
  std::uint64_t errors() const { return errors_.load(std::memory_order_relaxed); }

 private:
  using Range = std::pair<std::uint64_t, std::uint64_t>;

  enum class State : std::uint8_t { kUnderWay, kRead, kFailed };
  struct Read {
    std::uint64_t tag = 0;
    Range range;
    std::uint64_t block_use = 0;
    std::uint64_t position = 0;  // In the ring, counted from the first lap.
    std::uint64_t sound_reads_before = 0;
    Access access = Access::kAlone;
    State state = State::kUnderWay;
    std::uint8_t attempts = 0;
    std::uint32_t looks = 0;  // So many have found it under way.
    bool is_used = false;
    bool is_sound = false;  // It has given a sound record.
  };

  static Range own_range(const RecordName& name);
  bool may_read_ahead() const;
  Read* find(const RecordName& name, Access access);
  Range walks_range(std::uint64_t start, std::uint64_t least_end) const;
  Read* find_or_start(Range range, Access access);
  bool make_room(std::uint64_t end_position);
  void start(Read& read);
  void end(Read& read, bool succeeded);
  bool blames_drive(const Read& read, FlashSpace::Place place);
  Result give_up(const Read& read, const RecordName& name, bool has_failed_before);
  void try_suspect();
  void set_health(FlashSpace::Health health);
  char* bytes_of(const Read& read) const { return buffer_.data() + (read.position % kBufferBytes); }

  FlashSpace& space_;
  Mapping buffer_{kBufferBytes, Mapping::Pages::kSmall};
  std::unique_ptr<FlashQueue> queue_;
  std::deque<Read> recent_;  // By tag.
  absl::flat_hash_map<Range, Read*> by_range_;
  std::set<Range> failed_ranges_;  // They soon get a fresh try.
  std::uint64_t next_tag_ = 0;
  std::uint64_t next_position_ = 0;
  std::size_t under_way_ = 0;
  std::size_t bytes_under_way_ = 0;
  std::size_t walk_bytes_under_way_ = 0;
  std::uint64_t progress_ = 0;
  std::uint64_t sound_reads_ = 0;
  Instant now_;
  /// Time is counted in looks, so that this process's own pauses blame no drive.
  Instant looked_at_;
  /// The record at which the drive came to count as failing. It is held until it can be read.
  std::optional<RecordName> suspect_;
  std::uint32_t looks_at_suspect_ = 0;
  std::set<std::uint64_t> erring_stretches_;
  std::uint32_t looks_since_error_ = 0;
  FlashSpace::Health health_ = FlashSpace::Health::kSound;
  bool is_stalled_ = false;
  std::atomic<std::uint64_t> reads_{0};
  std::atomic<std::uint64_t> read_bytes_{0};
  std::atomic<std::uint64_t> errors_{0};
};

}  // namespace farheap::server
