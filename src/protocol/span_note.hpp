// A disk's word on how far back a fill has taken its span.
//
// Idle epochs may join spans while the report of a fill is on its way, so the leader can find more
// in the fill than the disk has recorded. A server with a disk lists this beside a fill that is
// done, unless that has made it complete. No server has the source that it names.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kSpanNoteSource = UINT64_MAX - 6;

inline FillReport span_note(HeapId heap, ShardIndex shard, Epoch since) {
  return {heap, shard, since, kSpanNoteSource, FillState::kDone};
}

}  // namespace farheap::protocol
