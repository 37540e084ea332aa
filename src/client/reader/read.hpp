// One object that is wanted from the pool, and whoever wants it.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.hpp"
#include "protocol/object.hpp"

namespace farheap::client {

/// All threads use the common lane's links. Each other lane is private to a few threads.
using LaneIndex = std::uint8_t;
inline constexpr LaneIndex kCommonLane = 0;
inline constexpr LaneIndex kLanes = 9;

/// A hedged read is in several requests at once. The first to claim it answers it, and its owner
/// may reuse it only when `references` is back at zero.
struct Read {
  bool claim() { return !claimed.exchange(true, std::memory_order_acq_rel); }
  bool is_claimed() const { return claimed.load(std::memory_order_acquire); }
  void retain() { references.fetch_add(1, std::memory_order_relaxed); }
  void release() { references.fetch_sub(1, std::memory_order_release); }

  std::atomic<std::uint32_t> references{0};
  std::atomic<bool> claimed{false};
  std::atomic<std::uint8_t> retries{0};
  /// Part of a scan: it gives way to other reads.
  bool bulk = false;
  /// Threads that differ here mostly queue their reads without meeting.
  std::uint8_t inbox = 0;
  /// Whoever waits for the read polls this lane.
  std::atomic<LaneIndex> lane{kCommonLane};
  protocol::ContainerId container = 0;
  std::uint64_t hash = 0;
  Instant started;
  std::string key;
};

struct Answer {
  Read* read;
  bool exists;
  std::string_view value;
};

/// Why a server seems silent. One that has stopped looks the same as a path that loses everything.
enum class PathFault : std::uint8_t { kNotKnown, kLosesLargeDatagrams, kLosesAllDatagrams };

/// Called on any thread that polls. Each read gets one `answered` or one `needs_stream`.
class ReadSink {
 public:
  virtual ~ReadSink() = default;

  /// A hint that `answered` is about to be called.
  virtual void expect(const Read& read) = 0;
  virtual void answered(std::span<const Answer> answers, Instant now) = 0;
  /// `value_bytes` is zero if it is not known.
  virtual void needs_stream(Read& read, std::size_t value_bytes) = 0;
  virtual void corrupt(protocol::ServerId server, const Read& read) = 0;
  virtual void silent(protocol::ServerId server, PathFault fault) = 0;
};

}  // namespace farheap::client
