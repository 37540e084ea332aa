// A server's word that it has dialled another, and has never had an answer at that address.
//
// It lists this among its fills, with no heap and a source that no server has.
#pragma once

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kUnreachedNoteSource = UINT64_MAX - 16;

/// Unless it `reaches_others`, the fault may be its own.
inline FillReport unreached_note(ServerId peer, bool reaches_others = true) {
  return {0, 0, peer, kUnreachedNoteSource,
          reaches_others ? FillState::kRunning : FillState::kStalled};
}

}  // namespace farheap::protocol
