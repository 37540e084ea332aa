// What a server that has started from its disk and the leader say to each other.
//
// The disk may be old, so the server trusts none of its copies, nor its list of them. It says that
// it is *restarting* until a `Briefing` has given it the present records. It then compares each
// copy with the shard's other holders, and lists among its fills those that have not passed.
//
// No server has the sources that these notes name.
#pragma once

#include <map>

#include "protocol/numbered_fields.hpp"
#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kUncheckedNoteSource = UINT64_MAX - 3;
inline constexpr ServerId kMissingNoteSource = UINT64_MAX - 4;
inline constexpr ServerId kRunNoteSource = UINT64_MAX - 32;

/// Tells this process from any other with the same disk, or a copy of it. Servers of 0.5 send none.
inline FillReport run_note(std::uint64_t run) {
  return {0, 0, run, kRunNoteSource, FillState::kDone};
}

/// The copy serves nothing until it has been compared.
inline FillReport unchecked_note(HeapId heap, ShardIndex shard) {
  return {heap, shard, 0, kUncheckedNoteSource, FillState::kDone};
}

/// The same goes for every copy that any record gives the server.
inline FillReport restarting_note() { return unchecked_note(0, 0); }

/// The copy whose span starts in that epoch was damaged or is old, and will never pass. An old one
/// stays for others to be compared with, until a record starts its span later.
inline FillReport missing_note(HeapId heap, ShardIndex shard, Epoch since) {
  return {heap, shard, since, kMissingNoteSource, FillState::kDone};
}

/// The same for a copy whose checkpoint did not load. Its disk keeps it, and a later start may.
inline FillReport unloaded_note(HeapId heap, ShardIndex shard, Epoch since) {
  return {heap, shard, since, kMissingNoteSource, FillState::kStalled};
}

/// Every heap that names the server, with the epoch of a record in which each of its shards has got
/// a new epoch. So nothing that it acknowledged before its restart can count any more. A server
/// that lacks one of these records ignores it, and is sent it again.
struct Briefing {
  std::map<HeapId, Epoch> heaps;
  FARHEAP_MESSAGE(38, field<1>(heaps))
};

/// An operator has given up the holders that this copy could not be compared with. It passes if it
/// is behind none of those that the shard still has at this epoch.
struct WaiveCheck {
  HeapId heap = 0;
  ShardIndex shard = 0;
  Epoch shard_epoch = 0;
  FARHEAP_MESSAGE(39, field<1>(heap), field<2>(shard), field<3>(shard_epoch))
};

}  // namespace farheap::protocol
