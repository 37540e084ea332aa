// A server's word that it will erase a released copy, once the shard's members have answered it.
//
// It lists this among its fills. A server of 0.3 or before never does, and keeps a copy for as long
// as the record names it. No server has the source that it names, so a coordinator of 0.3 ignores
// it.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kReleaseNoteSource = UINT64_MAX - 2;

inline FillReport release_note(HeapId heap, ShardIndex shard) {
  return {heap, shard, 0, kReleaseNoteSource, FillState::kDone};
}

}  // namespace farheap::protocol
