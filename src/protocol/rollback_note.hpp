// A server's word on a copy that is set aside or recalled: it still has the copy, and has taken
// back the writes above the cutoff.
//
// It lists this among its fills, with itself as the source.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

/// `is_whole` unless some earlier values had not been kept. No owner up to `level_through` needs to
/// level the copy. A server of 0.5 always says zero there.
inline FillReport rollback_note(HeapId heap, ShardIndex shard, ServerId self, bool is_whole,
                                Epoch level_through) {
  return {heap, shard, level_through, self, is_whole ? FillState::kDone : FillState::kStalled};
}

inline bool is_level_for(const FillReport& rollback, Epoch owner_epoch) {
  return rollback.since >= owner_epoch;
}

}  // namespace farheap::protocol
