// A member's word that it holds corrupt objects which an ousted copy may yet mend: one that it has
// yet to ask, or that is silent, or is still being compared after a restart.
//
// It lists this among its fills, and goes on asking for them. Meanwhile the leader keeps the
// shard's ousted copies. No server has the source that it names.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kDamageNoteSource = UINT64_MAX - 1;

inline FillReport damage_note(HeapId heap, ShardIndex shard) {
  return {heap, shard, 0, kDamageNoteSource, FillState::kDone};
}

}  // namespace farheap::protocol
