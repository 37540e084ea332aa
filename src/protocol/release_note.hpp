// A server's word that it will erase a released copy, once the shard's members have answered it.
//
// It lists this among its fills, with a source that no server has. A leader of 0.4 would
// otherwise leave the copy out of the record at once.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kReleaseNoteSource = UINT64_MAX - 2;

inline FillReport release_note(HeapId heap, ShardIndex shard) {
  return {heap, shard, 0, kReleaseNoteSource, FillState::kDone};
}

}  // namespace farheap::protocol
