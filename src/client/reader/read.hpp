// One object that is wanted from the pool, and whoever wants it.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.hpp"
#include "protocol/following.hpp"
#include "protocol/object.hpp"

namespace farheap::client {

/// All threads use the common lane's links. After it come the private lanes, for threads whose
/// reads leave at once, and then the lanes that are kept by threads which take turns.
using LaneIndex = std::uint8_t;
inline constexpr LaneIndex kCommonLane = 0;
inline constexpr LaneIndex kFirstKeptLane = 9;
inline constexpr LaneIndex kLanes = kFirstKeptLane + 32;

/// With more threads than lanes some share, which bounds the sockets.
constexpr LaneIndex private_lane_of(std::uint32_t thread_number) {
  return static_cast<LaneIndex>(1 + (thread_number % (kFirstKeptLane - 1)));
}
constexpr LaneIndex kept_lane_of(std::uint32_t thread_number) {
  return static_cast<LaneIndex>(kFirstKeptLane + (thread_number % (kLanes - kFirstKeptLane)));
}
constexpr bool is_kept(LaneIndex lane) { return lane >= kFirstKeptLane; }

/// A hedged read is in several requests at once. The first to claim it answers it, and its owner
/// may reuse it only when `references` is back at zero. Only the holder of a reference may call
/// these, so the holder of the only one needs no locked instruction.
struct Read {
  bool claim() {
    if (is_shared()) return !claimed.exchange(true, std::memory_order_acq_rel);
    if (is_claimed()) return false;
    claimed.store(true, std::memory_order_release);
    return true;
  }
  bool is_claimed() const { return claimed.load(std::memory_order_acquire); }
  bool is_shared() const { return references.load(std::memory_order_acquire) != 1; }
  void retain() { references.fetch_add(1, std::memory_order_relaxed); }
  void release() {
    is_shared() ? void(references.fetch_sub(1, std::memory_order_release))
                : references.store(0, std::memory_order_release);
  }

  std::atomic<std::uint32_t> references{0};
  std::atomic<bool> claimed{false};
  std::atomic<std::uint8_t> retries{0};
  /// Part of a scan: it gives way to other reads.
  bool bulk = false;
  /// Threads that differ here mostly queue their reads without meeting.
  std::uint8_t inbox = 0;
  /// Whoever waits for the read polls this lane.
  std::atomic<LaneIndex> lane{kCommonLane};
  /// The server is to send the objects that the value's pointers lead to, by the sink's plan.
  bool follows_pointers = false;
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

/// An object that a server has reached from a read's value. Nothing about it has been checked.
struct Followed {
  Read* from;
  std::uint64_t number;
  std::uint32_t checksum;
  std::string_view value;
};

/// Why a server seems silent. One that has stopped looks the same as a path that loses everything.
enum class PathFault : std::uint8_t { kNotKnown, kLosesLargeDatagrams, kLosesAllDatagrams };

/// Called on any thread that polls. Each read gets one `answered` or one `needs_stream`. To use
/// it after that call, retain it.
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
  /// These two are only for reads that follow pointers. Such a read may have been answered already.
  virtual protocol::FollowPlan follow_plan() const { return {}; }
  virtual void followed(std::span<const Followed> /*objects*/, protocol::ServerId /*server*/,
                        Instant /*now*/) {}
};

}  // namespace farheap::client
