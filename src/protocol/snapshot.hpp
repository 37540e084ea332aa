// How a *reader* sees a heap at one instant, with no help from its owner.
//
// A write is saved only once every member has it. So while one complete member of each shard
// refuses writes, nothing is saved, and those members hold what a crash of the owner could leave.
// The reader freezes all that it can reach, and thaws them once they have answered. A copy counts
// if it answered before any was thawed, and its shard still has that epoch after the thaw.
//
// A reader's `Hello` has no owner epoch and `kReadersToken`, and is answered by `Acknowledged`. It
// then sends only these requests, `Ping`, `Scan` and the call in protocol/tally.hpp. The last two
// are `kStale` if the copy no longer has the snapshot.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

inline constexpr std::uint64_t kReadersToken = UINT64_MAX;
/// After either, a server ends the snapshot, though the first counts only while an owner is
/// connected. Safety rests on neither.
inline constexpr std::chrono::milliseconds kLongestFreeze{200};
inline constexpr std::chrono::seconds kLongestReaderSilence{30};
/// Of one shard at a time.
inline constexpr std::size_t kMostSnapshots = 8;
/// The reason for a `kStale`, if the server has needed the memory.
inline constexpr std::string_view kNoRoomForSnapshot = "no room for the snapshot";
/// The reason for a `kNotServed`, if the next object is corrupt, and was not known to be saved at
/// the cut. Its owner may yet send it again.
inline constexpr std::string_view kUnsavedAndCorrupt = "an unsaved object is corrupt";

/// Starts a snapshot in each complete copy, in place of the connection's last. Those copies answer
/// writes with `kNotServed` until the thaw.
struct Freeze {
  FARHEAP_FIELDS()
};

struct Frozen {
  std::vector<std::uint64_t> shard_epochs;  // Zero where nothing was frozen.
  FARHEAP_FIELDS(shard_epochs)
};

/// Answered by `Acknowledged`, or by `kStale` if the freeze had ended already.
struct Thaw {
  FARHEAP_FIELDS()
};

/// The reader needs no more of this shard. Answered by `Acknowledged`.
struct ReleaseShard {
  ShardIndex shard = 0;
  FARHEAP_FIELDS(shard)
};

}  // namespace farheap::protocol
