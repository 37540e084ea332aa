// What both kinds of link know about requests: how much one holds, when its reply is due, and
// which answers to believe.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.hpp"
#include "client/reader/pace.hpp"
#include "client/reader/read.hpp"
#include "protocol/checksum.hpp"
#include "protocol/datagram_read.hpp"

namespace farheap::client {

inline constexpr std::size_t kFullRequestReads = 64;
inline constexpr std::size_t kAimedReplyBytes = std::size_t{48} << 10;
/// These two stand in until something has been measured.
inline constexpr std::uint32_t kFirstItemBytes = 1024;
inline constexpr Duration kUsualRoundTrip = std::chrono::microseconds(100);
/// For this long after a server has said that it has a queue, all threads use one link to it.
inline constexpr Duration kQueueMemory = std::chrono::milliseconds(20);

inline std::size_t most_in_a_request(std::uint32_t mean_item_bytes) {
  return std::clamp<std::size_t>(kAimedReplyBytes / mean_item_bytes, 1, protocol::kMaxReadItems);
}

/// A packet costs the server as much as the client, so reads that gather at all gather for longer
/// at a busy server.
inline Duration gather_time_at(int busy_percent, Duration gather_time) {
  constexpr int kBusyPercentToGather = 30;
  if (gather_time == Duration::zero()) return gather_time;
  const std::chrono::microseconds for_server(busy_percent - kBusyPercentToGather);
  return std::max(gather_time, std::min<Duration>(for_server, Pace::kLongestGather));
}

/// When a thread starts to look for a reply.
inline Duration earliest_trip(Duration fastest) {
  return std::min<Duration>(fastest * 3 / 4, std::chrono::microseconds(40));
}
inline constexpr Duration kLongestLookGap = std::chrono::microseconds(30);
/// Between a busy thread's looks.
inline Duration look_gap(Duration mean) {
  return std::clamp<Duration>(mean / 8, std::chrono::microseconds(3), kLongestLookGap);
}
/// After this long a request is late. The slack is more than a timer tick takes from a virtual
/// machine.
inline Duration patience_for(Duration mean) { return 2 * mean + std::chrono::microseconds(80); }

inline bool is_sound_answer(const protocol::ReadItem& item, const Read& read) {
  return item.status == protocol::ReadStatus::kFound
             ? protocol::object_checksum(read.hash, item.value) == item.checksum
             : item.status == protocol::ReadStatus::kAbsent;
}

}  // namespace farheap::client
