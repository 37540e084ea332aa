// A server's word that it could not keep tombstones for much longer.
//
// It lists this among its fills, with no heap and a source that no server has. The leader then
// waits for no absent server on account of its shards, since erasures would soon have to wait too.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kTombstoneNoteSource = UINT64_MAX - 5;

inline FillReport tombstone_note() { return {0, 0, 0, kTombstoneNoteSource, FillState::kDone}; }

}  // namespace farheap::protocol
