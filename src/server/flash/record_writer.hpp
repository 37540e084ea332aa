// One worker's writes to flash. It gathers records in batches, which fill a block in order, and
// hands the batches back in that order once they are written.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "base/clock.hpp"
#include "base/mapping.hpp"
#include "server/flash/flash_record.hpp"

namespace farheap::server {

class RecordWriter {
 public:
  static constexpr std::size_t kBatches = 4;
  static constexpr std::size_t kBatchBufferBytes = flash_page_end(record_bytes(kMostSpilledBytes));

  enum class Room : std::uint8_t { kReady, kBusy, kFull };
  /// The oldest batch, whose write has ended. Its block is held until `pop_ended()`.
  struct Ended {
    std::size_t records = 0;
    bool succeeded = false;
  };

  explicit RecordWriter(FlashSpace& space);

  Room make_room(std::size_t value_bytes, bool for_cleaning);
  /// After `make_room`. `copy` puts the value at that address, and returns whether it has the
  /// head's checksum. If not, nothing is added.
  std::optional<FlashSpace::Place> add(RecordHead head, std::uint32_t value_bytes,
                                       protocol::Version version,
                                       absl::FunctionRef<bool(char*)> copy);
  /// Starts to write what has been gathered.
  void flush();
  /// A gentle writer has one small batch under way at a time.
  void set_gentle(bool is_gentle) { is_gentle_ = is_gentle; }

  void poll();
  /// Tells the space whether a write has been under way for seconds, or all have failed for as
  /// long.
  void tick(Instant now);
  bool is_busy() const { return !batches_.empty() && batches_.front().attempts != 0; }
  std::optional<Ended> ended() const;
  void pop_ended();
  std::int64_t batch_count() const { return static_cast<std::int64_t>(next_tag_); }

  // These are for any thread.
  std::uint64_t written_bytes() const { return written_bytes_.load(std::memory_order_relaxed); }
  std::uint64_t errors() const { return errors_.load(std::memory_order_relaxed); }

 private:
  struct Batch {
    std::uint64_t tag = 0;
    FlashSpace::Place start = 0;
    std::size_t bytes = 0;
    std::size_t records = 0;
    std::uint8_t attempts = 0;
    std::optional<bool> succeeded;
  };

  bool is_gathering() const { return !batches_.empty() && batches_.back().attempts == 0; }
  char* bytes_of(const Batch& batch) const {
    return buffers_.data() + (batch.tag % kBatches * kBatchBufferBytes);
  }
  void start(Batch& batch);

  FlashSpace& space_;
  Mapping buffers_{kBatches * kBatchBufferBytes, Mapping::Pages::kSmall};
  std::unique_ptr<FlashQueue> queue_;
  std::deque<Batch> batches_;
  std::uint64_t next_tag_ = 0;
  std::optional<FlashSpace::Place> block_;
  FlashSpace::Place next_place_ = 0;
  std::optional<std::uint64_t> watched_tag_;
  Instant watched_since_;
  struct Failures {
    Instant first;
    Instant last;
  };
  std::optional<Failures> failing_;
  bool is_gentle_ = false;
  bool has_new_failure_ = false;
  bool is_stalled_ = false;
  std::atomic<std::uint64_t> written_bytes_{0};
  std::atomic<std::uint64_t> errors_{0};
};

}  // namespace farheap::server
