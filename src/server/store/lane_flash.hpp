// One lane's way to the values of stubs.
#pragma once

#include <atomic>
#include <cstdint>

#include "server/flash/record_reader.hpp"
#include "server/flash/record_writer.hpp"

namespace farheap::server {

/// What a worker takes beyond its plan's bound.
inline constexpr std::uint64_t kFlashBufferBytes =
    RecordReader::kBufferBytes + (RecordWriter::kBatches * RecordWriter::kBatchBufferBytes) +
    (std::uint64_t{4} << 20);

/// The checksum that goes with a value for which the drive gave an error. So whoever pulls that
/// corrupt object knows to ask again.
inline constexpr std::uint32_t kUnreadChecksum = 0x756e7264;

struct LaneFlash {
  /// Written by one lane, and read by anyone. Only the sum over all lanes means anything.
  class Share {
   public:
    void add(std::int64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
    std::int64_t get() const { return value_.load(std::memory_order_relaxed); }

   private:
    std::atomic<std::int64_t> value_{0};
  };

  explicit LaneFlash(FlashSpace& of) : space(of), reader(of), writer(of) {}

  /// The kernel's threads may take the worker's core to start a write, and to end it.
  std::int64_t kernel_slices() const { return 2 * writer.batch_count(); }

  FlashSpace& space;
  RecordReader reader;
  RecordWriter writer;
  Share spilled_bytes;    // The values of all stubs.
  Share spillable_bytes;  // The values in tables that are of a size to spill.
  Share small_bytes;      // What spilling the smaller ones would free.
  Share preferred_stubs;  // In preferred copies of heaps in use, as of the last round.
  Share unreadable_values;
  std::uint64_t corrupt_loads =
      0;  // For the lane itself: how often `Lane::load` has lacked a value.
};

}  // namespace farheap::server
