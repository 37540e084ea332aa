// A member's word that a shard has not been used, which outlasts the owner's own.
//
// While the shard is not settled, a member that has taken no write and been
// asked for no tail since some shard epoch lists this among its fills. A write needs every member
// within one shard epoch, so nothing was saved from that epoch up to the member's present one.
//
// No server has the source that it names.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kIdleNoteSource = UINT64_MAX;

inline FillReport idle_note(HeapId heap, ShardIndex shard, Epoch since) {
  return {heap, shard, since, kIdleNoteSource, FillState::kDone};
}

}  // namespace farheap::protocol
